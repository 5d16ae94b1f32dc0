package peers

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// FollowerTrip returns our round trip to the second quickest follower, or zero if we hear no two.
func (t *Table) FollowerTrip() time.Duration {
	_, second := t.leastOfFollowers(func(p *Peer) time.Duration { return p.RoundTrip })
	return second
}

// QuickestTrip is [Table.FollowerTrip] for the quickest follower alone. No slow follower lengthens it, and a queue on our own link does.
func (t *Table) QuickestTrip() time.Duration {
	least, _ := t.leastOfFollowers(func(p *Peer) time.Duration { return p.RoundTrip })
	return least
}

// IdleTrip returns how long a leader's log would take over an entry if it had no other, or zero if that is not known.
// Its own round trips include the queue on its link, so they count only as far as the followers have as long ones among themselves.
func (t *Table) IdleTrip(own *Heartbeat) time.Duration {
	_, theirs := t.leastOfFollowers(func(p *Peer) time.Duration { return p.Trip })
	if own.Trip == 0 {
		return 0
	}
	return min(own.Trip, cmp.Or(theirs, own.Trip)) + 2*t.MajorityWriteTime(&own.Log)
}

// DiskDelay returns the second least of the times that the followers take to save or apply an entry. Any leader would wait that long.
func (t *Table) DiskDelay() time.Duration {
	_, second := t.leastOfFollowers(func(p *Peer) time.Duration { return p.Delay })
	return second
}

// MajorityWriteTime returns how long the quickest three replicas take over a write. Two faulty sites cannot raise it.
func (t *Table) MajorityWriteTime(own *Log) time.Duration {
	times := append(make([]time.Duration, 0, protocol.Sites), own.WriteTime)
	for p := range t.Others {
		if t.Heard(p, TouchTimeout) {
			times = append(times, p.WriteTime)
		}
	}
	if len(times) < protocol.Majority {
		return 0
	}
	slices.Sort(times)
	return times[protocol.Majority-1]
}

// leastOfFollowers returns the least two of a time that each follower whom we hear has. One that is lacking is zero.
func (t *Table) leastOfFollowers(timeOf func(*Peer) time.Duration) (least, second time.Duration) {
	least, second = Never, Never
	for p := range t.Others {
		if !p.Leads && p.RoundTrip > 0 && t.Heard(p, TouchTimeout) {
			least, second = min(least, timeOf(p)), min(second, max(least, timeOf(p)))
		}
	}
	if second == Never {
		second = 0
	}
	if least == Never {
		least = 0
	}
	return least, second
}
