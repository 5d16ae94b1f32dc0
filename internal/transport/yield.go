package transport

import "time"

const (
	// minYieldBytes may always be in flight, so that a transfer ends however busy its path.
	minYieldBytes = 128 << 10
	// baseMemory is about how long a short round trip is remembered. After that a
	// longer one is taken for a longer path, and not for a queue.
	baseMemory = 15 * time.Second
)

// A yielder bounds the bytes that a link has in flight, so that it takes only the
// capacity that other traffic leaves. TCP alone would fill the path's queue, and
// every frame on that path would wait in it.
//
// A round trip that is longer than the shortest of late shows a queue. Once in each
// round trip the bound is scaled to what would leave only a short one.
type yielder struct {
	window   float64 // bytes
	limited  bool    // the window has held something back since it was last scaled
	scaledAt time.Time
	shortest [2]time.Duration // in this period of baseMemory, and in the one before
	since    time.Time        // when this period began
}

// allow returns how many more bytes may be sent now.
func (y *yielder) allow(now time.Time, r reading) int {
	if y.since.IsZero() {
		y.shortest[0] = r.roundTrip
	}
	if now.Sub(y.since) > baseMemory {
		y.shortest, y.since = [2]time.Duration{r.roundTrip, y.shortest[0]}, now
		y.window *= 0.6 // empties the queue, or our own would come to pass for part of the path
		y.scaledAt = now.Add(2 * r.roundTrip)
	}
	y.shortest[0] = min(y.shortest[0], r.roundTrip)
	if now.Sub(y.scaledAt) >= r.roundTrip {
		base := min(y.shortest[0], y.shortest[1])
		target := base + base/8 + 3*time.Millisecond
		if scale := float64(target) / float64(max(r.roundTrip, 1)); scale < 1 || y.limited {
			y.window *= min(max(scale, 0.5), 1.25)
		}
		y.limited, y.scaledAt = false, now
	}
	y.window = max(y.window, minYieldBytes)
	allowed := int(y.window) - r.unackBytes
	y.limited = y.limited || allowed < minWriteBytes
	return allowed
}
