package world

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrel.example/kestrel/internal/protocol"
)

// A Network says how frames travel. Its fields may be changed at any time.
type Network struct {
	// Latency is the one-way delay of a link.
	Latency func(from, to protocol.Node) time.Duration
	Weather Weather
	// Filter, if set, sees each frame as it is sent, and loses it by returning
	// false. A story may keep the frame for [World.Deliver].
	Filter func(from, to protocol.Node, frame []byte) bool
	// Refused, if set, hears of each frame that its receiver refused.
	Refused func(from, to protocol.Node, frame []byte, err error)

	cuts []*func(from, to protocol.Node) bool
}

// Weather is what chance does to frames. In the zero Weather every link
// delivers all its frames, once and in order.
type Weather struct {
	Loss, Duplication float64       // the share of frames lost, and sent twice
	Jitter            time.Duration // each frame is delayed by up to this much
	Straggling        float64       // the share of frames delayed by up to StraggleBy as well
	StraggleBy        time.Duration
}

// Cut loses the frames sent over every link for which severs holds, until heal
// is called. Links are one-way.
func (n *Network) Cut(severs func(from, to protocol.Node) bool) (heal func()) {
	cut := &severs
	n.cuts = append(n.cuts, cut)
	return func() {
		for i, c := range n.cuts {
			if c == cut {
				n.cuts = append(n.cuts[:i], n.cuts[i+1:]...)
				return
			}
		}
	}
}

// Isolate cuts the nodes off from all others, both ways, until heal is called.
func (n *Network) Isolate(nodes ...protocol.Node) (heal func()) {
	inside := map[protocol.Node]bool{}
	for _, node := range nodes {
		inside[node] = true
	}
	return n.Cut(func(from, to protocol.Node) bool { return inside[from] != inside[to] })
}

func (n *Network) severed(from, to protocol.Node) bool {
	for _, severs := range n.cuts {
		if (*severs)(from, to) {
			return true
		}
	}
	return false
}

// Deliver makes a frame arrive as the next event, past every cut and filter.
func (w *World) Deliver(from, to protocol.Node, frame []byte) {
	w.queue.push(w.now, action{from: w.byName[from], to: w.byName[to], frame: frame})
}

func (w *World) send(from *Host, name protocol.Node, frame []byte) {
	if len(frame) > protocol.MaxFrameBytes {
		panic(fmt.Sprintf("%s sent a frame of %d bytes, which no link carries", from.Node, len(frame)))
	}
	to := w.byName[name]
	if to == nil {
		return
	}
	w.Mix(xxhash.Sum64(frame) + uint64(from.number<<16|to.number))
	if w.Filter != nil && !w.Filter(from.Node, name, frame) || w.severed(from.Node, name) || w.Chance(w.Weather.Loss) {
		return
	}
	w.carry(from, to, frame)
	if w.Chance(w.Weather.Duplication) {
		w.carry(from, to, frame)
	}
}

func (w *World) carry(from, to *Host, frame []byte) {
	delay := w.Latency(from.Node, to.Node) + w.Between(0, w.Weather.Jitter)
	if w.Chance(w.Weather.Straggling) {
		delay += w.Between(0, w.Weather.StraggleBy)
	}
	w.queue.push(w.now+delay, action{from: from, to: to, frame: frame})
}

// arrive hands a frame to whichever life its host is now living.
func (w *World) arrive(a action) {
	if a.to.life != nil {
		a.to.life.perform(a)
	}
}
