package stamp

import (
	"crypto/subtle"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/release"
)

// A key is asked for again after soonestAsk, and ever less often while its checker is silent.
const soonestAsk, latestAsk = timing.RoundTrip, timing.Failover

// A Keyring is the checkers' keys, as one coordinator replica has them. The zero value has none.
type Keyring struct {
	slots  []slot
	byName map[protocol.Node]int
	wanted bool // some slot may be

	current atomic.Pointer[Keys]
}

// Keys are those that a keyring had at one moment. They never change, and any goroutine may use them. A nil one has none.
type Keys struct{ byName map[protocol.Node]*heldKey }

// A heldKey lends a sealer to each goroutine that needs one.
type heldKey struct {
	Key
	sealers sync.Pool
}

// Current returns the keys that the keyring has now, and other ones after any change. Any goroutine may call it, also on a nil keyring.
func (k *Keyring) Current() *Keys {
	if k == nil {
		return nil
	}
	return k.current.Load()
}

func (k *Keyring) publish() {
	keys := &Keys{map[protocol.Node]*heldKey{}}
	for _, s := range k.slots {
		if s.key != nil {
			keys.byName[s.checker] = s.key
		}
	}
	k.current.Store(keys)
}

// A slot is for one generation of a checker.
type slot struct {
	checker    protocol.Node
	generation uint64
	nonce      uint64   // which no earlier generation has been sent
	key        *heldKey // nil until it has come
	wanted     bool
	askAt      time.Duration
	asked      int // times, since the last answer
}

// Follow keeps the keys of some checkers, if their generations are what they were, and forgets all others.
func (k *Keyring) Follow(e env.Env, checkers []protocol.Node, generationOf func(protocol.Node) uint64) {
	old := k.slots
	k.slots, k.byName, k.wanted = nil, map[protocol.Node]int{}, len(checkers) > 0
	for i, checker := range checkers {
		s := slot{checker: checker, generation: generationOf(checker), wanted: true}
		if at := slices.IndexFunc(old, func(o slot) bool { return o.checker == checker && o.generation == s.generation }); at >= 0 {
			s = old[at]
		} else {
			s.nonce = e.Random()
		}
		k.slots, k.byName[checker] = append(k.slots, s), i
	}
	k.publish()
}

// Wants reports whether [Keyring.Ask] may have anything to do.
func (k *Keyring) Wants() bool { return k.wanted }

// Ask asks for those of the keys that are wanted whose turn it is.
func (k *Keyring) Ask(now time.Duration, send func(protocol.Node, protocol.Message)) {
	k.wanted = false
	for i := range k.slots {
		s := &k.slots[i]
		if k.wanted = k.wanted || s.wanted; s.wanted && now >= s.askAt {
			s.askAt, s.asked = now+timing.Backoff(soonestAsk, latestAsk, s.asked/8), s.asked+1
			send(s.checker, &protocol.KeyAsk{Nonce: s.nonce})
		}
	}
}

// Take takes a checker's answer. Any other key from it says that it has restarted, perhaps with a renewed credential, so it is asked again.
func (k *Keyring) Take(from protocol.Node, m *protocol.Key) {
	if at, known := k.byName[from]; known && k.slots[at].nonce == m.Nonce {
		s := &k.slots[at]
		if s.wanted, s.asked = false, 0; s.key == nil || s.key.Key != m.Secret {
			s.key = &heldKey{Key: m.Secret}
			k.publish()
		}
	} else if known {
		k.slots[at].wanted, k.wanted = true, true
	}
}

// Lacks lists the checkers whose keys have yet to come.
func (k *Keyring) Lacks() (checkers []protocol.Node) {
	for _, s := range k.slots {
		if s.key == nil {
			checkers = append(checkers, s.checker)
		}
	}
	return checkers
}

// A Verdict is what a keyring makes of a swap's stamp.
type Verdict uint8

// The verdicts. No flipped bit makes one into another.
const (
	Good    Verdict = 1 << iota
	Unknown         // there is none, it names a key that is not here, or it covers a tail that has not come
	Wrong           // its key gives another seal, so the validator or the checker is stolen or faulty
	Short           // it is good, but says nothing of the tail
)

// Check judges a swap's stamp. Any validator can name any checker, so a stamp that fails only has that key asked for again.
func (k *Keyring) Check(swap *protocol.Swap) Verdict { return k.CheckAll([]protocol.Swap{*swap})[0] }

// CheckAll is [Keyring.Check] for each of some swaps.
func (k *Keyring) CheckAll(swaps []protocol.Swap) []Verdict {
	return k.Current().judge(swaps, func(checker protocol.Node) {
		if at, known := k.byName[checker]; known {
			k.slots[at].wanted, k.wanted = true, true
		}
	})
}

// AllGood reports whether the verdict on every swap is [Good].
func (k *Keys) AllGood(swaps []protocol.Swap) bool {
	return !slices.ContainsFunc(k.judge(swaps, func(protocol.Node) {}), func(v Verdict) bool { return v != Good })
}

// judge passes to doubt each checker whose stamps do not fit. Neighbours that name one checker and one key are judged together.
func (k *Keys) judge(swaps []protocol.Swap, doubt func(checker protocol.Node)) []Verdict {
	verdicts := slices.Repeat([]Verdict{Unknown}, len(swaps))
	for from, to := 0, 0; from < len(swaps); from = to {
		checker, named := swaps[from].Stamp.Checker()
		for to++; to < len(swaps); to++ {
			if next, alsoNamed := swaps[to].Stamp.Checker(); next != checker || alsoNamed != named || keyName(&swaps[to]) != keyName(&swaps[from]) {
				break
			}
		}
		if named && (k == nil || k.byName[checker] == nil || !k.byName[checker].judge(swaps[from:to], verdicts[from:to])) {
			doubt(checker)
		}
	}
	return verdicts
}

func keyName(swap *protocol.Swap) [keyNameBytes]byte {
	seal := swap.Stamp.Seal()
	return [keyNameBytes]byte(seal[:])
}

// judge sets the verdicts of some swaps that name one key, if it is this one. It reports whether all of them fit.
func (k *heldKey) judge(swaps []protocol.Swap, verdicts []Verdict) (allFit bool) {
	sealer, _ := k.sealers.Get().(*Sealer)
	if sealer == nil {
		sealer = k.NewSealer()
	}
	defer k.sealers.Put(sealer)
	level, fits := release.Guards, Good
	switch name := keyName(&swaps[0]); {
	case name == sealer.nameAt(release.Stamps):
		level, fits = release.Stamps, Short
	case name != sealer.nameAt(level):
		return false
	}
	for i, right := range sealer.SealAll(level, swaps) {
		// A validator of an earlier release drops the tail. It runs until it learns that the cluster was finalised without it.
		if seal := swaps[i].Stamp.Seal(); subtle.ConstantTimeCompare(right[:], seal[:]) == 1 {
			verdicts[i] = fits
		} else if fits == Short || swaps[i].Tail.Known() {
			verdicts[i] = Wrong
		}
	}
	return !slices.ContainsFunc(verdicts, func(v Verdict) bool { return v != fits })
}
