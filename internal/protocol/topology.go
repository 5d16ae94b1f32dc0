package protocol

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// A Topology is the part of the cluster's map that validators, coordinators and shards act on.
// A node's copy may be many versions old. Nobody changes one that has been handed over.
type Topology struct {
	// The groups that exist and have been founded, in ascending order. A number is never used
	// twice. Coordinators are never removed, so theirs have no gaps.
	Validators   []uint16 `json:"validators"`
	Coordinators []uint16 `json:"coordinators"`
	Shards       []uint16 `json:"shards"`
	Checkers     []uint16 `json:"checkers,omitzero" level:"1"`
	// Stamped says that coordinators take only swaps which a checker has stamped. It is never taken back.
	Stamped bool `json:"stamped,omitzero" level:"1"`

	Goal      Goal      `json:"goal"`
	Retention Retention `json:"retention,omitzero"`
	// Issuer is the one that the operator expects, or zero for that of genesis. A new order that would leave any other must wait.
	Issuer money.Owner `json:"issuer,omitzero" level:"1"`
	// IssuerDate lets a coordinator tell whether that is newer than the one in its log.
	IssuerDate IssuerDate `json:"issuer_date,omitzero" level:"2"`
	// CoinKeys are the later versions of the coin key that are in use. The list only grows.
	CoinKeys CoinKeys `json:"coin_keys,omitzero" level:"1"`
	// Restores lists the foundings of the cluster from a backup, oldest first.
	Restores []Restore `json:"restores,omitzero" level:"1"`
	// Level is that of the formats which nodes may write and send. It never falls.
	Level release.Level `json:"level,omitzero"`
}

// An IssuerDate says since when the operator has expected an issuer.
type IssuerDate struct {
	Version uint64 `json:"version"` // of the map
	// Overrules is a higher version that some coordinator has logged, and the map never had. That takes a leader which was stolen or damaged.
	Overrules uint64 `json:"overrules,omitzero"`
	// Changed says that a succession had settled by then, so that every order must spend the authority coin.
	Changed bool `json:"changed,omitzero"`
}

// A Retention says how long coordinators keep outcomes. The zero value keeps them for ever.
//
// A period stops the disks from growing by up to 36 bytes for each payment. None is set by default, because an older payment can
// then get no final answer. Set one if the law and all providers can do without such answers. See journal/settings.md.
type Retention struct {
	Seconds int64 `json:"seconds"` // after a payment's expiry
	From    int64 `json:"from"`    // a Unix time, no later than that at which it took effect
}

// A Goal says which groups should share the work. The groups get there by themselves.
type Goal struct {
	// Number rises with each new goal, and is 0 for the layout of genesis. A lower one is ignored.
	Number       uint64   `json:"number"`
	Shards       []uint16 `json:"shards"`       // that should own equal shares of the ranges
	Coordinators int      `json:"coordinators"` // that should be home to equal shares of new payments
}

// Code writes or reads the goal.
func (g *Goal) Code(c *wire.Codec) {
	wire.Number(c, &g.Number)
	wire.Enums(c, &g.Shards, math.MaxUint16)
	wire.UpTo(c, &g.Coordinators, math.MaxUint16)
}

// Digest returns a checksum of the goal.
func (g *Goal) Digest() uint64 { return xxhash.Sum64(wire.Marshal(nil, g.Code)) }

// Outnumber gives the map's goal a higher number, if a coordinator has logged one that the map never
// gave it. That takes damage to its leader's memory, and the group would ignore the true goal for good.
func (g *Goal) Outnumber(logged Progress) {
	other := logged.Goal > g.Number || logged.Goal == g.Number && logged.Digest != 0 && logged.Digest != g.Digest()
	if other && logged.Goal < math.MaxUint64-math.MaxUint32 { // so that a false report cannot use up the numbers
		g.Number = logged.Goal + 1
	}
}

// Progress is what a coordinator's leader reports of the way to a [Goal]. The goal has been
// reached when every coordinator reports its number, and its digest as Reached.
type Progress struct {
	Goal   uint64 `json:"goal"`
	Digest uint64 `json:"digest,omitempty"` // of that goal, as the group has logged it
	Left   int    `json:"left"`             // ranges to move, slices of ids to hand over, and batches that name a drained shard
	// Reached is the digest again, once nothing is left. A damaged report can have a Left of zero, but hardly this.
	Reached uint64 `json:"reached,omitempty"`
	Rounds  uint64 `json:"rounds"` // of moves that the group's table of owners holds, since genesis
}

// Topology returns the topology of a cluster that has never changed.
func (l Layout) Topology() Topology {
	upTo := func(n int) (groups []uint16) {
		for group := range uint16(n) {
			groups = append(groups, group)
		}
		return groups
	}
	t := Topology{
		Validators: upTo(l.Validators), Coordinators: upTo(l.Coordinators), Shards: upTo(l.Shards),
		Goal: Goal{Shards: upTo(l.Shards), Coordinators: l.Coordinators},
	}
	if l.Checkers > 0 {
		t.Checkers, t.Stamped, t.Level = upTo(l.Checkers), true, release.Stamps
	}
	return t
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
	case Checker:
		return t.Checkers
	case Map:
		return []uint16{0}
	}
	return nil
}

// GoalFits reports whether the goal names only groups of the topology, and each shard once.
func (t *Topology) GoalFits() bool {
	named := slices.DeleteFunc(slices.Clone(t.Shards), func(shard uint16) bool { return !slices.Contains(t.Goal.Shards, shard) })
	return len(named) > 0 && len(named) == len(t.Goal.Shards) && t.Goal.Coordinators <= len(t.Coordinators)
}

// Nodes lists the nodes that have one of the roles.
func (t *Topology) Nodes(roles ...Role) (nodes []Node) {
	for _, role := range roles {
		for _, group := range t.Groups(role) {
			for site := range Site(Sites) {
				nodes = append(nodes, Node{Role: role, Group: group, Site: site})
			}
		}
	}
	return nodes
}

// Has reports whether a node's group is in the topology.
func (t *Topology) Has(n Node) bool {
	return n.Site < Sites && slices.Contains(t.Groups(n.Role), n.Group)
}

// ErrNotInMap refuses a frame from a group that is new, or has been removed. It is no sign of ill will.
var ErrNotInMap = errors.New("its group is not in this node's map of the cluster")

// Admit returns an error unless the one node may send the frame to the other at this level, and is of a group
// in the topology. The replicas of a new group may talk to each other before it is listed.
func (t *Topology) Admit(from, to Node, frame []byte) error {
	if kind := KindOf(frame); from.Site >= Sites || !kind.Allowed(from, to) {
		return fmt.Errorf("%s may not send a frame of kind %d to %s", from, kind, to)
	}
	if !t.Has(from) && from.At(to.Site) != to {
		return fmt.Errorf("%s: %w", from, ErrNotInMap)
	}
	if level := LevelOf(frame); level > t.Level {
		return fmt.Errorf("%s sent a frame of level %d, and this node's copy of the map is still at level %d", from, level, t.Level)
	}
	return nil
}
