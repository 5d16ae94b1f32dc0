// Package turn has the rule by which the cluster lets only one copy of a wallet's store go on.
//
// The cluster holds one [Turn] for each store, under a key that follows from the store's recovery phrase. A store saves its
// next turn after its changes, then asks the cluster to [Advance] to it, and acts on those changes only once it has won.
// [Held.Decide] is the whole rule. Its invariants:
//
//   - A key's turn only rises, so an advance that is repeated, late or replayed changes nothing.
//   - Within an epoch, the turns that are won form one chain. Each has a random tag, so only a copy that saved a turn can name it.
//   - An epoch has one first turn. Whoever wins that deposes every other copy, however busy.
//   - A restore of the cluster may bring back an old turn. The first store to name that restore, and a later turn, may then skip the gap.
//
// See journal/one-fence.md.
package turn

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

// A Key names a store. It is the public half of an Ed25519 key that signs nothing but advances.
type Key [ed25519.PublicKeySize]byte

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Place decides which range has the key's turn, as a coin's hash does.
func (k Key) Place() [sha256.Size]byte { return sha256.Sum256(k[:]) }

// A Turn is one step of a store's history. A key of which the cluster knows nothing is at the zero turn.
type Turn struct {
	// Epoch is 1 for a store's first turn, and rises whenever an operator has one copy take over from another.
	Epoch  uint64
	Number uint64
	Tag    [16]byte
	// Revoked tells a copy that loses which callers the winner has revoked.
	Revoked Filter
}

// Compare orders turns. Two that come out equal may still have different tags.
func (t Turn) Compare(other Turn) int {
	return cmp.Or(cmp.Compare(t.Epoch, other.Epoch), cmp.Compare(t.Number, other.Number))
}

// A Filter is a Bloom filter of hashes. It may claim one that was never added, and forgets none.
type Filter [32]byte

// With adds a hash.
func (f Filter) With(hash [sha256.Size]byte) Filter {
	for _, bit := range hash[:4] {
		f[bit/8] |= 1 << (bit % 8)
	}
	return f
}

// Has reports whether a hash may have been added.
func (f Filter) Has(hash [sha256.Size]byte) bool { return f.With(hash) == f }

// Union has the hashes of both.
func (f Filter) Union(other Filter) Filter {
	for i := range f {
		f[i] |= other[i]
	}
	return f
}

// An Advance asks that a key's turn become To. From is the last turn that the store has won. If the two are equal, it only asks whether that is still the turn.
type Advance struct {
	Key      Key
	From, To Turn
	// Restore is zero, or else repeats that of an [Answer].
	Restore uint64
}

// A Signed advance is all that a store sends. Nobody else can make one, so a stolen validator cannot depose a store.
type Signed struct {
	Advance
	Signature [ed25519.SignatureSize]byte
}

const signingPrefix = "kestrel/turn/1\x00"

// Sign fills in the key, and signs.
func (a Advance) Sign(key ed25519.PrivateKey) Signed {
	a.Key = Key(key.Public().(ed25519.PublicKey))
	return Signed{a, [ed25519.SignatureSize]byte(ed25519.Sign(key, a.signedBytes()))}
}

func (a Advance) signedBytes() []byte { return appendFields([]byte(signingPrefix), a) }

// Verify fails unless the key has signed.
func (s Signed) Verify() error {
	if !ed25519.Verify(s.Key[:], s.signedBytes(), s.Signature[:]) {
		return errors.New("the advance is not signed by its key")
	}
	return nil
}

// Encode returns the fields in the order in which they are declared, with numbers as eight bytes, big-endian.
func (s Signed) Encode() []byte { return appendFields(nil, s) }

// Decode is the inverse of [Signed.Encode]. It does not verify.
func Decode(raw []byte) (s Signed, _ error) {
	if len(raw) != binary.Size(s) {
		return s, fmt.Errorf("an advance has %d bytes, and not %d", binary.Size(s), len(raw))
	}
	_, err := binary.Decode(raw, binary.BigEndian, &s)
	return s, err
}

func appendFields(dst []byte, fields any) []byte {
	dst, err := binary.Append(dst, binary.BigEndian, fields)
	if err != nil {
		panic(err) // every field has a fixed size
	}
	return dst
}

// A Verdict is what became of an advance. The numbers are those of the API.
type Verdict uint8

const (
	// Unknown says nothing: send the advance again.
	Unknown Verdict = iota
	// Won means that the key's turn is the advance's To.
	Won
	// Lost means that another copy has gone further.
	Lost
	// Restored means that the turn has come back from a backup: send the advance again, with the answer's Restore.
	Restored
	// Full means that the key has no turn, and that its shard has room for no more.
	Full
	// NotInUse means that the cluster is below the level that has turns.
	NotInUse
)

// ErrUnanswered means that the cluster could not be reached, which may soon pass.
var ErrUnanswered = errors.New("the wallet's turn has no answer")

// An Answer leaves out the present turn's number and tag, so that two sites agree on it even while another copy is busy.
type Answer struct {
	Verdict Verdict
	// Epoch and Revoked are the present turn's, if the advance is lost.
	Epoch   uint64
	Revoked Filter
	Restore uint64 // if that is the verdict
}

// Held is what the cluster keeps for a key.
type Held struct {
	Key Key
	Turn
	// Restore names the restore that has brought the turn back, until the next advance. It is zero otherwise.
	Restore uint64
}

// Decide returns what is held after an advance, and the answer.
func (h Held) Decide(a Advance) (Held, Answer) {
	switch {
	case h.Turn == a.To:
		return h, Answer{Verdict: Won}
	case h.Restore != 0 && h.Restore != a.Restore: // or a replay from before the restore could end the chance to skip its gap
		return h, Answer{Verdict: Restored, Restore: h.Restore}
	}
	follows := h.Turn == a.From || h.Epoch < a.To.Epoch || h.Restore != 0 && h.Compare(a.From) < 0
	if follows && h.Compare(a.To) < 0 {
		return Held{Key: a.Key, Turn: a.To}, Answer{Verdict: Won}
	}
	return h, Answer{Verdict: Lost, Epoch: h.Epoch, Revoked: h.Revoked}
}

// A Table is turns in the order of their keys.
type Table []Held

func (t Table) find(key Key) (at int, found bool) {
	return slices.BinarySearchFunc(t, key, func(h Held, key Key) int { return slices.Compare(h.Key[:], key[:]) })
}

// Of returns what is held for a key, which is the zero turn if nothing is.
func (t Table) Of(key Key) (_ Held, found bool) {
	if at, found := t.find(key); found {
		return t[at], true
	}
	return Held{Key: key}, false
}

// Keep takes a turn, unless the table has one as late.
func (t *Table) Keep(h Held) {
	if at, found := t.find(h.Key); !found && h.Compare(Turn{}) > 0 {
		*t = slices.Insert(*t, at, h)
	} else if found && h.Compare((*t)[at].Turn) > 0 {
		(*t)[at] = h
	}
}

// Advance decides an advance, and keeps the result.
func (t *Table) Advance(a Advance) Answer {
	before, _ := t.Of(a.Key)
	after, answer := before.Decide(a)
	t.Keep(after)
	return answer
}
