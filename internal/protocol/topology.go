package protocol

import "slices"

// A Topology is the part of the cluster's map that validators, coordinators and shards act on.
// A node's copy may be many versions old. Nobody changes one that has been handed over.
type Topology struct {
	// The groups that exist and have been founded, in ascending order. A number is never used
	// twice. Coordinators are never removed, so theirs have no gaps.
	Validators   []uint16 `json:"validators"`
	Coordinators []uint16 `json:"coordinators"`
	Shards       []uint16 `json:"shards"`

	Goal  Goal  `json:"goal"`
	Hints Hints `json:"hints"`
}

// A Goal says which groups should share the work. The groups get there by themselves.
type Goal struct {
	// Number rises with each new goal, and is 0 for the layout of genesis. A lower one is ignored.
	Number       uint64   `json:"number"`
	Shards       []uint16 `json:"shards"`       // that should own equal shares of the ranges
	Coordinators int      `json:"coordinators"` // that should be home to equal shares of new payments
}

// Hints say who owned what when the map last heard. The zero value is the layout of genesis.
type Hints struct{}

// Merged returns what the two know together, and changes neither.
func (h Hints) Merged(other Hints) Hints { return h }

// Progress is what a coordinator's leader reports of the way to a [Goal]. The goal has been
// reached when every coordinator reports its number, and nothing left.
type Progress struct {
	Goal  uint64 `json:"goal"`
	Left  int    `json:"left"` // ranges to move, slices of ids to hand over, and batches that name a drained shard
	Hints Hints  `json:"hints"`
}

// Topology returns the topology of a cluster that has never changed.
func (l Layout) Topology() Topology {
	upTo := func(n int) (groups []uint16) {
		for group := range uint16(n) {
			groups = append(groups, group)
		}
		return groups
	}
	return Topology{
		Validators: upTo(l.Validators), Coordinators: upTo(l.Coordinators), Shards: upTo(l.Shards),
		Goal: Goal{Shards: upTo(l.Shards), Coordinators: l.Coordinators},
	}
}

// Groups returns the groups of a role.
func (t *Topology) Groups(role Role) []uint16 {
	switch role {
	case Validator:
		return t.Validators
	case Coordinator:
		return t.Coordinators
	case Shard:
		return t.Shards
	case Map:
		return []uint16{0}
	}
	return nil
}

// Has reports whether a node's group is in the topology.
func (t *Topology) Has(n Node) bool {
	return n.Site < Sites && slices.Contains(t.Groups(n.Role), n.Group)
}
