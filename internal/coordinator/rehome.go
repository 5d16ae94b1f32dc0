package coordinator

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

// How a coordinator is added, and why that is safe
//
// No outcome ever moves. A payment's home follows from its tag and its signed expiry, by way of
// the handovers ([protocol.Homes.Of]), and only payments of the future get new homes.
//
//  1. A group hands over a slice in its own log, once. The entry counts only if the handover's expiry is
//     beyond log time plus the window at that very position. So the group has admitted no payment that it
//     gives away, and has called none of them expired, whichever leader answered and however late.
//  2. A group answers for a payment, and an Admit accepts one, only if the handovers in its log lead to
//     itself. That is checked before "expired" is said. Those handovers are all true, and it knows all of its
//     own. So if it has yet to hear of some, it may turn away a payment of its own, but takes nobody else's.
//  3. Every answer about the supply says how many homes its log knows. A new home has confirmed a mint only if
//     an older home committed a handover first, so an auditor that begins with the founders finds them all.
//
// A group learns a handover only from the group that made it, and never from the cluster's map. A handover
// is never taken back, so a group makes one only once the leader of each new home has answered it.

// retellAfter is the time between messages to a group that has yet to log this one's handovers.
const retellAfter = 2 * timing.RoundTrip

// rehoming is the leader's part in handovers.
type rehoming struct {
	*common
	proposer *proposer

	logged map[uint16]int // by other group that has answered: how many of this one's handovers it has logged
	tellAt time.Duration
	way    statemachine.Way // by which they were last told
}

// due returns the handovers that the goal asks of this group.
func (h *rehoming) due() (due protocol.Handovers) {
	homes, into := &h.ledger.homes, uint16(h.ledger.goal.Coordinators)
	expiry := h.proposer.time + h.Limits.WindowSeconds + h.Limits.NoticeSeconds
	cuts := []uint16{uint16(homes.Founders)}
	for _, made := range homes.Handovers {
		cuts = append(cuts, made.Into)
	}
	for _, of := range cuts {
		if _, made := homes.Handovers.Find(h.Self.Group, of); !made && h.Self.Group < of && of < into {
			due = due.With(protocol.Handovers{{Group: h.Self.Group, Of: of, Into: into, Expiry: expiry}})
		}
	}
	return due
}

// untold returns the groups that have yet to log all of this one's handovers, or to answer before it makes another.
func (h *rehoming) untold() (groups []uint16) {
	own, due := len(h.ledger.homes.Handovers.By(h.Self.Group)), h.due()
	for group := range uint16(max(h.ledger.goal.Coordinators, h.ledger.homes.Groups())) {
		if group != h.Self.Group && (h.logged[group] < own || h.awaits(group, due)) {
			groups = append(groups, group)
		}
	}
	return groups
}

// awaits reports whether some handovers would make a new home of a group that has not answered.
func (h *rehoming) awaits(group uint16, due protocol.Handovers) bool {
	_, answered := h.logged[group]
	return !answered && len(due) > 0 && group >= due[0].Of
}

func (h *rehoming) left() int { return len(h.due()) + len(h.untold()) }

// watch makes the handovers that are due, and tells the other groups.
func (h *rehoming) watch() {
	due, untold := h.due(), h.untold()
	answered := !slices.ContainsFunc(untold, func(group uint16) bool { return h.awaits(group, due) })
	if len(due) > 0 && answered && !h.proposer.changing() && h.proposer.time > 0 {
		h.proposer.change().handOver = due
	}
	untold = slices.DeleteFunc(untold, func(group uint16) bool { return !slices.Contains(h.topology.Coordinators, group) })
	if h.now < h.tellAt || len(untold) == 0 {
		return
	}
	h.tellAt, h.way = h.now+h.stretch(retellAfter, 1), h.way.Next()
	for _, group := range untold {
		h.out.PostBy(h.way, protocol.Coordinator, group, &protocol.HandedOver{Handovers: h.ledger.homes.Handovers.By(h.Self.Group)})
	}
}

// told takes another group's word on its own handovers. It will ask again until they are logged.
func (h *rehoming) told(from protocol.Node, m *protocol.HandedOver) {
	h.checkSettings()
	h.learn(m.Handovers.By(from.Group))
	h.out.Post(from, &protocol.HandoverAck{Logged: len(h.ledger.homes.Handovers.By(from.Group))})
}

func (h *rehoming) acknowledged(from protocol.Node, m *protocol.HandoverAck) {
	h.logged[from.Group], h.way.Failures = max(h.logged[from.Group], m.Logged), 0
}

// learn proposes to log other groups' handovers, if they are new and their homes are in the map.
func (h *rehoming) learn(handovers protocol.Handovers) {
	news := slices.DeleteFunc(slices.Clone(handovers), func(told protocol.Handover) bool {
		_, known := h.ledger.homes.Handovers.Find(told.Group, told.Of)
		return known || told.Group == h.Self.Group || int(told.Into) > len(h.topology.Coordinators)
	})
	if len(news) > 0 {
		c := h.proposer.change()
		c.handovers = c.handovers.With(news)
	}
}

// isHome reports whether a payment is this group's.
func (l *ledger) isHome(ref *protocol.Ref) bool { return l.homes.Of(ref) == l.group }
