package coinkey

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// Two nodes with different keys for one version would give one coin two hashes, and each would reject
// what the other had confirmed. So genesis vouches for version 0, and the map for each later one.

// Add returns the keys with one more version.
func (k *Keys) Add(random io.Reader) (*Keys, error) {
	if len(k.versions) == maxVersions {
		return nil, fmt.Errorf("there can be only %d versions of the coin key", maxVersions)
	}
	var next secret
	if _, err := io.ReadFull(random, next[:]); err != nil {
		return nil, fmt.Errorf("generating a coin key: %w", err)
	}
	return (&Keys{tag: k.tag, versions: append(slices.Clip(k.versions), next)}).sealed(), nil
}

func (k *Keys) fingerprintUpTo(version int) [32]byte {
	return sha256.Sum256((&Keys{tag: k.tag, versions: k.versions[:version+1]}).Marshal())
}

// Later identifies the versions after the first, without revealing them.
func (k *Keys) Later() protocol.CoinKeys { return k.later }

// Covers reports whether k has every key that other has.
func (k *Keys) Covers(other *Keys) bool {
	return k.Fingerprint() == other.Fingerprint() && k.later.Covers(other.later)
}

// Following returns the keys of a running node, which hash with a later version only once inUse lists it. That list may only grow.
func (k *Keys) Following(inUse func() protocol.CoinKeys) *Keys {
	following := *k
	following.inUse = inUse
	return &following
}

// Latest returns the last version that may be used, which new coins should take.
func (k *Keys) Latest() uint8 { return uint8(k.later.Shared(k.inUse())) }

// Lacks reports whether a version is in use that k does not have.
func (k *Keys) Lacks() bool { return !k.later.Covers(k.inUse()) }
