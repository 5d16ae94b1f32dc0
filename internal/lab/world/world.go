// Package world runs [env.Process] values on a simulated clock, network and disk.
//
// Everything that happens is an event in one queue, and every choice is drawn
// from one seed, so the same seed and the same calls give the same run, down to
// [World.TraceHash]. A World and all that it holds belong to one goroutine.
package world

import (
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Epoch is the true time of day at which every world begins.
var Epoch = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// A World is a set of hosts, and the time and network that they share.
type World struct {
	Network
	// Rand is the source of every choice. Callers may draw from it too.
	Rand *rand.Rand

	now    time.Duration
	queue  queue
	hosts  []*Host
	byName map[protocol.Node]*Host
	idle   []*worker
	trace  uint64
}

// New returns an empty world whose network is quick and loses nothing.
func New(seed uint64) *World {
	return &World{
		Network: Network{Latency: func(from, to protocol.Node) time.Duration { return time.Millisecond }},
		Rand:    rand.New(rand.NewPCG(seed, 0)),
		byName:  map[protocol.Node]*Host{},
	}
}

// Close kills every process and frees the goroutines behind [env.Env.Go].
func (w *World) Close() {
	for _, h := range w.hosts {
		h.Kill()
	}
	for _, k := range w.idle {
		k.stop()
	}
	w.idle = nil
}

// Now is the true time since [Epoch].
func (w *World) Now() time.Duration { return w.now }

// After runs f when d has passed, whatever has become of the hosts by then.
func (w *World) After(d time.Duration, f func()) { w.queue.push(w.now+d, action{run: f}) }

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil runs events until done holds, which it tests after each, or until
// limit has passed. It reports whether done held.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		at, next, ok := w.queue.popBy(end)
		if !ok {
			w.now = end
			return done()
		}
		w.now = at
		w.perform(next)
	}
	return true
}

// An action is what an event does: one of three things.
type action struct {
	run   func()
	life  *life // if set, run is part of this life and dies with it
	aside bool  // it runs beside the life's process, however busy that is
	done  bool  // it ends some background work

	from, to *Host // if set, the frame arrives
	frame    []byte
	at       time.Duration // when it began to wait for a busy process
}

func (w *World) perform(a action) {
	switch {
	case a.to != nil:
		w.arrive(a)
	case a.life != nil:
		a.life.perform(a)
	default:
		a.run()
	}
}

// Between draws a duration from [least, most].
func (w *World) Between(least, most time.Duration) time.Duration {
	if most <= least {
		return least
	}
	return least + time.Duration(w.Rand.Int64N(int64(most-least)+1))
}

// Chance reports true with probability p.
func (w *World) Chance(p float64) bool { return p > 0 && w.Rand.Float64() < p }

// TraceHash sums up every frame sent so far, with its time and its addresses,
// and all that was given to [World.Mix].
func (w *World) TraceHash() uint64 { return w.trace }

// Mix adds a value and the present time to the trace hash.
func (w *World) Mix(v uint64) {
	const odd = 0x9e3779b97f4a7c15
	h := (w.trace ^ v) * odd
	h = (h ^ h>>32 ^ uint64(w.now)) * odd
	w.trace = h ^ h>>29
}
