package clustermap

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/roll"
)

const (
	epochVersions = roll.EpochVersions
	// maxAncestors is how many of its predecessors a version names.
	maxAncestors = 64
)

// An Ancestor is an earlier version.
type Ancestor struct {
	Hash   []byte    `json:"hash"`
	MadeAt time.Time `json:"made_at"`
}

// A Signature is one replica's word that it has applied a version. Package cluster makes and checks them.
type Signature struct {
	Certificate []byte `json:"certificate"`
	Value       []byte `json:"value"`
}

// Epoch counts how often the map has been founded again.
func (m *Map) Epoch() uint64 { return EpochOf(m.Version) }

// EpochOf returns the epoch of a version or a generation.
func EpochOf(version uint64) uint64 { return version / epochVersions }

// FirstVersion returns the first version of an epoch, which is also the generation of the replicas that found it again.
func FirstVersion(epoch uint64) uint64 { return epoch*epochVersions + 1 }

// IsFirst reports whether this is the version with which the replicas of its epoch are founded.
func (m *Map) IsFirst() bool { return m.Version%epochVersions == 1 }

// HashOf returns the hash of this version or of one of its ancestors, or nil for any other.
func (m *Map) HashOf(version uint64) []byte {
	if version == m.Version {
		return roll.Hash(sha256.Sum256(m.Encode()), m.Roll().String())
	}
	if version > m.Version || m.Version-version > uint64(len(m.Ancestors)) {
		return nil
	}
	return m.Ancestors[len(m.Ancestors)-int(m.Version-version)].Hash
}

// Roll lists the validators and the map's replicas that this version [Map.Knows].
func (m *Map) Roll() roll.Roll {
	var serials []string
	for _, endpoints := range []map[protocol.Node]Endpoint{m.Nodes, m.Arriving()} {
		for node, e := range endpoints {
			if (node.Role == protocol.Validator || node.Role == protocol.Map) && m.lists(node, e.Generation) {
				serials = append(serials, node.Serial(e.Generation))
			}
		}
	}
	slices.Sort(serials)
	return roll.Roll{Version: m.Version, FoundedFrom: m.FoundedFrom, Serials: slices.Compact(serials)}
}

// Extends reports whether m is old, or follows from it. If old is too far back to be
// named, m must at least have taken nothing back. A later epoch extends any earlier one, but see [Succession].
func (m *Map) Extends(old *Map) bool {
	if old.Version == 0 || m.Epoch() > old.Epoch() {
		return true
	}
	if hash := m.HashOf(old.Version); hash != nil {
		return bytes.Equal(hash, old.HashOf(old.Version))
	}
	return m.Version > old.Version && m.keeps(old) == nil
}

// Follows reports whether m is a later version of the same epoch, and extends old.
func (m *Map) Follows(old *Map) bool {
	return m.Version > old.Version && m.Epoch() == old.Epoch() && m.Extends(old)
}

// keeps returns an error if m lacks a revocation or a coin key of an older version, or its need for stamps, or has an earlier level, generation or goal.
func (m *Map) keeps(old *Map) error {
	if m.Topology.Level < old.Topology.Level {
		return fmt.Errorf("version %d lowers the level", m.Version)
	}
	if !m.Topology.CoinKeys.Covers(old.Topology.CoinKeys) {
		return fmt.Errorf("version %d takes back a coin key", m.Version)
	}
	if old.Topology.Stamped && !m.Topology.Stamped {
		return fmt.Errorf("version %d does without stamps", m.Version)
	}
	if len(m.Revoked) < len(old.Revoked) || !slices.Equal(m.Revoked[:len(old.Revoked)], old.Revoked) || m.Topology.Goal.Number < old.Topology.Goal.Number {
		return fmt.Errorf("version %d takes back a revocation or a goal", m.Version)
	}
	for _, node := range m.AllNodes() {
		if m.Nodes[node].Generation < old.Nodes[node].Generation {
			return fmt.Errorf("version %d brings back an earlier generation of %s", m.Version, node)
		}
	}
	return nil
}

// Knows reports whether one generation of a node is good, as far as this version can tell. It must not be revoked.
// It must be in service, be awaited by a job, or come from a job that began after this version.
func (m *Map) Knows(node protocol.Node, generation uint64) bool {
	return m.lists(node, generation) && (len(m.revokedElsewhere) == 0 || !m.refuses(node.Serial(generation)))
}

// lists is [Map.Knows] by the version alone.
func (m *Map) lists(node protocol.Node, generation uint64) bool {
	is := func(e Endpoint) bool { return e != (Endpoint{}) && e.Generation == generation }
	return !slices.Contains(m.Revoked, node.Serial(generation)) && (is(m.Nodes[node]) || generation > m.Version || is(m.Arriving()[node]))
}

// MaySign reports whether a replica's signature counts on m, for a node whose own copy is held. A generation
// of a later epoch exists only if the offline authority has issued it, so nobody else can begin an epoch.
func MaySign(signer protocol.Node, generation uint64, m, held *Map) bool {
	return signer.Role == protocol.Map && generation/epochVersions == m.Epoch() && m.Knows(signer, generation) && held.Knows(signer, generation)
}

// CannotAsk reports whether a node has been added or moved since this version, or is being moved in it. The holder of this
// version never asks such a node for the map, so it must be given the node's copy. Every node that it does ask may be gone.
func (m *Map) CannotAsk(node protocol.Node, generation uint64) bool {
	return generation > m.Nodes[node].Generation && m.Knows(node, generation)
}
