package member

import (
	"errors"

	"kestrel.example/kestrel/internal/protocol"
)

// Requests are for the leader, but may come to any replica. A follower passes
// them on, and the leader answers by the same way. That keeps a group in reach
// of a node that is cut off from just its leader.

// announce tells those who send this group requests where to send them now.
func (m *Member) announce(term uint64) {
	m.term = term
	clear(m.detours)
	frame := protocol.Encode(m.leading())
	for _, outsider := range m.Layout.Nodes(protocol.Validator, protocol.Coordinator) {
		if protocol.KindLeading.Allowed(m.Self, outsider) {
			m.env.Send(outsider, frame)
		}
	}
}

func (m *Member) leading() *protocol.Leading {
	return &protocol.Leading{Site: m.Self.Site, Term: m.term}
}

// serve takes a request that reached the leader by way of the replica at via.
func (m *Member) serve(from protocol.Node, via protocol.Site, request protocol.Message) error {
	if request.Kind() == protocol.KindProbe {
		m.sendVia(via, from, m.leading())
		return nil
	}
	if via == m.Self.Site {
		delete(m.detours, from)
	} else {
		m.detours[from] = via
	}
	return m.deliver(from, request)
}

func (m *Member) sendVia(via protocol.Site, to protocol.Node, message protocol.Message) {
	if via == m.Self.Site {
		m.sendDirect(to, message)
	} else {
		m.sendDirect(m.Self.At(via), &protocol.Relay{Outsider: to, Outbound: true, Frame: protocol.Encode(message)})
	}
}

func (m *Member) passToLeader(from protocol.Node, frame []byte) {
	if site, _, known := m.replica.Leader(); known && site != m.Self.Site {
		m.sendDirect(m.Self.At(site), &protocol.Relay{Outsider: from, Frame: frame})
	}
}

// relay takes a frame that a replica of this group passed on. It is passed on
// once at most, so it cannot circle.
func (m *Member) relay(via protocol.Site, r *protocol.Relay) error {
	from, to := r.Outsider, m.Self
	if r.Outbound {
		from, to = to, from
	}
	if err := m.Layout.Admit(from, to, r.Frame); err != nil {
		return err
	}
	if r.Outsider.Role >= m.Self.Role { // requests go only down the order validator, coordinator, shard
		return errNotAnOutsider
	}
	if r.Outbound {
		m.env.Send(r.Outsider, r.Frame)
		return nil
	}
	request, err := protocol.Decode(r.Frame)
	if err != nil || m.term == 0 {
		return err
	}
	m.Log.Debug("request relayed by a follower")
	return m.serve(r.Outsider, via, request)
}

var errNotAnOutsider = errors.New("only requests from validators and coordinators, and their answers, are relayed")
