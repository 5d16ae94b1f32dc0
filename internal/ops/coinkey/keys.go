// Package coinkey holds the secret that turns coins into hashes.
//
// Without the key a hash shows neither owner nor amount, and nobody can choose
// where it falls. With the key its value can be read back, so an audit adds up
// what the shards really hold instead of trusting a counter:
//
//	name = HMAC-SHA256(coin), cut to 24 bytes
//	hash = name ‖ key version (1 byte) ‖ value (7 bytes) xor pad(name)
//
// A leaked key shows amounts and lets nobody spend. A lost key freezes every
// coin made under it, so no version is ever discarded.
package coinkey

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

const (
	fileHeader  = "kestrel coin keys v1"
	maxVersions = 256 // a version is one byte of the hash
)

type secret [32]byte

// Keys are a cluster's coin keys. They never change once made, and may be
// shared between goroutines.
type Keys struct {
	tag      secret    // permanent, since a payment's home must never move
	versions []secret  // indexed by a coin's key version
	sum      guard.Sum // of those

	later protocol.CoinKeys
	inUse func() protocol.CoinKeys
}

func (k *Keys) freshSum() guard.Sum { return guard.Shallow(&k.tag).And(guard.Items(k.versions)) }

// sealed returns the keys, with their checksum and fingerprints. All their versions may be used.
func (k *Keys) sealed() *Keys {
	for version := 1; version < len(k.versions); version++ {
		k.later = append(k.later, fmt.Sprintf("%x", k.fingerprintUpTo(version)))
	}
	k.sum, k.inUse = k.freshSum(), k.Later
	return k
}

// Generate makes the keys of a new cluster, whose coins are of key version 0.
func Generate(random io.Reader) (*Keys, error) {
	k := &Keys{versions: make([]secret, 1)}
	for _, s := range []*secret{&k.tag, &k.versions[0]} {
		if _, err := io.ReadFull(random, s[:]); err != nil {
			return nil, fmt.Errorf("generating coin keys: %w", err)
		}
	}
	return k.sealed(), nil
}

// Marshal returns the content of a key file: a header, the tag key, and one
// line for each version. It is text so that it can be kept on paper too.
func (k *Keys) Marshal() []byte {
	text := fmt.Appendf(nil, "%s\n%x\n", fileHeader, k.tag)
	for _, s := range k.versions {
		text = fmt.Appendf(text, "%x\n", s)
	}
	return text
}

// Parse is the inverse of [Keys.Marshal]. Its errors never quote the file.
func Parse(text []byte) (*Keys, error) {
	body, ok := bytes.CutPrefix(text, []byte(fileHeader))
	if !ok {
		return nil, fmt.Errorf("not a coin key file: it should begin %q", fileHeader)
	}
	var secrets []secret
	for line := range strings.FieldsSeq(string(body)) {
		raw, err := hex.DecodeString(line)
		if err != nil || len(raw) != len(secret{}) {
			return nil, fmt.Errorf("coin key %d is damaged: copy the file from another site", len(secrets)+1)
		}
		secrets = append(secrets, secret(raw))
	}
	if len(secrets) < 2 || len(secrets) > 1+maxVersions {
		return nil, errors.New("the coin key file has too few or too many keys: copy it from another site")
	}
	return (&Keys{tag: secrets[0], versions: secrets[1:]}).sealed(), nil
}

// Fingerprint identifies the tag key and version 0 without revealing them. Genesis records it,
// because a validator with other keys would reject good payments for ever.
func (k *Keys) Fingerprint() [32]byte { return k.fingerprintUpTo(0) }

// Format implements [fmt.Formatter], so that keys printed by mistake show only
// their fingerprint.
func (k Keys) Format(f fmt.State, _ rune) { fmt.Fprintf(f, "coin keys %.8x", k.Fingerprint()) }
