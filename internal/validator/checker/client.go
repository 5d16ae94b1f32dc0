package checker

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/money"
)

// A validator keeps to one checker. A request that has waited too long is copied to the next, the first answer
// counts, and the validator keeps to whichever gave it. So a checker that is dead, hung or only slow costs one short wait.
// The validator goes back to a better one once that has answered its pings promptly for a while.
//
// While a checker goes on answering, only one late request is copied at a time, and copies come from a budget of a sixteenth
// of the requests. All may be short of cores alike, and copies would add to that.
//
// Lateness alone repeats nothing. A checker takes a validator's requests in order, so one that has just answered an earlier request has
// not lost this one, which is not given up. And a validator keeps back what would not fit in the checker's queue.

const (
	// RequestBytes is how much a caller should gather for one request while more is to come. That is enough for
	// signatures to be at their cheapest, and little enough for the last request of a batch to take about 3 ms.
	RequestBytes = protocol.MaxCheckBytes * 3 / 4

	// patience is how long a checker may take beyond the round trip to it.
	patience = timing.Tick
	// trialEvery is how often a checker that is late, but at work, has one of its requests copied. It delays no copy by more than that.
	trialEvery = timing.Repeat
	// giveUpAfter is how long a request may wait since it was made or an earlier one was answered, beyond two round trips.
	giveUpAfter = timing.Failover
	// windowBytes bounds the requests that have been sent and not answered. It leaves room in a checker's queue for some that were given up.
	windowBytes = maxQueuedBytes * 3 / 4
	// A checker is pinged at busyPings while it is unknown, or better than the one in use, and otherwise at quietPings, which keeps its link open.
	busyPings, quietPings = timing.Repeat, timing.Recover / 2
	// calmTime is how long a better checker must have been prompt before it is used again.
	calmTime = timing.Settle
	// A checker whose answer has been wrong comes last for leastDoubt, which doubles each time that it recurs within alarmTime.
	leastDoubt, alarmTime = timing.Settle, time.Hour
	// triesPerSite is how many checkers of one site a request goes to before it tries another site, since they may share a host.
	triesPerSite = 2
	// Each request earns 1/copyPrice of a copy. Up to savedCopies are kept, which is more than a failure leaves unanswered.
	copyPrice, savedCopies = 16, 32
)

// A Client gets stamps for one validator.
type Client struct {
	env        *env.Sender
	self       protocol.Node
	required   bool
	candidates []*candidate // in the order of preference within each site
	current    *candidate
	lost       bool // no checker has answered yet, or since a request was given up
	requests   []*request
	nextID     uint64
	copyDebt   int           // [copyPrice] for each copy, less one for each request
	took       time.Duration // by the latest request, up to a bound
	timer      timer
	wake       time.Duration
}

type candidate struct {
	node      protocol.Node
	trip      time.Duration // the least that its pings have lately taken
	heard     bool
	late      bool          // with its latest request or ping
	calmSince time.Duration // when it last ceased to be late

	workingUntil time.Duration // its latest answer with stamps shows that it is at work until then
	nextTrial    time.Duration

	pings    [4]ping       // the latest first
	pinged   int           // since its last answer
	pingTook time.Duration // about the most that they have lately taken
	quickest time.Duration // and the least that they ever have

	avoided      int
	avoidedUntil time.Duration

	doubts                  int
	doubtedUntil, refusedAt time.Duration
}

func (k *candidate) silent() bool { return k.late && k.pinged > 1 }

type ping struct {
	id     uint64 // zero once it is answered
	sentAt time.Duration
}

// A call is one use of [Client.Stamp], which may take several requests.
type call struct {
	stamps []protocol.Stamp
	left   int
	failed bool
	reply  func([]protocol.Stamp)
}

type request struct {
	id                        uint64
	frame                     []byte
	call                      *call
	stamps                    []protocol.Stamp // its part of the call's
	bytes                     int              // that it counts for in a queue
	asked                     []*candidate     // none while it is kept back
	madeAt, sentAt            time.Duration
	askedAt, copyAt, giveUpAt time.Duration // of its latest copy, its next, and its end
}

// NewClient returns a client that knows no checker until it has a topology.
func NewClient(e env.Env, self protocol.Node) *Client {
	return &Client{env: env.NewSender(e), self: self, lost: true, wake: env.Never}
}

// SetTopology takes a newer version of the cluster's map. The validators of a site prefer different checkers.
func (c *Client) SetTopology(t *protocol.Topology) {
	old, first := c.candidates, max(slices.Index(t.Validators, c.self.Group), 0)
	c.candidates, c.required = nil, t.Stamped
	for i := range t.Checkers {
		for site := range protocol.Site(protocol.Sites) {
			k := &candidate{node: protocol.Node{Role: protocol.Checker, Group: t.Checkers[(first+i)%len(t.Checkers)], Site: site}}
			if at := slices.IndexFunc(old, func(o *candidate) bool { return o.node == k.node }); at >= 0 {
				k = old[at]
			}
			c.candidates = append(c.candidates, k)
		}
	}
	if len(c.candidates) > 0 && c.nextID == 0 {
		c.nextID = c.env.Random()>>1 + 1
	}
	if c.wake = 0; !slices.Contains(c.candidates, c.current) {
		c.current = c.best(nil)
	}
}

// Ready reports whether any checker has answered, or none is needed.
func (c *Client) Ready() bool {
	return !c.required || slices.ContainsFunc(c.candidates, func(k *candidate) bool { return k.heard })
}

// Report names the checker in use, if it answers, and those that have lately refused a good payment.
func (c *Client) Report() (current string, refusedBy []protocol.Node) {
	for _, k := range c.candidates {
		if k == c.current && k.heard && !k.late {
			current = k.node.String()
		}
		if k.refusedAt > 0 && c.env.Now()-k.refusedAt < alarmTime {
			refusedBy = append(refusedBy, k.node)
		}
	}
	return current, refusedBy
}

// Answering lists the checkers that have answered, and have not since missed a ping. It is never nil.
func (c *Client) Answering() []protocol.Node {
	nodes := []protocol.Node{}
	for _, k := range c.candidates {
		if k.heard && !k.silent() {
			nodes = append(nodes, k.node)
		}
	}
	return nodes
}

// Stamp gets a stamp for each of some payments, and replies once: within a few seconds, unless a checker is at work on earlier ones.
// A stamp is zero if no checker has answered,
// and has a zero seal if one has refused. But while the cluster needs no stamps, the reply is nil unless all have come.
// The hints are those of [protocol.Check].
func (c *Client) Stamp(payments, hints [][]byte, groupSize int, reply func([]protocol.Stamp)) {
	if len(c.candidates) == 0 || c.lost && !c.required || len(payments) == 0 {
		reply(nil)
		return
	}
	now, whole := c.env.Now(), &call{stamps: make([]protocol.Stamp, len(payments)), reply: reply}
	most := protocol.MaxCheckBytesAt(c.env.Level())
	for from, to := 0, 0; from < len(payments); from = to {
		for bytes := 0; to < len(payments) && bytes < most && to-from < protocol.MaxCheckPayments; to++ {
			bytes += money.Weight(payments[to])
		}
		c.nextID, whole.left = c.nextID+1, whole.left+1
		r := &request{id: c.nextID, call: whole, stamps: whole.stamps[from:to], madeAt: now, giveUpAt: now + giveUpAfter + 2*c.current.trip}
		m := &protocol.Check{ID: r.id, GroupSize: groupSize, Payments: payments[from:to], Hints: hints[min(from, len(hints)):min(to, len(hints))]}
		r.frame = c.env.Encode(m)
		r.bytes, c.wake = queuedBytes(m, r.frame), min(c.wake, r.giveUpAt)
		c.requests, c.copyDebt = append(c.requests, r), max(c.copyDebt-1, 0)
	}
	c.fillWindow(now)
}

// fillWindow sends the requests that have room, in order.
func (c *Client) fillWindow(now time.Duration) {
	sent := 0
	for _, r := range c.requests {
		if len(r.asked) == 0 && sent < windowBytes {
			r.sentAt = now
			c.ask(now, r, c.current)
		}
		sent += r.bytes
	}
}

func (c *Client) ask(now time.Duration, r *request, k *candidate) {
	r.copyAt = now + timing.Backoff(patience, timing.Repeat, len(r.asked)/triesPerSite) + k.trip
	r.asked, r.askedAt, c.wake = append(r.asked, k), now, min(c.wake, r.copyAt)
	c.env.Send(k.node, r.frame)
}

// Doubt turns away from the checker of a stamp that was a refusal of a good payment, or that a coordinator did not take.
func (c *Client) Doubt(s protocol.Stamp) {
	node, named := s.Checker()
	k, now := c.find(node), c.env.Now()
	if !named || k == nil {
		return
	}
	if s.Seal() == (protocol.Seal{}) {
		k.refusedAt = now + 1
	}
	if now < k.doubtedUntil {
		return
	}
	if now-k.doubtedUntil > alarmTime {
		k.doubts = 0
	}
	k.doubtedUntil, k.doubts = now+timing.Backoff(leastDoubt, alarmTime/16, k.doubts), k.doubts+1
	if c.wake = 0; k == c.current {
		c.current = c.best(nil)
	}
}

func (c *Client) find(node protocol.Node) *candidate {
	if at := slices.IndexFunc(c.candidates, func(k *candidate) bool { return k.node == node }); at >= 0 {
		return c.candidates[at]
	}
	return nil
}

// best returns the checker to try next, apart from some, or nil if there is none.
func (c *Client) best(except []*candidate) *candidate {
	return c.bestOf(func(k *candidate) bool { return !slices.Contains(except, k) }, except)
}

func (c *Client) bestOf(eligible func(*candidate) bool, asked []*candidate) (best *candidate) {
	now := c.env.Now()
	var tried [protocol.Sites]int
	for _, k := range asked {
		tried[k.node.Site]++
	}
	rank := func(k *candidate) int {
		late := k.silent() || k.late && k.node.Site != c.self.Site // one of our own may only have been held up for a moment
		switch {
		case now < k.doubtedUntil:
			return 3
		case late || tried[k.node.Site] >= triesPerSite:
			return 2
		case now < k.avoidedUntil:
			return 1
		}
		return 0
	}
	for _, k := range c.candidates {
		if eligible(k) && (best == nil || cmp.Or(rank(k)-rank(best), cmp.Compare(c.distance(k), c.distance(best))) < 0) {
			best = k
		}
	}
	return best
}

func (c *Client) distance(k *candidate) time.Duration {
	switch {
	case k.node.Site == c.self.Site:
		return 0
	case !k.heard:
		return timing.LongestRoundTrip
	}
	return 1 + k.trip
}

// better reports whether a checker is at our own site, and is to be preferred to the one in use.
func (c *Client) better(k *candidate) bool {
	return k.node.Site == c.self.Site && (c.current.node.Site != c.self.Site || slices.Index(c.candidates, k) < slices.Index(c.candidates, c.current))
}

// Receive takes a checker's answer.
func (c *Client) Receive(from protocol.Node, m *protocol.Checked) error {
	k, now := c.find(from), c.env.Now()
	if k == nil || m.ID == 0 {
		return nil
	}
	if len(m.Seals) > 0 {
		k.workingUntil = max(k.workingUntil, now+max(patience+k.trip, c.took))
		c.keepWaiting(now, k, m.ID)
	}
	for i, p := range k.pings {
		if p.id == m.ID {
			k.pings[i].id = 0
			c.ponged(now, k, now-p.sentAt)
		}
	}
	at := slices.IndexFunc(c.requests, func(r *request) bool { return r.id == m.ID && slices.Contains(r.asked, k) })
	if at < 0 {
		return nil
	}
	r := c.requests[at]
	if len(m.Seals) != len(r.stamps) {
		return errors.New("a checker's answer does not fit the question")
	}
	c.took = min(now-r.sentAt, giveUpAfter/2)
	k.workingUntil = max(k.workingUntil, now+c.took) // when cores are short, answers are slow and come in lumps
	for i, seal := range m.Seals {
		r.stamps[i] = protocol.NewStamp(from, seal)
	}
	if c.heard(now, k); now >= k.doubtedUntil && k != r.asked[0] && slices.Contains(r.asked, c.current) {
		c.current, c.wake = k, 0
	} else if k == c.current && k == r.asked[0] {
		c.timed(now, now-r.sentAt)
	}
	c.requests = slices.Delete(c.requests, at, at+1)
	c.fillWindow(now)
	c.end(r)
	return nil
}

// keepWaiting gives more time to the requests behind one that a checker has answered. That one may have been given up, or answered by another.
func (c *Client) keepWaiting(now time.Duration, k *candidate, answered uint64) {
	for _, r := range c.requests {
		if r.id > answered && (len(r.asked) == 0 || slices.Contains(r.asked, k)) {
			r.giveUpAt = max(r.giveUpAt, min(now+giveUpAfter+2*k.trip, r.madeAt+longestWait))
		}
	}
}

func (c *Client) heard(now time.Duration, k *candidate) {
	if k.late || !k.heard {
		k.calmSince = now
	}
	k.heard, k.late, k.pinged, c.lost = true, false, 0, false
}

func (c *Client) ponged(now time.Duration, k *candidate, took time.Duration) {
	if k.node.Site != c.self.Site { // within a site the round trip is nothing, and any wait is the checker's
		k.trip = min(took, cmp.Or(k.trip*5/4, took))
	}
	k.pingTook, k.quickest = max(took, (k.pingTook+took)/2), min(took, cmp.Or(k.quickest, took))
	if c.heard(now, k); took > k.trip+patience {
		k.calmSince = now
	}
	switch in := c.current; {
	case now < k.doubtedUntil:
	case in.silent(), now < in.doubtedUntil:
		c.current, c.wake = c.best(nil), 0
	case c.better(k) && now-k.calmSince >= calmTime && now >= k.avoidedUntil:
		c.current, c.wake = k, 0
	}
}

func (c *Client) end(r *request) {
	whole := r.call
	if whole.left--; whole.left > 0 {
		return
	}
	if whole.failed && !c.required {
		whole.stamps = nil
	}
	whole.reply(whole.stamps)
}

// Step does what is due, and returns when to step again.
func (c *Client) Step() time.Duration {
	now := c.env.Now()
	if now < c.wake {
		return c.wake
	}
	c.wake = env.Never
	for _, k := range c.candidates {
		c.wake = min(c.wake, c.ping(now, k))
	}
	var overdue []*request
	c.requests = slices.DeleteFunc(c.requests, func(r *request) bool {
		if now >= r.giveUpAt || len(c.candidates) == 0 {
			overdue = append(overdue, r)
			return true
		}
		if len(r.asked) == 0 {
			c.wake = min(c.wake, r.giveUpAt)
			return false
		}
		if now >= c.copyDue(r) {
			r.asked[len(r.asked)-1].late = true
			c.copyDebt = min(c.copyDebt+copyPrice, savedCopies*copyPrice)
			if next := c.best(r.asked); !slices.Contains(r.asked, c.current) {
				c.ask(now, r, c.current)
			} else {
				c.current.nextTrial = now + trialEvery
				c.ask(now, r, cmp.Or(next, c.current))
			}
		}
		c.wake = min(c.wake, c.copyDue(r), r.giveUpAt)
		return false
	})
	c.fillWindow(now)
	for _, r := range overdue {
		r.call.failed, c.lost = true, true
		c.end(r)
	}
	return c.wake
}

// copyDue returns when a request is next to be copied.
func (c *Client) copyDue(r *request) time.Duration {
	if c.copyDebt > (savedCopies-1)*copyPrice { // only silence is worth a copy
		due := max(r.copyAt, r.askedAt+c.took)
		for _, k := range r.asked {
			due = max(due, k.workingUntil)
		}
		return due + trialEvery
	}
	if k := c.current; slices.Contains(r.asked, k) {
		return max(r.copyAt, min(k.workingUntil, k.nextTrial, r.copyAt+trialEvery))
	}
	return r.copyAt
}

// ping sends a checker an empty request if one is due, and returns when the next is.
func (c *Client) ping(now time.Duration, k *candidate) (next time.Duration) {
	interval := quietPings
	if !k.heard || k.late || k.pinged > 0 || c.better(k) || c.slow(now) {
		interval = timing.Backoff(busyPings, timing.Failover, k.pinged/len(k.pings))
	}
	if last := k.pings[0].sentAt; last > 0 && now < last+interval {
		return last + interval
	}
	k.late = k.late || k.pinged > 0 && now-k.pings[0].sentAt > k.trip+patience
	c.nextID, k.pinged = c.nextID+1, k.pinged+1
	copy(k.pings[1:], k.pings[:])
	k.pings[0] = ping{c.nextID, max(now, 1)}
	c.env.Send(k.node, c.env.Encode(&protocol.Check{ID: c.nextID}))
	return now + min(interval, timing.Failover)
}
