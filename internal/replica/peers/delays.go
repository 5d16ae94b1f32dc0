package peers

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Slowdown returns the least by which any of our round trips to the followers is longer than it has lately been.
func (v *View) Slowdown() time.Duration {
	least, _ := v.leastOfFollowers(func(p *Peer) time.Duration { return p.RoundTrip - p.leastTrip.Get() })
	return least
}

// SharedDelay returns the second least of the followers' slowdowns. While two followers are sound, two faulty sites cannot raise it.
func (v *View) SharedDelay() time.Duration {
	_, second := v.leastOfFollowers(func(p *Peer) time.Duration { return p.Slowdown })
	return second
}

// DiskDelay returns the second least of the times that the followers take to save or apply an entry. Any leader would wait that long.
func (v *View) DiskDelay() time.Duration {
	_, second := v.leastOfFollowers(func(p *Peer) time.Duration { return p.Delay })
	return second
}

// MajorityWriteTime returns how long the quickest three replicas take over a write. Two faulty sites cannot raise it.
func (v *View) MajorityWriteTime() time.Duration {
	times := append(make([]time.Duration, 0, protocol.Sites), v.Own.WriteTime)
	for p := range v.Others {
		if v.Heard(p, TouchTimeout) {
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
func (v *View) leastOfFollowers(timeOf func(*Peer) time.Duration) (least, second time.Duration) {
	least, second = Never, Never
	for p := range v.Others {
		if !p.Leads && p.RoundTrip > 0 && v.Heard(p, TouchTimeout) {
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
