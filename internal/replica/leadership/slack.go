package leadership

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// Every timeout that waits for another site follows one measured time: the round trip of the quickest majority, and a write.
// Each replica tells its own in its heartbeats, and all go by the least, since that one could lead promptly. A long one fades
// steadily, and is forgotten once the spell of long ones is over.
//
// The timeouts of this package suit round trips of up to a little over electionTimeout, and writes within the allowance.
// With longer ones every leader would be unseated before it had answered anybody, so slack is added to them.
// A silence gets none for slow disks, since heartbeats wait for no disk.
type slack struct {
	peak, peakAt  time.Duration // of our own round trips
	spell         spell         // of ours that called for slack
	trip, write   time.Duration // of the group
	agreed, disks time.Duration // what those two call for
}

// A spell is a run of long round trips, each within steadyTime of the last. Links that freeze are quick in between, and each
// freeze looks like a dead leader. So a spell is over only once the links have been quick for far longer than at any time during it.
type spell struct {
	lastAt time.Duration
	lull   time.Duration // the longest time between two of them
}

func (s *spell) add(now time.Duration) {
	if s.lull = max(s.lull, now-s.lastAt); s.lull > steadyTime || s.lastAt == 0 {
		s.lull = 0
	}
	s.lastAt = now
}

// isOver is told the longest round trip, since the next long one would take that time to show.
func (s *spell) isOver(now, trip time.Duration) bool {
	return now-s.lastAt > min(2*s.lull+trip, steadyTime)
}

// suitedTrip is the longest round trip that calls for no slack.
const suitedTrip = electionTimeout + suspectAfter

// canVote reports whether a replica could use a vote, if it has one, without the help of a leader or an operator.
func (v *Input) canVote(h *peers.Heartbeat) bool { return !h.Barred && !v.Hung(&h.Log) }

// RoundTrip returns the time of the quickest majority's round trip and a write, or zero if that has never been measured.
func (s *clock) RoundTrip() time.Duration { return s.slack.trip + s.slack.write }

// Slack returns what timeouts are lengthened by, while the round trips of every majority are long.
func (s *clock) Slack() time.Duration { return s.slack.agreed }

// SlackOf returns the slack for one replica's return, given its heartbeat. It goes by that replica's own quickest
// majority, since one that is far from four near sites must still fetch, and become a voter. No failover waits for this.
func (s *clock) SlackOf(h *peers.Heartbeat) time.Duration {
	return max(s.slack.agreed, slackFor(h.MajorityTrip))
}

// slackFor leaves room for a round trip that is worse than any so far.
func slackFor(trip time.Duration) time.Duration {
	return 2 * min(max(trip, suitedTrip)-suitedTrip, maxSlack/2)
}

func (s *clock) answers(p *peers.Peer) bool { return s.view.Answers(p, s.slack.agreed) }

func (s *clock) follows(p *peers.Peer) bool {
	return s.view.Follows(p, &s.view.Own.Log, s.slack.agreed)
}

// own returns our own round trip, or zero if we do not know it yet.
func (s *slack) own(now time.Duration) time.Duration {
	return max(s.peak-(now-s.peakAt)/(2*demotionTime/maxSlack), min(s.peak, 1))
}

// sample goes by our quickest majority, so that two slow sites delay no failover. It
// leaves out round trips that span a lone stall of our own, and those so long that they were outages.
func (s *slack) sample(v *Input, stalledAt time.Duration) {
	measured := func(p *peers.Peer) bool {
		return p.RoundTrip > 0 && p.RoundTrip < maxSlack && p.HeardAt > stalledAt+peers.HeartbeatInterval && v.Heard(p, peers.TouchTimeout)
	}
	trips := make([]time.Duration, 0, protocol.Sites)
	for p := range v.Others {
		if measured(p) {
			trips = append(trips, p.RoundTrip)
		}
	}
	if len(trips) >= protocol.Majority-1 {
		slices.Sort(trips)
		trip := trips[protocol.Majority-2]
		// A near site that cannot vote makes no majority quick. If no majority can vote just now, we go by all that we hear.
		votersWithin := func(limit time.Duration) bool {
			return v.Quorum(v.canVote(v.Own), func(p *peers.Peer) bool { return measured(p) && v.canVote(&p.Heartbeat) && p.RoundTrip <= limit })
		}
		if i := slices.IndexFunc(trips, votersWithin); i >= 0 && trips[i] > suitedTrip {
			trip = max(trip, trips[i])
		}
		if trip > suitedTrip {
			s.spell.add(v.Now)
		}
		over := s.own(v.Now) > suitedTrip && s.spell.isOver(v.Now, s.peak)
		if trip = min(trip, suitedTrip+maxSlack/2); trip > s.own(v.Now) || over {
			s.peak, s.peakAt = trip, v.Now
		}
	}
	s.trip, s.write = s.own(v.Now), v.MajorityWriteTime(&v.Own.Log)
	for p := range v.Others {
		if p.MajorityTrip > 0 && p.Voter && v.canVote(&p.Heartbeat) && v.Heard(p, peers.TouchTimeout) {
			s.trip = min(s.trip, p.MajorityTrip)
		}
	}
	s.agreed = slackFor(s.trip)
	s.disks = min(max(peers.WritesAllowed*(s.write-allowance), 0), maxSlack)
}
