package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol"
)

// A Network says how frames travel. Its fields may be changed at any time.
type Network struct {
	// Latency is the one-way delay of a link.
	Latency    func(from, to protocol.Node) time.Duration
	Conditions Conditions
	// Filter, if set, sees each frame as it is sent, and loses it by returning
	// false. A story may keep the frame for [World.Deliver].
	Filter func(from, to protocol.Node, frame []byte) bool
	// Directory, if set, replaces the rule that a name stands for the host that was last added under it.
	Directory Directory
	// Refused, if set, hears of each frame that its receiver refused.
	Refused func(from, to protocol.Node, frame []byte, err error)

	routes      []*Route
	impairments []*impairment
	bottlenecks []*Bottleneck
	filtered    action // the arrival of the frame that Filter is looking at
}

// A Directory says what names mean to each host, which matters when several hosts have had one name.
// Links, and the names that [Network.Filter] gets, always go by the hosts' own names.
type Directory interface {
	// Find returns the host to which one host sends frames for a name, or nil.
	Find(from *Host, name protocol.Node) *Host
	// Identify returns the name by which one host knows another, if it takes frames from it.
	Identify(at, sender *Host) (name protocol.Node, known bool)
}

// Conditions say what chance does to frames. In the zero value every link
// delivers all its frames, once and in order.
type Conditions struct {
	Loss, Duplication float64       // the share of frames lost, and sent twice
	Jitter            time.Duration // each frame is delayed by up to this much
	Straggling        float64       // the share of frames delayed by up to StraggleBy as well
	StraggleBy        time.Duration
	// InOrder keeps frames of the lane [protocol.Ordered] from overtaking one another, as
	// one TCP connection does. A frame that is delayed then holds up those behind it.
	InOrder bool
}

// Deliver makes a frame arrive as the next event, past every cut and filter.
func (w *World) Deliver(from, to protocol.Node, frame []byte) {
	w.queue.push(w.now, action{from: w.byName[from], to: w.byName[to], frame: frame})
}

// Filtered returns the two ends of the frame that [Network.Filter] is looking at, and a function that is
// like [World.Deliver] for it. That keeps to the same two hosts, whatever becomes of their names.
func (w *World) Filtered() (from, to *Host, deliver func()) {
	arrival := w.filtered
	return arrival.from, arrival.to, func() { w.queue.push(w.now, arrival) }
}

// send puts a frame on the network once wait has passed.
func (w *World) send(from *Host, name protocol.Node, frame []byte, wait time.Duration) {
	if len(frame) > protocol.MaxFrameBytes {
		panic(fmt.Sprintf("%s sent a frame of %d bytes, which no link carries", from.Node, len(frame)))
	}
	to := w.byName[name]
	if w.Directory != nil {
		to = w.Directory.Find(from.passesFor(), name)
	}
	if to = w.route(from, to); to == nil {
		return
	}
	name, w.filtered = to.Node, action{from: from, to: to, frame: frame}
	w.Mix(xxhash.Sum64(frame) + uint64(from.number<<16|to.number))
	if w.Filter != nil && !w.Filter(from.Node, name, frame) {
		return
	}
	t := transit{sender: from.life, to: to, frame: frame}
	for _, i := range w.impairments {
		if i.links(from.Node, name) {
			if len(frame) > i.maxBytes {
				return
			}
			t.delay += i.delay
		}
	}
	for _, b := range w.bottlenecks {
		if b.links(from.Node, name) {
			t.ahead = append(t.ahead, b)
		}
	}
	w.forward(t, wait)
}

// Pings reports whether a frame of some size gets past the cuts to a node and back. It stands in for a ping of the transport's.
func (h *Host) Pings(to protocol.Node, bytes int) bool {
	return !slices.ContainsFunc(h.world.impairments, func(i *impairment) bool { return (i.links(h.Node, to) || i.links(to, h.Node)) && bytes > i.maxBytes })
}

// A transit is a frame that has yet to leave its sender's site.
type transit struct {
	sender *life
	to     *Host
	frame  []byte
	delay  time.Duration // that impairments add
	ahead  []*Bottleneck // that it has yet to pass
	queued time.Duration // when it came to the first of those
}

// forward takes a frame, once wait has passed, to its next bottleneck or else to its receiver.
func (w *World) forward(t transit, wait time.Duration) {
	if len(t.ahead) > 0 {
		w.enqueueAfter(t, wait)
	} else if !w.Chance(w.Conditions.Loss) {
		w.carry(t, wait)
		if w.Chance(w.Conditions.Duplication) {
			w.carry(t, wait)
		}
	}
}

func (w *World) enqueueAfter(t transit, wait time.Duration) {
	if wait == 0 {
		t.ahead[0].enqueue(t)
	} else {
		w.After(wait, func() { t.ahead[0].enqueue(t) })
	}
}

func (w *World) carry(t transit, wait time.Duration) {
	from := t.sender.host
	delay := wait + t.delay + w.Latency(from.Node, t.to.Node) + w.Between(0, w.Conditions.Jitter)
	if w.Chance(w.Conditions.Straggling) {
		delay += w.Between(0, w.Conditions.StraggleBy)
	}
	if w.Conditions.InOrder && protocol.KindOf(t.frame).Lane() == protocol.Ordered {
		delay = max(delay, from.lastOrdered[t.to]-w.now)
		from.lastOrdered[t.to] = w.now + delay
	}
	w.queue.push(w.now+delay, action{from: from, to: t.to, frame: t.frame})
}

// arrive hands a frame to whichever life its host is now living.
func (w *World) arrive(a action) {
	if a.to.life != nil {
		a.to.life.perform(a)
	}
}
