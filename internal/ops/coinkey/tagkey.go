package coinkey

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A TagKey is the part of the keys that turns a payment's id into its tag. It
// reveals nothing about coins. Coordinators hold it, to check that a mint or
// redeem comes under its own tag, and so is counted once.
type TagKey struct{ secret secret }

// TagKey returns the part of the keys that coordinators need.
func (k *Keys) TagKey() TagKey { return TagKey{k.tag} }

// Tag is [Hasher.Tag] for occasional use. Any goroutine may call it.
func (k TagKey) Tag(id money.ID) protocol.Tag { return k.newHasher().Tag(id) }

// Tail is the rest of the id, likewise.
func (k TagKey) Tail(id money.ID) protocol.Tail { return k.newHasher().Ref(id, 0).Tail }

func (k TagKey) newHasher() *Hasher { return (&Keys{tag: k.secret}).sealed().NewHasher() }

// Marshal returns the content of a tag key's file.
func (k TagKey) Marshal() []byte { return fmt.Appendf(nil, "%x\n", k.secret) }

// ParseTagKey is the inverse of [TagKey.Marshal]. Its error never quotes the file.
func ParseTagKey(text []byte) (TagKey, error) {
	raw, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(raw) != len(secret{}) {
		return TagKey{}, errors.New("not a tag key: it should be 64 hexadecimal digits")
	}
	return TagKey{secret(raw)}, nil
}

// Fingerprint identifies the key without revealing it. Genesis records it,
// because a replica with another key would count a different supply from its peers.
func (k TagKey) Fingerprint() [32]byte { return sha256.Sum256(k.Marshal()) }

// Format implements [fmt.Formatter], so that a key printed by mistake shows only its fingerprint.
func (k TagKey) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "tag key %.8x", k.Fingerprint()) }
