package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// The transport answers two questions by itself, for any node. Like the notices of standby.go, their frames are of kind 0.
//
// A node that cannot reach an admin port asks for the map here, so one that can work with others can also learn whom to refuse.
// The answer is a copy that proves itself, so a thief can withhold it but not forge it. No node acts on a mere number of a version.
//
// A ping shows whether two nodes could work together, though they have no reason to at present. It is large, so a peer that has not
// answered the last gets a knock in its place, until it answers that. Otherwise pings would pile up on the way to it, and all cross at its return.
var (
	mapAsk  = []byte{0, 3}                                               // and the asker's version, in eight bytes
	mapCopy = []byte{0, 4}                                               // and a signed copy
	ping    = append([]byte{0, 5}, make([]byte, protocol.JumboBytes)...) // cut to size; see padded
	pong    = append([]byte{0, 6}, make([]byte, protocol.JumboBytes)...)

	knock, knockHeard = ping[:2:2], pong[:2:2]
)

// pingsPerTick spreads out the handshakes that pings cause, in a cluster with hundreds of replicas.
const pingsPerTick = 50

// padded cuts a ping or a pong to its size for a peer, so that it does not pass where only small frames do.
func (t *Transport) padded(frame []byte, peer protocol.Node) []byte {
	return slices.Clip(frame[:2+protocol.PingBytes(t.config.Self, peer)])
}

// nextPing returns what to send a peer now. Once all nodes answer them, that is a knock, or a ping that fills a jumbo packet on every way.
func (t *Transport) nextPing(s *sender) []byte {
	switch {
	case t.config.Cluster.Map().Topology.Level < release.Guards:
		return t.padded(ping, s.peer)
	case s.silent.Swap(true):
		return knock
	}
	return slices.Clip(ping)
}

// errands is what a node remembers of those questions, for one peer.
type errands struct {
	awaitsMap atomic.Bool // a copy is costly to check, so only one is read for each question
	offering  atomic.Bool // see offer.go
	silent    atomic.Bool // it has answered neither the last ping nor a knock since
	pongs     atomic.Uint64
	pingedAt  atomic.Pointer[time.Time] // all callers share the pings, or a stolen operator's credential could fill the links
}

func asksForMap(frame []byte) bool {
	return len(frame) == len(mapAsk)+8 && bytes.HasPrefix(frame, mapAsk)
}

// beginsErrand reports whether a frame's first piece is that of a copy of the map, a ping or a pong.
func beginsErrand(piece []byte) bool {
	return bytes.HasPrefix(piece, mapCopy) || bytes.HasPrefix(piece, ping[:2]) || bytes.HasPrefix(piece, pong[:2])
}

// AskForMap asks a peer for its copy of the map, if that is newer. Any answer goes to [Config.TakeMap].
func (t *Transport) AskForMap(peer protocol.Node) {
	if peer != t.config.Self && t.knows(peer) {
		s := t.sender(route{peer, protocol.Loose})
		s.awaitsMap.Store(true)
		s.queue.push(binary.BigEndian.AppendUint64(slices.Clone(mapAsk), t.config.Cluster.Map().Version), time.Now())
		if s.link.Load() == nil && t.config.Credential.Generation > 0 && !s.offering.Swap(true) {
			go t.offerMap(peer, &s.offering)
		}
	}
}

// Unreached returns those of some peers that answer no ping before ctx ends. A ping and its answer travel as payments and
// theirs do, and go only where payments may.
func (t *Transport) Unreached(ctx context.Context, peers []protocol.Node) (unreached []protocol.Node) {
	before := map[protocol.Node]uint64{} // how many pongs had come from each
	for _, peer := range peers {
		allowed := func(kind protocol.Kind) bool { return kind.Allowed(t.config.Self, peer) }
		if t.knows(peer) && slices.ContainsFunc([]protocol.Kind{protocol.KindSubmit, protocol.KindLookup, protocol.KindCheck, protocol.KindKeyAsk, protocol.KindOrders, protocol.KindRaftLog}, allowed) {
			before[peer] = t.sender(route{peer, protocol.Loose}).pongs.Load()
		} else {
			unreached = append(unreached, peer)
		}
	}
	for ; len(before) > 0 && ctx.Err() == nil; time.Sleep(timing.Tick) {
		sent := 0
		for peer, pongs := range before {
			s, now := t.sender(route{peer, protocol.Loose}), time.Now()
			last := s.pingedAt.Load()
			due := sent < pingsPerTick && (last == nil || now.Sub(*last) > timing.Repeat)
			if s.pongs.Load() != pongs {
				delete(before, peer)
			} else if due && s.pingedAt.CompareAndSwap(last, &now) {
				sent++
				s.queue.push(t.nextPing(s), now)
			}
		}
	}
	return slices.AppendSeq(unreached, maps.Keys(before))
}

// runErrand takes a frame of this file's.
func (t *Transport) runErrand(from protocol.Node, frame []byte) {
	switch s := t.sender(route{from, protocol.Loose}); {
	case bytes.Equal(frame, knock), bytes.Equal(frame, ping), bytes.Equal(frame, t.padded(ping, from)):
		s.queue.push(slices.Clip(pong[:len(frame)]), time.Now())
	case bytes.Equal(frame, pong), bytes.Equal(frame, t.padded(pong, from)):
		s.silent.Store(false)
		s.pongs.Add(1)
	case bytes.Equal(frame, knockHeard): // which does not show that large frames pass
		s.silent.Store(false)
	case asksForMap(frame):
		m := t.config.Cluster.Map()
		if m.Version <= binary.BigEndian.Uint64(frame[len(mapAsk):]) {
			return
		}
		if bulk := t.sender(route{from, protocol.Bulk}).queue; !bulk.holds(beginsErrand) {
			bulk.push(slices.Concat(mapCopy, cluster.EncodeCopy(m)), time.Now())
		}
	case bytes.HasPrefix(frame, mapCopy) && s.awaitsMap.Swap(false):
		t.config.TakeMap(from, frame[len(mapCopy):])
	}
}
