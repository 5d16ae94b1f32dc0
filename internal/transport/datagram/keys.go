package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

const (
	// SecretBytes is the size of a [Secret].
	SecretBytes = idBytes + 32

	idBytes, numberBytes, sealBytes = 8, 8, 16
	// A key seals 1<<keyBits packets, which is far within the limits of AES-GCM.
	keyBits = 23
)

// A Secret is known to one sender and its receiver, and must serve no other pair.
type Secret [SecretBytes]byte

// An ID begins each of a sender's packets, and says whose they claim to be.
type ID [idBytes]byte

// ID returns the part of the secret that is made public.
func (s Secret) ID() ID { return ID(s[:]) }

// A series seals or opens the numbered messages of one direction. Each message has its number in the clear, and numbers begin at 1.
type series struct {
	secret Secret
	name   string
	last   uint64 // the highest number that has been sealed or opened
	keys   [2]struct {
		epoch uint64
		cipher.AEAD
	}
	nonce [12]byte
}

// keyFor returns the key and the nonce of a number.
func (s *series) keyFor(number uint64) (cipher.AEAD, []byte) {
	epoch := number >> keyBits
	key := &s.keys[epoch%2]
	if key.AEAD == nil || key.epoch != epoch {
		bytes := must(hkdf.Expand(sha256.New, s.secret[idBytes:], fmt.Sprint(s.name, " ", epoch), 16))
		key.epoch, key.AEAD = epoch, must(cipher.NewGCM(must(aes.NewCipher(bytes))))
	}
	binary.BigEndian.PutUint64(s.nonce[:], number)
	return key.AEAD, s.nonce[:]
}

// seal appends the next message: a header, which stays in the clear, the number, and a body.
func (s *series) seal(dst, header, body []byte) []byte {
	s.last++
	key, nonce := s.keyFor(s.last)
	return key.Seal(binary.BigEndian.AppendUint64(append(dst, header...), s.last), nonce, body, header)
}

// open returns a message's body, which it decrypts in place. It refuses one that is false, or no later than the last.
func (s *series) open(message []byte, headerBytes int) (body []byte, ok bool) {
	if len(message) < headerBytes+numberBytes+sealBytes {
		return nil, false
	}
	number, sealed := binary.BigEndian.Uint64(message[headerBytes:]), message[headerBytes+numberBytes:]
	if number <= s.last || number>>keyBits > s.last>>keyBits+1 { // so a stranger cannot make us derive keys
		return nil, false
	}
	key, nonce := s.keyFor(number)
	body, err := key.Open(sealed[:0], nonce, sealed, message[:headerBytes])
	if err != nil {
		return nil, false
	}
	s.last = number
	return body, true
}

// must is for calls that fail only if their sizes are wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
