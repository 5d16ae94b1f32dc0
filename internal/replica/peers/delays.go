package peers

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Slowdown returns the least by which any of our round trips to the followers is longer than it has lately been.
func (t *Table) Slowdown() time.Duration {
	least, _ := t.leastOfFollowers(func(p *Peer) time.Duration { return p.RoundTrip - p.leastTrip.Get() })
	return least
}

// SharedDelay returns the second least of the followers' slowdowns. While two followers are sound, two faulty sites cannot raise it.
func (t *Table) SharedDelay() time.Duration {
	_, second := t.leastOfFollowers(func(p *Peer) time.Duration { return p.Slowdown })
	return second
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
