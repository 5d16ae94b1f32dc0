package protocol

import (
	"cmp"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/protocol/wire"
)

// This file says which coordinator group is a payment's home. Package coordinator has the argument for safety.

// A Handover is a group's promise, made in its own log and never taken back, about its slice of all
// tags when they are cut into Of slices. For payments of that slice whose expiry is Expiry or
// later, the tags are cut into Into slices instead, and the slice's number names the home.
type Handover struct {
	Group  uint16
	Of     uint16
	Into   uint16 // more than Of
	Expiry int64
}

func (h Handover) compare(other Handover) int {
	return cmp.Or(cmp.Compare(h.Of, other.Of), cmp.Compare(h.Group, other.Group))
}

// Handovers are ordered by Of and then by Group. Nobody changes a list that has been shared.
type Handovers []Handover

// Find returns a group's handover of one of its slices.
func (hs Handovers) Find(group, of uint16) (h Handover, found bool) {
	at, found := slices.BinarySearchFunc(hs, Handover{Group: group, Of: of}, Handover.compare)
	if found {
		h = hs[at]
	}
	return h, found
}

// With returns the handovers of both lists. If they disagree, hs prevails.
func (hs Handovers) With(others Handovers) Handovers {
	for _, h := range others {
		if at, found := slices.BinarySearchFunc(hs, h, Handover.compare); !found {
			hs = slices.Insert(slices.Clone(hs), at, h)
		}
	}
	return hs
}

// By returns the handovers that one group has made.
func (hs Handovers) By(group uint16) Handovers {
	return slices.DeleteFunc(slices.Clone(hs), func(h Handover) bool { return h.Group != group })
}

// Code writes or reads the list.
func (hs *Handovers) Code(c *wire.Codec) {
	wire.Slice(c, (*[]Handover)(hs), 4, func(h *Handover, c *wire.Codec) {
		wire.Numbers(c, &h.Group, &h.Of, &h.Into)
		wire.UpTo(c, &h.Expiry, math.MaxInt64)
		c.Require(h.Group < h.Of && h.Of < h.Into)
	})
	c.Require(slices.IsSortedFunc(*hs, Handover.compare))
}

// Homes is what a node knows of payments' homes.
type Homes struct {
	Founders  int // the coordinator groups of genesis
	Handovers Handovers
}

// Of follows a payment from its home in genesis through the handovers that are known. It returns
// the payment's home, or else a group that has made a handover of it which is not known here.
func (h *Homes) Of(ref *Ref) uint16 {
	for groups := uint16(h.Founders); ; {
		home := spread(ref.Tag[:4], int(groups))
		if len(h.Handovers) == 0 {
			return home
		}
		handover, found := h.Handovers.Find(home, groups)
		if !found || ref.Expiry < handover.Expiry {
			return home
		}
		groups = handover.Into
	}
}

// Groups returns how many coordinator groups are known to be homes. They are the first ones.
func (h *Homes) Groups() int {
	groups := h.Founders
	for _, handover := range h.Handovers {
		groups = max(groups, int(handover.Into))
	}
	return groups
}

// HandedOver lists all of its sender's own handovers. A coordinator sends it to the other groups until
// they have logged them. It also sends it, even if it is empty, to a new group before it hands anything over to that.
type HandedOver struct{ Handovers Handovers }

func (*HandedOver) Kind() Kind           { return KindHandedOver }
func (m *HandedOver) Code(c *wire.Codec) { m.Handovers.Code(c) }

// HandoverAck is a coordinator's reply to [HandedOver].
type HandoverAck struct {
	Logged int // how many of the asker's handovers it has committed
}

func (*HandoverAck) Kind() Kind           { return KindHandoverAck }
func (m *HandoverAck) Code(c *wire.Codec) { wire.UpTo(c, &m.Logged, math.MaxUint16) }

// PlacementAsk asks a coordinator where payments and coins belong. It describes the table of owners that the asker has.
type PlacementAsk struct{ Move, Digest uint64 }

// AskPlacement returns the question of one who has a table.
func AskPlacement(o *Owners) *PlacementAsk { return &PlacementAsk{Move: o.Move, Digest: o.Digest()} }

func (*PlacementAsk) Kind() Kind           { return KindPlacementAsk }
func (m *PlacementAsk) Code(c *wire.Codec) { wire.Numbers(c, &m.Move, &m.Digest) }

// Placement replies to [PlacementAsk], and to a payment that has come to another group than its home.
// It only says where to send requests. No coordinator logs a handover because of it.
type Placement struct {
	Asked     bool      // it replies to a [PlacementAsk]
	Handovers Handovers // all that the sender has logged
	Owners    Owners    // the zero value, unless the sender has a better table than the asker
}

func (*Placement) Kind() Kind { return KindPlacement }

func (m *Placement) Code(c *wire.Codec) {
	c.Bools(&m.Asked)
	m.Handovers.Code(c)
	m.Owners.Code(c)
}
