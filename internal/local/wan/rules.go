package wan

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A rule changes what happens to the bytes on some paths. Only one of its effects is set.
type rule struct {
	applies func(from, to protocol.Node) bool

	cut         bool
	packetBytes int     // larger packets are lost
	loss        float64 // the share of packets that are lost
	delay       time.Duration
	link        *link
}

// A ruleSet is the rules in force. It never changes, so every read and write can
// consult it without a lock.
type ruleSet struct {
	rules    []*rule
	replaced chan struct{} // closed when the next set takes its place
}

// Cut silently stops what one party sends to another, but not the replies, until
// heal is called. Even a process's death is not heard across a cut.
func (s *Shaper) Cut(from, to Party) (heal func()) {
	return s.CutWhere(between(from, to))
}

// CutWhere is [Shaper.Cut] for the paths that pass a test.
func (s *Shaper) CutWhere(cut func(from, to protocol.Node) bool) (heal func()) {
	return s.add(&rule{applies: cut, cut: true})
}

// Isolate cuts a party off from all others, both ways, until heal is called.
func (s *Shaper) Isolate(p Party) (heal func()) {
	return s.CutWhere(func(a, b protocol.Node) bool { return p(a) != p(b) })
}

// LoseLargePackets loses every packet of more than packetBytes that one party sends
// to another. TCP delivers bytes in order, so a connection that has sent one such
// packet delivers nothing more until heal is called.
func (s *Shaper) LoseLargePackets(from, to Party, packetBytes int) (heal func()) {
	return s.add(&rule{applies: between(from, to), packetBytes: packetBytes})
}

// Lose loses a share of the packets that one party sends to another, at random, until heal is called. A relay carries no packets, and loses nothing.
func (s *Shaper) Lose(from, to Party, share float64) (heal func()) {
	return s.add(&rule{applies: between(from, to), loss: share})
}

// Delay makes all that one party sends to another take longer, until heal is called.
func (s *Shaper) Delay(from, to Party, delay time.Duration) (heal func()) {
	return s.add(&rule{applies: between(from, to), delay: delay})
}

// Cap puts all that one party sends to another through one link of limited
// capacity, until heal is called.
func (s *Shaper) Cap(from, to Party, bytesPerSecond float64) (heal func()) {
	return s.add(&rule{applies: between(from, to), link: &link{bytesPerSecond: bytesPerSecond}})
}

func between(from, to Party) func(a, b protocol.Node) bool {
	return func(a, b protocol.Node) bool { return from(a) && to(b) }
}

func (s *Shaper) add(r *rule) (remove func()) {
	s.change(func(rules []*rule) []*rule { return append(rules, r) })
	return func() {
		s.change(func(rules []*rule) []*rule {
			return slices.DeleteFunc(rules, func(other *rule) bool { return other == r })
		})
	}
}

func (s *Shaper) change(edit func([]*rule) []*rule) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rules := edit(slices.Clone(s.rules.Load().rules))
	close(s.rules.Swap(&ruleSet{rules, make(chan struct{})}).replaced)
}

// A path is the way from one end of a connection to the other.
type path struct{ from, to protocol.Node }

// blocks reports whether a write of so many bytes would be lost on a path.
func (set *ruleSet) blocks(p path, bytes int) bool {
	return slices.ContainsFunc(set.rules, func(r *rule) bool {
		return (r.cut || r.packetBytes > 0 && bytes > r.packetBytes) && r.applies(p.from, p.to)
	})
}

// loses draws whether a packet is lost by chance on a path.
func (set *ruleSet) loses(p path) bool {
	return slices.ContainsFunc(set.rules, func(r *rule) bool {
		return r.loss > 0 && rand.Float64() < r.loss && r.applies(p.from, p.to)
	})
}

// overflows reports whether a link on a path has no room for another packet.
func (set *ruleSet) overflows(p path, now time.Time) bool {
	return slices.ContainsFunc(set.rules, func(r *rule) bool {
		return r.link != nil && r.applies(p.from, p.to) && r.link.queued(now) > routerQueue
	})
}

// send queues bytes on the path's links. It returns when they will have left the
// last of them, the delay that rules add after that, and the most bytes to send next.
func (set *ruleSet) send(p path, now time.Time, bytes int) (leaves time.Time, delay time.Duration, turnBytes int) {
	leaves, turnBytes = now, slabBytes
	for _, r := range set.rules {
		if !r.applies(p.from, p.to) {
			continue
		}
		delay += r.delay
		if r.link != nil {
			leaves, turnBytes = later(leaves, r.link.enqueue(now, bytes)), min(turnBytes, r.link.turnBytes())
		}
	}
	return leaves, delay, turnBytes
}

// awaitPath waits until a write of so many bytes can pass. It reports false if
// that took so long that the connection is lost, or if ctx has ended.
func (s *Shaper) awaitPath(ctx context.Context, p path, bytes int) bool {
	set := s.rules.Load()
	if !set.blocks(p, bytes) {
		return ctx.Err() == nil
	}
	start := time.Now()
	ctx, cancel := context.WithTimeout(ctx, forgetAfter)
	defer cancel()
	for ; set.blocks(p, bytes) && ctx.Err() == nil; set = s.rules.Load() {
		select {
		case <-set.replaced:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil && time.Since(start) <= giveUpAfter
}
