// Package checker is the process of a checker node (checker.go), and a validator's way to the checkers (client.go).
//
// A checker has the coin key and no public port. It takes payments from validators, verifies each as they
// do, and returns a stamp for the swap that it has derived itself; see package stamp. It stores nothing.
package checker

import (
	"cmp"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/stamp"
	"kestrel.example/kestrel/money"
)

const (
	// maxQueuedBytes bounds one validator's requests that wait. Further ones are dropped, and it turns to another checker.
	maxQueuedBytes = 4 << 20
	// longestWait is how long a request may wait behind others. Its validator then gives it up, whatever the checker answers meanwhile.
	longestWait = timing.Recover
	// backlogBytes is more than one core works off in a few milliseconds.
	backlogBytes = protocol.MaxCheckBytes
	// leastRequestBytes is what a request counts for at the least, in a queue and in a validator's share.
	leastRequestBytes = 4 << 10
)

// A Verifier returns, for each of some payments, whether it is valid, and the swaps of those that are. It returns no verdicts if it cannot judge them all yet.
// The hints are those of [protocol.Check].
type Verifier func(payments, hints [][]byte, groupSize int) (swaps []protocol.Swap, passed []bool)

// A Config says which checker this is.
type Config struct {
	Self protocol.Node
	Key  stamp.Key
	// CoinKeys are the later versions of the coin key that the verifiers have.
	CoinKeys protocol.CoinKeys
	// Verifiers has one for each request that may be worked on at once.
	Verifiers []Verifier
}

// A Checker is an [env.Process].
type Checker struct {
	env      *env.Sender
	self     protocol.Node
	key      stamp.Key
	coinKeys protocol.CoinKeys
	topology *protocol.Topology

	idle   []worker
	queues []*queue // that are not empty
	served int      // the bytes that the validator last served had had before
	counts health.Checker
}

type worker struct {
	verify Verifier
	sealer *stamp.Sealer
}

// A queue is one validator's requests.
type queue struct {
	validator protocol.Node
	requests  []queued
	bytes     int
	served    int // bytes, counted from where the others stood when it began to wait
}

type queued struct {
	*protocol.Check
	bytes int
	since time.Duration
}

// New returns a checker, which admits nobody until it has a topology.
func New(e env.Env, cfg Config) *Checker {
	c := &Checker{env: env.NewSender(e), self: cfg.Self, key: cfg.Key, coinKeys: cfg.CoinKeys, topology: new(protocol.Topology)}
	for _, verify := range cfg.Verifiers {
		c.idle = append(c.idle, worker{verify, cfg.Key.NewSealer()})
	}
	return c
}

// SetTopology takes a newer version of the cluster's map.
func (c *Checker) SetTopology(t *protocol.Topology) {
	c.topology = t
	c.env.SetLevel(t.Level)
}

// Report says what the checker has done so far.
func (c *Checker) Report() health.Checker { return c.counts }

// Receive implements [env.Process].
func (c *Checker) Receive(from protocol.Node, frame []byte) error {
	if err := c.topology.Admit(from, c.self, frame); err != nil {
		return err
	}
	message, err := protocol.Decode(frame)
	if err != nil {
		return err
	}
	switch m := message.(type) {
	case *protocol.KeyAsk:
		c.send(from, &protocol.Key{Nonce: m.Nonce, Secret: c.key})
	case *protocol.Check:
		c.enqueue(from, queued{m, queuedBytes(m, frame), c.env.Now()})
	}
	return nil
}

// queuedBytes returns what a request counts for.
func queuedBytes(m *protocol.Check, frame []byte) int {
	weight := len(frame)
	for _, payment := range m.Payments {
		weight += money.Weight(payment) - len(payment)
	}
	return max(weight, leastRequestBytes)
}

// enqueue also makes a request with no payments wait its turn, so that its answer shows how long one with payments would take.
func (c *Checker) enqueue(from protocol.Node, r queued) {
	at := slices.IndexFunc(c.queues, func(q *queue) bool { return q.validator == from })
	if at < 0 {
		at, c.queues = len(c.queues), append(c.queues, &queue{validator: from, served: c.served})
	}
	if q := c.queues[at]; q.bytes < maxQueuedBytes {
		q.requests, q.bytes = append(q.requests, r), q.bytes+r.bytes
	} else {
		c.counts.Dropped += uint64(len(r.Payments))
	}
}

// Step implements [env.Process].
func (c *Checker) Step() time.Duration {
	for len(c.idle) > 0 && len(c.queues) > 0 {
		switch from, r := c.next(); {
		case len(r.Payments) == 0:
			if c.coinKeys.Covers(c.topology.CoinKeys) { // or validators would try it, and perhaps run out of time for one that has them
				c.send(from, &protocol.Checked{ID: r.ID})
			}
		// A refusal is an alarm, and a format that this node's map has yet to allow is no cause for one.
		case c.env.Now()-r.since > longestWait || slices.ContainsFunc(r.Payments, c.topology.Level.LacksFormatOf):
			c.counts.Dropped += uint64(len(r.Payments))
		default:
			c.start(from, r.Check)
		}
	}
	return c.env.Now() + time.Hour
}

// next takes a request from the checker's own site if any waits, and of the validator that has been served least.
func (c *Checker) next() (protocol.Node, queued) {
	distance := func(q *queue) int { return min(int(q.validator.Site^c.self.Site), 1) }
	q := slices.MinFunc(c.queues, func(a, b *queue) int { return cmp.Or(distance(a)-distance(b), a.served-b.served) })
	r := q.requests[0]
	c.served, q.served = q.served, q.served+r.bytes
	q.requests[0], q.requests, q.bytes = queued{}, q.requests[1:], q.bytes-r.bytes
	c.queues = slices.DeleteFunc(c.queues, func(q *queue) bool { return len(q.requests) == 0 })
	return q.validator, r
}

func (c *Checker) start(from protocol.Node, m *protocol.Check) {
	last := len(c.idle) - 1
	w, reply, good := c.idle[last], &protocol.Checked{ID: m.ID, Seals: make([]protocol.Seal, len(m.Payments))}, 0
	c.idle = c.idle[:last]
	level := c.topology.Level
	run := c.env.GoBriefly // waking another core costs a fifth as much as the work, so that waits for a backlog
	if slices.ContainsFunc(c.queues, func(q *queue) bool { return q.bytes > backlogBytes }) {
		run = c.env.Go
	}
	run(func() {
		swaps, passed := w.verify(m.Payments, m.Hints, m.GroupSize)
		seals := w.sealer.SealAll(level, swaps)
		reply.Seals = reply.Seals[:len(passed)]
		for i := range reply.Seals {
			if passed[i] {
				reply.Seals[i], good = seals[good], good+1
			}
		}
	}, func() {
		if c.idle = append(c.idle, w); len(reply.Seals) == 0 {
			c.counts.Dropped += uint64(len(m.Payments))
			return
		}
		c.counts.Stamped, c.counts.Refused = c.counts.Stamped+uint64(good), c.counts.Refused+uint64(len(m.Payments)-good)
		c.send(from, reply)
	})
}

func (c *Checker) send(to protocol.Node, m protocol.Message) { c.env.Send(to, c.env.Encode(m)) }
