package peers

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// MedianTime returns what the middle one of the clocks that we hear shows by now, given our own. It is right
// while most of them are, so groups can use it to act together. It may be ahead, and so must decide no expiry.
func (t *Table) MedianTime(own time.Time) time.Time {
	clocks := append(make([]int64, 0, protocol.Sites), own.UnixNano())
	for p := range t.Others {
		if t.Heard(p, TouchTimeout) {
			clocks = append(clocks, p.Wall+int64(p.RoundTrip/2+t.Now-p.HeardAt))
		}
	}
	slices.Sort(clocks)
	return time.Unix(0, clocks[(len(clocks)-1)/2])
}
