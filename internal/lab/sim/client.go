package sim

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	clientTick = 5 * time.Millisecond
	// silentAfter is how long a validator may send no heartbeat before its payments go elsewhere.
	silentAfter = 300 * time.Millisecond
	// leastRetryRate is how many retries a client sends in a second although no answer has earned one.
	leastRetryRate = 10
	// An answer to a retry earns more than one further retry while it comes within quickAnswer.
	quickAnswer = 350 * time.Millisecond
)

// A client stands in for a provider's. It sends new payments to its home site at once. It sends
// those that were refused to any site, oldest first, and only as final answers show that there is room.
type client struct {
	world      *world.World
	oneWay     [protocol.Sites]time.Duration // to each site
	home       protocol.Site
	gateways   []*gateway
	uplinkRate float64 // payments that its link carries in a second, or zero if there is no limit

	ready    []*sending   // to be sent as soon as the link has room
	refused  []*sending   // oldest first
	inFlight [][]*sending // by gateway, oldest first; some have since moved on
	earned   float64      // retries
	freeAt   time.Duration
	copies   int // sent so far
}

// A sending is a payment in the client's care.
type sending struct {
	swap     *protocol.Swap
	heard    func(*gateway, protocol.Answer)
	born     time.Duration
	relied   *gateway // that has the copy on which the client relies
	copies   int
	refusals int
	settled  bool
}

func newClient(w *world.World, home protocol.Site, oneWay [protocol.Sites]time.Duration, gateways []*gateway) *client {
	c := &client{world: w, oneWay: oneWay, home: home, gateways: gateways, inFlight: make([][]*sending, len(gateways))}
	w.After(w.Between(0, clientTick), c.tick)
	return c
}

func (c *client) send(swap *protocol.Swap, heard func(*gateway, protocol.Answer)) {
	c.ready = append(c.ready, &sending{swap: swap, heard: heard, born: c.world.Now()})
}

func (c *client) tick() {
	now := c.world.Now()
	c.world.After(clientTick, c.tick)
	var live, homes []int
	for i, g := range c.gateways {
		silent := now-g.heardAt > silentAfter
		c.inFlight[i] = slices.DeleteFunc(c.inFlight[i], func(s *sending) bool {
			if silent && s.relied == g {
				s.relied, c.ready = nil, append(c.ready, s)
			}
			return s.relied != g
		})
		if !silent {
			live = append(live, i)
		}
		if !silent && g.host.Node.Site == c.home {
			homes = append(homes, i)
		}
	}
	c.earned = min(c.earned+leastRetryRate*clientTick.Seconds(), float64(len(c.refused)+1))
	for len(live) > 0 && c.freeAt < now+clientTick {
		var s *sending
		switch {
		case len(c.ready) > 0:
			s, c.ready = c.ready[0], c.ready[1:]
		case len(c.refused) > 0 && c.earned >= 1:
			s, c.refused, c.earned = c.refused[0], c.refused[1:], c.earned-1
		default:
			return
		}
		if s.copies == 0 && len(homes) > 0 {
			c.transmit(s, pick(c.world.Rand, homes...))
		} else if !s.settled {
			c.transmit(s, pick(c.world.Rand, live...))
		}
	}
}

func (c *client) transmit(s *sending, to int) {
	w, g, sentAt := c.world, c.gateways[to], c.world.Now()
	c.freeAt = max(c.freeAt, sentAt)
	if c.uplinkRate > 0 {
		c.freeAt += time.Duration(float64(time.Second) / c.uplinkRate)
	}
	s.relied, s.copies, c.copies, c.inFlight[to] = g, s.copies+1, c.copies+1, append(c.inFlight[to], s)
	number, oneWay := s.copies, c.oneWay[g.host.Node.Site]
	w.After(c.freeAt-sentAt+oneWay, func() {
		g.push(s.swap, func(a protocol.Answer) {
			w.After(oneWay, func() {
				s.heard(g, a)
				c.answered(s, a, s.relied == g && s.copies == number, w.Now()-sentAt)
			})
		})
	})
}

func (c *client) answered(s *sending, a protocol.Answer, relied bool, wait time.Duration) {
	switch {
	case s.settled:
	case a.Final():
		s.settled, s.relied, c.earned = true, nil, c.earned+0.25
		if s.refusals > 0 && wait < quickAnswer {
			c.earned += 1.25
		}
	case relied && a == protocol.Unavailable && s.refusals == 0: // the trouble may be that validator's alone
		s.relied, s.refusals, c.ready = nil, 1, append(c.ready, s)
	case relied:
		s.relied, s.refusals = nil, s.refusals+1
		at, _ := slices.BinarySearchFunc(c.refused, s.born, func(other *sending, born time.Duration) int { return cmp.Compare(other.born, born) })
		c.refused = slices.Insert(c.refused, at, s)
	}
}
