package money

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// A PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText returns k in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of [PublicKey.MarshalText].
func (k *PublicKey) UnmarshalText(text []byte) error { return unhex(k[:], text, "public key") }

// Check returns an error unless k could have come from a private key. Anyone can sign
// for a key of small order, such as the one of all zeros, and nobody for one off the curve.
func (k PublicKey) Check() error {
	if !k.hasPrimeOrder() {
		return fmt.Errorf("%s is not the public half of any Ed25519 key", k)
	}
	return nil
}

// A Seed is the secret from which a private key is derived.
type Seed [ed25519.SeedSize]byte

// MarshalText returns the secret in hexadecimal.
func (s Seed) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText is the inverse of [Seed.MarshalText].
func (s *Seed) UnmarshalText(text []byte) error { return unhex(s[:], text, "private key") }

// A PrivateKey signs payments. It holds no pointer, so millions of them cost
// the garbage collector nothing. Any number of goroutines may share one.
type PrivateKey struct {
	pair [ed25519.PrivateKeySize]byte // the seed, then the public key
}

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey {
	var seed Seed
	rand.Read(seed[:])
	return KeyFromSeed(seed)
}

// KeyFromSeed derives a key as RFC 8032 does, which takes as long as a signature.
func KeyFromSeed(seed Seed) PrivateKey {
	return PrivateKey{[ed25519.PrivateKeySize]byte(ed25519.NewKeyFromSeed(seed[:]))}
}

// Seed returns the key's secret.
func (k PrivateKey) Seed() Seed { return Seed(k.pair[:ed25519.SeedSize]) }

// Public returns the key that verifies k's signatures.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.pair[ed25519.SeedSize:]) }

// Owner returns the condition that only this key meets.
func (k PrivateKey) Owner() Owner { return k.Public().Owner() }

// Format prints the public half alone, whatever the verb, to keep the secret out of logs.
func (k PrivateKey) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "the private key of %s", k.Public()) }

// Sign signs a payment's id.
func (k PrivateKey) Sign(id ID) Signature {
	return Signature{k.Public(), [ed25519.SignatureSize]byte(ed25519.Sign(k.pair[:], id[:]))}
}
