package leadership

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
)

// The timeouts of this package suit round trips of up to a little over electionTimeout. With longer ones
// every leader would be unseated before it had committed anything, so slack is added to them.
// It fades steadily, and the most is gone in demotionTime.
//
// They also suit disks that write within the allowance. If a majority's are slower, every leader would be replaced before it
// had answered anybody. So whatever waits for a write gets slack for that. A silence does not, since heartbeats wait for no disk.
type slack struct {
	peak   time.Duration // the most that our own round trips have lately called for
	peakAt time.Duration
	trip   time.Duration // to our quickest majority, when that was last measured
	known  bool          // we have measured the round trips to a majority
	disks  time.Duration // what the disks of the quickest majority call for
	agreed time.Duration // the least that any voter calls for, since that one could lead promptly
}

// writesAllowed is for how many writes the slack of the disks leaves room. An entry that just misses a write waits for two,
// and each may take twice as long as is usual.
const writesAllowed = 4

// suitedTrip is the longest round trip that calls for no slack.
const suitedTrip = electionTimeout + suspectAfter

// canVote reports whether a replica could use a vote, if it has one, without the help of a leader or an operator.
func canVote(h *peers.Heartbeat) bool { return !h.Barred && !h.Hung() }

// RoundTrip returns the round trip to the quickest majority, or zero if that has never been measured. It includes a write, if those are slow.
func (s *State) RoundTrip() time.Duration { return s.slack.trip + s.slack.disks/writesAllowed }

// Slack returns what timeouts are lengthened by, while the round trips of every majority are long.
func (s *State) Slack() time.Duration { return s.slack.agreed }

func (s *State) answers(p *peers.Peer) bool { return s.view.Answers(p, s.slack.agreed) }

func (s *State) follows(p *peers.Peer) bool {
	return s.view.Follows(p, &s.view.Own.Log, s.slack.agreed)
}

// own returns the slack that our own round trips call for, or -1 if we do not know yet.
func (s *slack) own(now time.Duration) time.Duration {
	if !s.known {
		return -1
	}
	return max(s.peak-(now-s.peakAt)/(demotionTime/maxSlack), 0)
}

// sample goes by our quickest majority, so that two slow sites delay no failover. It
// leaves out round trips that span a stall of our own, and those so long that they were outages.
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
			return v.Quorum(canVote(v.Own), func(p *peers.Peer) bool { return measured(p) && canVote(&p.Heartbeat) && p.RoundTrip <= limit })
		}
		if i := slices.IndexFunc(trips, votersWithin); i >= 0 && trips[i] > suitedTrip {
			trip = max(trip, trips[i])
		}
		// Twice the excess leaves room for a round trip that is worse than any so far.
		if needed := min(2*(trip-suitedTrip), maxSlack); needed > s.own(v.Now) {
			s.peak, s.peakAt = needed, v.Now
		}
		s.known, s.trip = true, trip
	}
	s.agreed = max(s.own(v.Now), 0)
	for p := range v.Others {
		if p.Slack >= 0 && p.Voter && canVote(&p.Heartbeat) && v.Heard(p, peers.TouchTimeout) {
			s.agreed = min(s.agreed, p.Slack)
		}
	}
	s.disks = min(max(writesAllowed*(v.MajorityWriteTime(&v.Own.Log)-allowance), 0), maxSlack)
}
