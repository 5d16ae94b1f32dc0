// Package recall keeps a running validator from answering out of a ledger that lacks a confirmation which it has passed on.
//
// If three sites' disks go back without evidence, or are installed again, the replicas cannot tell. But that takes time, in which
// their groups are silent. So after a coordinator's silence, none of its answers is passed on until it has confirmed again what it last
// confirmed. While any coordinator denies that, every answer is "try again". A validator that gets answers all the time asks nothing.
package recall

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

const (
	// suspectSilence is more than a failover takes, and less than putting three sites back does.
	suspectSilence = timing.GiveUp
	// checkAfter is the silence after which a check goes out beside a request, so that the answer need not wait for one.
	checkAfter = suspectSilence / 2
	// coinPatience is how long a check holds up the states of coins, which must not depend on every coordinator.
	coinPatience = timing.Repeat
)

// A Validator is what a [Memory] needs of its node. All callbacks run on the memory's goroutine.
type Validator interface {
	Now() time.Duration
	// After never calls f before it has returned.
	After(wait time.Duration, f func())
	HomeOf(*protocol.Ref) uint16
	Ask(refs []protocol.Ref, reply func(i int, a protocol.Answer))
	// Alarm says that a coordinator has begun to deny a payment that it confirmed.
	Alarm(coordinator uint16, ref protocol.Ref)
}

// A Memory is for one goroutine.
type Memory struct {
	validator Validator
	homes     []*home // by coordinator
	denials   int     // homes that deny
	holding   int     // checks for which coins wait
	heldCoins []func()
}

// A home is what is remembered of one coordinator. The validator's callers bound what it holds.
type home struct {
	group uint16
	// confirmed has the payment that it confirmed last, which may be a copy of an old one, and the one that expires last.
	confirmed          [2]guard.Value[protocol.Ref]
	known              bool // it has confirmed any
	trustedAt, askedAt time.Duration
	checking, denies   bool
	held               []func(trusted bool)
}

// New returns a memory of nothing.
func New(v Validator) *Memory { return &Memory{validator: v} }

// Begin is called before each request, and reports whether payments may be submitted.
func (m *Memory) Begin() bool {
	now := m.validator.Now()
	for _, h := range m.homes {
		if h.known && now-max(h.trustedAt, h.askedAt) > checkAfter {
			m.check(h)
		}
	}
	return m.denials == 0
}

// Denied returns how long it is since a coordinator that now denies a payment was last trusted, or 0 if none does.
func (m *Memory) Denied() (longest time.Duration) {
	for _, h := range m.homes {
		if h.denies {
			longest = max(longest, m.validator.Now()-h.trustedAt)
			m.check(h) // in case no provider calls any more
		}
	}
	return longest
}

// Answers returns a function that passes answers about some payments on to reply, or "try again" in their place.
func (m *Memory) Answers(refOf func(i int) *protocol.Ref, reply func(int, protocol.Answer)) func(int, protocol.Answer) {
	pass := func(h *home, i int, answer protocol.Answer, trusted bool) {
		if !trusted || m.denials > 0 {
			answer = protocol.Unavailable
		} else if answer == protocol.Confirmed {
			h.remember(*refOf(i))
		}
		reply(i, answer)
	}
	return func(i int, answer protocol.Answer) {
		if !fromLedger(answer) {
			reply(i, answer)
			return
		}
		h, now := m.home(m.validator.HomeOf(refOf(i))), m.validator.Now()
		if !h.known || now-h.trustedAt <= suspectSilence && !h.denies {
			h.trustedAt = now
			pass(h, i, answer, true)
			return
		}
		index, kept := guard.Keep(i), guard.Keep(answer)
		h.held = append(h.held, func(trusted bool) { pass(h, index.Get(), kept.Get(), trusted) })
		m.check(h)
	}
}

// Coins is [Memory.Answers] for the states of coins.
func (m *Memory) Coins(reply func(int, protocol.CoinState)) func(int, protocol.CoinState) {
	pass := func(i int, state protocol.CoinState) {
		if m.denials > 0 {
			state = protocol.CoinUnknown
		}
		reply(i, state)
	}
	return func(i int, state protocol.CoinState) {
		if m.holding == 0 {
			pass(i, state)
			return
		}
		index, kept := guard.Keep(i), guard.Keep(state)
		m.heldCoins = append(m.heldCoins, func() { pass(index.Get(), kept.Get()) })
	}
}

func fromLedger(a protocol.Answer) bool {
	return a.Final() || a == protocol.Undecided || a == protocol.Pruned
}

// accountsFor reports whether a sound ledger can give an answer about a payment that was confirmed.
func accountsFor(a protocol.Answer) bool {
	return a == protocol.Confirmed || a == protocol.Pruned || a == protocol.LostInRestore
}

func (m *Memory) home(group uint16) *home {
	for len(m.homes) <= int(group) {
		m.homes = append(m.homes, &home{group: uint16(len(m.homes))})
	}
	return m.homes[group]
}

func (h *home) remember(ref protocol.Ref) {
	if h.confirmed[0].Set(ref); !h.known || ref.Expiry >= h.confirmed[1].Get().Expiry {
		h.confirmed[1], h.known = h.confirmed[0], true
	}
}

// check asks a coordinator about what it has confirmed, unless that is under way.
func (m *Memory) check(h *home) {
	if h.checking {
		return
	}
	h.checking, h.askedAt = true, m.validator.Now()
	refs, release := []protocol.Ref{h.confirmed[0].Get(), h.confirmed[1].Get()}, m.holdCoins()
	answers, live := make([]protocol.Answer, len(refs)), len(h.held) > 0
	m.validator.After(coinPatience, release)
	m.validator.After(0, func() { // since this may be within a reply
		m.validator.Ask(refs, func(i int, answer protocol.Answer) {
			if answers[i] = answer; !slices.Contains(answers, 0) {
				m.judge(h, refs, answers, live)
				release()
			}
		})
	})
}

// holdCoins returns a function that ends the hold, and may be called again.
func (m *Memory) holdCoins() (release func()) {
	m.holding++
	released := false
	return func() {
		if !released {
			released, m.holding = true, m.holding-1
		}
		if m.holding == 0 {
			held := m.heldCoins
			m.heldCoins = nil
			for _, pass := range held {
				pass()
			}
		}
	}
}

// judge takes a check's answers, and whether the coordinator had been answering others when that began.
func (m *Memory) judge(h *home, refs []protocol.Ref, answers []protocol.Answer, live bool) {
	trusted := !slices.ContainsFunc(answers, func(a protocol.Answer) bool { return !accountsFor(a) })
	denied := slices.IndexFunc(answers, func(a protocol.Answer) bool { return fromLedger(a) && !accountsFor(a) })
	switch {
	case trusted && h.denies:
		h.denies, m.denials = false, m.denials-1
	case denied >= 0 && !h.denies:
		h.denies, m.denials = true, m.denials+1
		m.validator.Alarm(h.group, refs[denied])
	case trusted || h.denies:
	case live: // it cannot say, as when its archive is away, and that must stop no other payment
		trusted, h.known = true, false
	case len(h.held) > 0:
		h.checking = false
		m.check(h)
		return
	}
	if trusted {
		h.trustedAt = m.validator.Now()
	}
	held := h.held
	h.checking, h.held = false, nil
	for _, pass := range held {
		pass(trusted)
	}
}
