package replica

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/peers"
)

// maxHeldFrames bounds what waits for the next moment. When that many wait, they go at once.
const maxHeldFrames = 256

// A stagger lets a replica's frames leave only at random moments, once its group has lacked three proven voters for [timing.Failover].
//
// Such a group needs all five sites, and so cannot go round a poor link. Timers have fixed periods, and a reply follows its request by
// a fixed time. So a link that goes up and down in step with them could lose the same frame at every try, however much of the time it is up.
//
// This only delays frames, by less than the time between heartbeats, as any network may. So safety does not depend on it.
type stagger struct {
	env      env.Env
	quorumAt time.Duration // when the group last had three proven voters, or the log was opened
	sendAt   time.Duration // the next moment, or 0 while frames leave at once
	held     []heldFrame
}

type heldFrame struct {
	to    protocol.Node
	frame []byte
}

func (s *stagger) send(to protocol.Node, frame []byte) {
	s.held = append(s.held, heldFrame{to, frame})
	if s.sendAt == 0 || len(s.held) == maxHeldFrames {
		s.release()
	}
}

// release sends what waits, and holds nothing more until the next step.
func (s *stagger) release() {
	for _, f := range s.held {
		s.env.Send(f.to, f.frame)
	}
	clear(s.held)
	s.held, s.sendAt = s.held[:0], 0
}

// step sends what waits, if its moment has come, and returns when to step again. Heartbeats measure round trips, and so
// must not wait once they are made. sendHeartbeats is called when they may leave, and returns when the next are due.
func (s *stagger) step(now time.Duration, provenQuorum bool, sendHeartbeats func() time.Duration) time.Duration {
	if provenQuorum {
		s.quorumAt = now
	} else if now < s.sendAt {
		return s.sendAt
	}
	s.release()
	next := sendHeartbeats()
	if now-s.quorumAt < timing.Failover {
		return next
	}
	s.sendAt = now + time.Duration(s.env.Random()%uint64(peers.HeartbeatInterval))
	return s.sendAt
}
