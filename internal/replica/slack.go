package replica

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The timeouts that choose and keep a leader suit round trips of up to calmRoundTrip.
// With longer ones every leader would be unseated before it had committed anything,
// so those timeouts are given slack. The poll's are not: safety rests on them.
const (
	// calmRoundTrip allows for the longest link and a stall of TCP.
	calmRoundTrip = 500 * time.Millisecond
	// maxSlack bounds what slowness adds to a timeout, and so to a real failover.
	maxSlack = 6 * time.Second
	// slackFactor leaves room for a round trip that is worse than any so far.
	slackFactor = 2
	// A long round trip is forgotten by a second in this many.
	forgetSeconds = 10
)

// A lateness is how far a link's round trips have lately gone beyond calmRoundTrip.
type lateness struct {
	worst time.Duration
	at    time.Duration
}

func (l lateness) left(now time.Duration) time.Duration {
	return max(l.worst-(now-l.at)/forgetSeconds, 0)
}

// timeRoundTrip measures the link when a pulse brings a new echo. The peer had not
// heard that when it sent its previous pulse, so it can have held it only since then.
// Leaving that time out keeps a cut link, or a peer that was paused, from seeming slow.
func (r *Replica) timeRoundTrip(p *peer, previous *pulse, now time.Duration) {
	if p.stamp.life != previous.stamp.life || p.echo == previous.echo || p.answeredAt == longAgo {
		return
	}
	late := now - p.answeredAt - (p.stamp.at - previous.stamp.at) - calmRoundTrip
	if late > p.lateness.left(now) && late < maxSlack { // any longer was an outage
		p.lateness = lateness{min(late, maxSlack/slackFactor), now}
	}
	r.adjustSlack(now)
}

// adjustSlack goes by the quickest majority, so that two slow sites delay no failover.
// While too few are heard to tell, the slack stays as it is.
func (r *Replica) adjustSlack(now time.Duration) {
	late := make([]time.Duration, 1, protocol.Sites) // we are never late for ourselves
	for p := range r.others {
		if p.heardWithin(now, touchTimeout) {
			late = append(late, p.lateness.left(now))
		}
	}
	if len(late) >= protocol.Majority {
		slices.Sort(late)
		r.slack = slackFactor * late[protocol.Majority-1]
	}
}

// stretched returns a timeout with the slack that the links now call for.
func (r *Replica) stretched(timeout time.Duration) time.Duration { return timeout + r.slack }

// inStretchedTouch is [peer.inTouch] with slack.
func (r *Replica) inStretchedTouch(p *peer, now time.Duration) bool {
	return now-p.answeredAt < r.stretched(touchTimeout)
}
