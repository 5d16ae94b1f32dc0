package kv

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
)

// Keys are the secrets of a store and its mirror. Each has one purpose.
type Keys struct {
	Rows, State, Mirror cipher.AEAD
	Digest              []byte
	// Names hides the keys of the store's rows: see hidden.go. A store has it from its start, or never.
	Names cipher.Block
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
	nonce := make([]byte, nonceBytes, nonceBytes+8+len(value)+k.Rows.Overhead())
	rand.Read(nonce)
	plain := append(binary.BigEndian.AppendUint64(nonce[nonceBytes:], version), value...)
	return k.Rows.Seal(nonce, nonce, plain, key) // in place
}

func (k Keys) unsealRow(key, sealed []byte) (value []byte, version uint64, ok bool) {
	plain, err := Unseal(k.Rows, sealed, key)
	if err != nil {
		return nil, 0, false
	}
	return plain[8:], binary.BigEndian.Uint64(plain), true
}

// open panics unless a row is sound.
func (k Keys) open(r sealedRow) []byte {
	plain, err := k.Rows.Open(nil, r.nonce, r.body, r.key)
	require(err == nil, "a row's seal is broken")
	return plain[8:]
}
