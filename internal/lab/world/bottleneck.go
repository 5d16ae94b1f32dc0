package world

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// bufferTime is how much a bottleneck's buffer holds. While the bottleneck is full,
	// every frame waits about this long, whatever its lane.
	bufferTime = 50 * time.Millisecond
	// turnTime is how much of that buffer one flow may fill before the next has its turn.
	turnTime = 2 * time.Millisecond
	// maxFlowBytes bounds what waits in one flow, as the transport does. Later frames are lost.
	maxFlowBytes = 2 * protocol.MaxFrameBytes
)

// staleAfter is how long the transport lets a frame of each lane wait.
var staleAfter = [protocol.Lanes]time.Duration{
	protocol.Urgent: time.Second, protocol.Ordered: 3 * time.Second, protocol.Loose: time.Second, protocol.Bulk: 20 * time.Second,
}

// A Bottleneck is a wire of limited bandwidth that some links share, such as all those
// out of one machine or one site.
//
// It behaves as TCP connections behind one router do. Each lane of each link is a flow,
// whose frames wait in order at their sender. The flows take turns to fill the router's
// buffer, which drains first come, first served. So bulk traffic delays live traffic by
// up to [bufferTime], and takes an equal share of the bandwidth for each of its flows.
type Bottleneck struct {
	// BytesPerSecond may be changed at any time.
	BytesPerSecond int
	// DropsStale loses the frames that have waited too long, as the transport does.
	DropsStale bool
	// Carried counts the bytes that have passed.
	Carried int

	world   *World
	links   Links
	flows   []*flow       // those with frames waiting, the next to have a turn first
	drained time.Duration // when the buffer will be empty
	waking  bool          // a call of fill is queued
}

type flow struct {
	lane    protocol.Lane
	waiting []transit
	bytes   int // of those, not yet in the buffer
	begun   int // bytes of the first that are
}

// Limit makes the links share a bottleneck. A frame that has several to pass takes them
// in the order in which they were made.
func (w *World) Limit(links Links, bytesPerSecond int) *Bottleneck {
	b := &Bottleneck{BytesPerSecond: bytesPerSecond, world: w, links: links}
	w.bottlenecks = append(w.bottlenecks, b)
	return b
}

// Remove ends the limit. The frames that were waiting go on at once.
func (b *Bottleneck) Remove() {
	w := b.world
	w.bottlenecks = slices.DeleteFunc(w.bottlenecks, func(other *Bottleneck) bool { return other == b })
	b.BytesPerSecond = 1 << 40
	b.fill()
}

func (b *Bottleneck) enqueue(t transit) {
	lane := protocol.KindOf(t.frame).Lane()
	t.queued = b.world.now
	i := slices.IndexFunc(b.flows, func(f *flow) bool {
		return f.lane == lane && f.waiting[0].sender == t.sender && f.waiting[0].to == t.to
	})
	if i < 0 {
		i, b.flows = len(b.flows), append(b.flows, &flow{lane: lane})
	}
	if f := b.flows[i]; f.bytes+len(t.frame) <= maxFlowBytes {
		f.waiting, f.bytes = append(f.waiting, t), f.bytes+len(t.frame)
	}
	b.fill()
}

// fill moves waiting bytes into the buffer while that has room.
func (b *Bottleneck) fill() {
	w := b.world
	b.drained = max(b.drained, w.now)
	for len(b.flows) > 0 && b.drained-w.now < bufferTime {
		f := b.flows[0]
		b.flows = slices.Delete(b.flows, 0, 1)
		if f.waiting[0].sender.dead() {
			continue
		}
		if b.serve(f); len(f.waiting) > 0 {
			b.flows = append(b.flows, f)
		}
	}
	if len(b.flows) > 0 && !b.waking {
		b.waking = true
		w.After(b.drained-w.now-bufferTime+turnTime, func() {
			b.waking = false
			b.fill()
		})
	}
}

// serve gives a flow one turn.
func (b *Bottleneck) serve(f *flow) {
	allowed := max(1, b.BytesPerSecond/int(time.Second/turnTime))
	for allowed > 0 && len(f.waiting) > 0 {
		t := f.waiting[0]
		if b.DropsStale && f.begun == 0 && b.world.now-t.queued > staleAfter[f.lane] {
			f.waiting, f.bytes = f.waiting[1:], f.bytes-len(t.frame)
			continue
		}
		bytes := min(allowed, len(t.frame)-f.begun)
		allowed, f.bytes, f.begun, b.Carried = allowed-bytes, f.bytes-bytes, f.begun+bytes, b.Carried+bytes
		b.drained += max(1, time.Duration(bytes)*time.Second/time.Duration(b.BytesPerSecond))
		if f.begun == len(t.frame) {
			f.waiting, f.begun, t.ahead = f.waiting[1:], 0, t.ahead[1:]
			b.world.forward(t, b.drained-b.world.now)
		}
	}
}
