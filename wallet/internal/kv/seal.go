package kv

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"hash"
	"hash/maphash"
)

// Keys are the secrets of a store and its mirror. Each has one purpose.
type Keys struct {
	Rows, State, Mirror cipher.AEAD
	Digest              []byte
}

// Seal encrypts a message under a random nonce, which it puts first. The same
// context is needed to unseal it.
func Seal(c cipher.AEAD, message, context []byte) []byte {
	nonce := make([]byte, c.NonceSize(), c.NonceSize()+len(message)+c.Overhead())
	rand.Read(nonce)
	return c.Seal(nonce, nonce, message, context)
}

// Unseal is the inverse of [Seal].
func Unseal(c cipher.AEAD, sealed, context []byte) ([]byte, error) {
	if len(sealed) < c.NonceSize() {
		return nil, errors.New("the message is cut short")
	}
	return c.Open(nil, sealed[:c.NonceSize()], sealed[c.NonceSize():], context)
}

// sealRow binds a value to its key. The version lets [Salvage] tell a row from its older copies.
func (k Keys) sealRow(key, value []byte, version uint64) []byte {
	return Seal(k.Rows, append(binary.BigEndian.AppendUint64(nil, version), value...), key)
}

func (k Keys) unsealRow(key, sealed []byte) (value []byte, version uint64, ok bool) {
	plain, err := Unseal(k.Rows, sealed, key)
	if err != nil {
		return nil, 0, false
	}
	return plain[8:], binary.BigEndian.Uint64(plain), true
}

// A rowSet says which rows a store should hold. A seal shows that we once wrote a
// row, but not that it is the latest, nor that a key without a row never had one.
type rowSet struct {
	// digest is the XOR of every row's HMAC, and is saved only under a seal. This
	// is MSet-XOR-Hash, from "Incremental Multiset Hash Functions" (Clarke and others, 2003).
	digest [sha256.Size]byte
	// latest has the start of each row's HMAC, by a hash of its key. It is built
	// when the store is opened, and finds rows that are removed or put back after that.
	latest map[[2]uint64]uint64

	mac   hash.Hash
	seeds [2]maphash.Seed
}

func newRowSet(k Keys) *rowSet {
	return &rowSet{
		latest: make(map[[2]uint64]uint64),
		mac:    hmac.New(sha256.New, k.Digest),
		seeds:  [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
	}
}

func (s *rowSet) name(key []byte) [2]uint64 {
	return [2]uint64{maphash.Bytes(s.seeds[0], key), maphash.Bytes(s.seeds[1], key)}
}

func (s *rowSet) sum(key, sealed []byte) []byte {
	s.mac.Reset()
	s.mac.Write(binary.BigEndian.AppendUint32(nil, uint32(len(key))))
	s.mac.Write(key)
	s.mac.Write(sealed)
	return s.mac.Sum(nil)
}

// toggle adds a row to the digest, or takes it out if it is there. It returns the start of the row's HMAC.
func (s *rowSet) toggle(key, sealed []byte) uint64 {
	sum := s.sum(key, sealed)
	subtle.XORBytes(s.digest[:], s.digest[:], sum)
	return binary.BigEndian.Uint64(sum)
}

// replace notes a key's new row. Nil stands for no row.
func (s *rowSet) replace(key, old, sealed []byte) {
	if old != nil {
		s.toggle(key, old)
		delete(s.latest, s.name(key))
	}
	if sealed != nil {
		s.latest[s.name(key)] = s.toggle(key, sealed)
	}
}

// isLatest reports whether a row, or nil for none, is what was last written for a key.
func (s *rowSet) isLatest(key, sealed []byte) bool {
	want, present := s.latest[s.name(key)]
	if !present || sealed == nil {
		return !present && sealed == nil
	}
	return binary.BigEndian.Uint64(s.sum(key, sealed)) == want
}
