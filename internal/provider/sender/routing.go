package sender

import (
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
)

// Validators are chosen by one measure, their lag. A probe is one payment that is sent to
// every validator at once, and a validator's lag is how long after the first final answer
// it gives its own. A validator that is silent lags by as long as its heartbeat is overdue.
//
// A wait for a new leader delays every copy of a probe alike, so it makes nobody lag, and
// no payment is verified twice because of it. Lags are compared with their median, so at
// least half of the validators are always in use, and providers cannot all crowd onto one.
const (
	// lateAfter is the wait that makes the sender probe. It is also how far beyond the median a lag may
	// go before the validator's late payments are sent elsewhere. It outlasts a packet that is lost and resent.
	lateAfter = timing.Repeat
	// tolerance is the lag that is never held against a validator. As its lag exceeds
	// both this and the median by as much again, its share of new payments falls to nothing.
	tolerance = timing.RoundTrip / 2
	// Probation is how long a validator that has failed is used only if the others are queueing. Trouble
	// that comes and goes then costs one delay, and not one each time. A stream that is silent for so long is replaced.
	Probation = 2 * timing.Settle
	// overdueAfter is how long a stream may leave a payment unanswered before it is replaced. No doubt may last longer.
	overdueAfter = 3 * timing.Recover
	// lagProbes is about how many probes a lag is averaged over.
	lagProbes = 4
	// maxProbeBytes keeps a payment with many signatures from being verified everywhere.
	maxProbeBytes = 1 << 10
)

// These follow from those above, and from how often a validator must be heard.
const (
	// SilentAfter is how long a stream may go without a heartbeat before its site is taken for lost.
	SilentAfter = api.HeartbeatInterval + lateAfter
	// silentPatience is the most that [gauge.patience] adds to that. Beside a backlog of a second, more would make the payments late.
	silentPatience = 2 * lateAfter
	// probeInterval is the time between probes, which go on for probeFor after the last late
	// payment, and while a validator at home is avoided. It is longer if there are many validators.
	probeInterval = api.HeartbeatInterval
	probeFor      = lagProbes * lateAfter
	// urgentAfter is the wait beyond which a payment leaves any validator that gets no new ones.
	// An election is over sooner, and the two seconds leave no time to be thrifty.
	urgentAfter = 3 * lateAfter
	// overtakenAfter is how far one of a validator's streams may fall behind another. It outlasts a packet that is lost twice.
	overtakenAfter = 2 * lateAfter
	// stallAfter is the gap between ticks which shows that we, not the sites, were away.
	stallAfter = api.HeartbeatInterval
)

// A Validator is what the sender knows of one validator's results.
type Validator struct {
	home             bool
	average          time.Duration // of its lags
	probes           []*Payment    // that it has yet to answer
	trustedAfter     time.Duration // the end of its probation
	settledAt        time.Duration // when it last gave a final answer
	readSent         time.Duration // when the newest batch that it has read was sent
	patience         time.Duration // see [gauge.patience], as it was then
	failing          bool          // it has given no final answer since it last failed
	behind, behindAt time.Duration // see [Validator.noteBehind]

	// These are renewed at each tick.
	delay  time.Duration // the longest of its streams; see [transit.delay]
	reads  bool          // it has lately read a batch, so that delay is known
	stream *Stream       // the most prompt that can take a batch, or nil
	lag    time.Duration
}

// NewValidator returns the record of a validator, which is at the provider's home site or not.
func NewValidator(home bool) *Validator { return &Validator{home: home} }

// fail notes that the validator fell silent, broke a connection, or said that it cannot
// reach a leader. It counts as far behind until some payment settles there, and is then on probation.
func (r *Validator) fail(now time.Duration) {
	r.failing, r.trustedAfter = true, now+Probation
}

func (r *Validator) hasBetterStream() bool {
	return r.delay > lateAfter && r.stream != nil && len(r.stream.transit.batches) == 0
}

// answered takes the validator's answer to any payment.
func (r *Validator) answered(now time.Duration, p *Payment, result api.Result) {
	if result.Reason == api.Reason_REASON_UNAVAILABLE {
		r.fail(now)
	} else if result.Final() && result.Answer() != api.Answer_ANSWER_INVALID { // which it can say by itself
		r.failing, r.settledAt = false, now
	}
	if !p.probe {
		return
	}
	if i := slices.Index(r.probes, p); i >= 0 {
		r.probes = slices.Delete(r.probes, i, i+1)
		if result.Final() {
			r.average += (min(now-min(p.settledAt, now), 2*lateAfter) - r.average) / lagProbes
		}
	}
}

// measure sets the lag: the average, or more if a probe is overdue now. One repeat is not
// enough for that, because a leader may have died between its copies.
func (r *Validator) measure(now time.Duration) {
	r.lag = r.average
	if r.failing {
		r.lag = Probation // any validator that answers is better, even one with a long queue
	}
	for i, p := range r.probes {
		if i > 0 || !p.repeat {
			r.lag = max(r.lag, now-p.settledAt)
		}
	}
	if now < r.trustedAfter {
		r.lag += 3 * tolerance
	}
}

// A router keeps the records, and chooses the stream for each batch.
type router struct {
	random     Random
	now        time.Duration // of the tick or event in hand
	streams    []*Stream
	records    []*Validator  // of every validator that has had a stream
	homes      []*Validator  // those of them at the home site
	usual      time.Duration // the median lag, or tolerance if that is more
	usualAt    time.Duration // when that last rose
	usualDelay time.Duration // the median delay
	turn       int
	asked      *Stream // that was last picked for questions, or nil

	load load

	probeUntil, nextProbe time.Duration
	probedAt              time.Duration
}

// add takes a new stream. A validator that has been away begins its probation now, since it has only just started.
func (r *router) add(s *Stream) {
	if s.record.failing {
		s.record.fail(r.now)
	}
	s.record.failing = s.record.failing && !r.thrifty() // which may have no payment to probe with for a long time
	r.streams, s.quiet.load = append(r.streams, s), &r.load
	if !slices.Contains(r.records, s.record) {
		r.records = append(r.records, s.record)
		if s.record.home {
			r.homes = append(r.homes, s.record)
		}
	}
}

// remove drops a stream. Unless the client had no more use for it, that counts against its validator.
func (r *router) remove(s *Stream, unwanted bool) {
	r.streams = slices.DeleteFunc(r.streams, func(other *Stream) bool { return other == s })
	if s.record.probes = nil; unwanted {
		r.forget(s.record)
	} else {
		s.record.fail(r.now)
	}
}

// forget drops a validator, unless it has a stream.
func (r *router) forget(gone *Validator) {
	if slices.ContainsFunc(r.streams, func(s *Stream) bool { return s.record == gone }) {
		return
	}
	isGone := func(v *Validator) bool { return v == gone }
	r.records, r.homes = slices.DeleteFunc(r.records, isGone), slices.DeleteFunc(r.homes, isGone)
}

// measure renews the lags, and decides whether probes are needed.
func (r *router) measure() {
	for _, v := range r.records {
		v.stream, v.delay, v.reads = nil, 0, false
		if r.now > r.probeUntil && !v.home {
			v.average, v.failing = 0, v.failing && r.now < v.trustedAfter // it is out of date, and must not narrow the choice when home fails
		}
		v.measure(r.now)
	}
	troubled, late := false, lateAfter
	if r.thrifty() {
		late = 2 * lateAfter
	}
	for _, s := range r.streams {
		if other := s.record.stream; s.canSend(r.now) && (other == nil || s.transit.delay(r.now) <= other.transit.delay(r.now)) {
			s.record.stream = s
		}
		if !s.overtaken() {
			s.record.delay = max(s.record.delay, s.transit.delay(r.now))
		}
		s.record.reads = s.record.reads || r.now-s.transit.readAt <= 2*lateAfter
		troubled = troubled || s.older(r.now-late) != nil
	}
	troubled = troubled || slices.ContainsFunc(r.homes, func(v *Validator) bool { return v.lag > tolerance })
	// After an election all answer their old probes at about the same time, and the last two must not seem far behind meanwhile.
	if usual := max(r.median(func(v *Validator) time.Duration { return v.lag }), tolerance); usual >= r.usual {
		r.usual, r.usualAt = usual, r.now
	} else if r.now-r.usualAt > lateAfter {
		r.usual = usual
	}
	r.usualDelay = r.median(func(v *Validator) time.Duration {
		if !v.reads {
			return Never
		}
		return v.delay
	})
	if troubled {
		r.probeUntil = r.now + probeFor
	}
}

// median returns the middle one of some measure, among the validators that can take a batch.
func (r *router) median(measure func(*Validator) time.Duration) time.Duration {
	all := make([]time.Duration, 0, len(r.records))
	for _, v := range r.records {
		if v.stream != nil {
			all = append(all, measure(v))
		}
	}
	if slices.Sort(all); len(all) == 0 {
		return 0
	}
	return all[(len(all)-1)/2]
}

// amiss reports whether any payment has waited for longer than a busy cluster takes.
func (r *router) amiss() bool {
	return slices.ContainsFunc(r.streams, func(s *Stream) bool { return s.older(r.now-2*lateAfter) != nil })
}

// clogged reports whether the way to a validator has become slow, while the ways to most are prompt.
// No probe can show that until there is a leader, and a fault that strikes a validator has often struck the leader too.
// One that is not heard at all may only have paused, and has until [SilentAfter]. A quiet one does not say promptly what it has read.
func (r *router) clogged(s *Stream) bool {
	return !s.quiet.granted && r.usualDelay <= 2*tolerance && s.record.delay-r.usualDelay > 4*tolerance && s.silence(r.now) <= lateAfter
}

// excess returns how far a stream lags beyond what is usual.
func (r *router) excess(s *Stream) time.Duration {
	excess := max(s.record.lag, s.overdue(r.now)) - r.usual
	if r.clogged(s) {
		return max(excess, s.record.delay)
	}
	return excess
}

// homeFirst picks the stream for new payments. The validators at home take turns, and the
// turn of one that lags goes to any other, so that its neighbours do not get all of its load.
func (r *router) homeFirst() *Stream {
	slack := r.slack()
	r.turn++
	if len(r.homes) > 0 {
		if s := r.homes[r.turn%len(r.homes)].stream; s != nil && r.excess(s) <= slack {
			if s := r.pick(slack, atHome); s != nil {
				return s
			}
		}
	}
	return r.pick(slack, atAnySite)
}

// anywhere picks the stream for payments that have been sent before.
func (r *router) anywhere() *Stream { return r.pick(r.slack(), atAnySite) }

func atHome(s *Stream) bool  { return s.record.home }
func atAnySite(*Stream) bool { return true }

func (r *router) slack() time.Duration { return upTo(r.random, tolerance) }

func upTo(random Random, d time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(d)))
}

// pick returns the least busy stream of those that are wanted, have room and credit for a batch, and lag by no
// more than slack beyond what is usual. If there is none it returns nil.
func (r *router) pick(slack time.Duration, wanted func(*Stream) bool) (best *Stream) {
	first := int(r.random.Int64N(int64(len(r.streams) + 1))) // breaks ties
	for i := range r.streams {
		s := r.streams[(first+i)%len(r.streams)]
		if wanted(s) && s.canSend(r.now) && s.creditLeft() > 0 && r.excess(s) <= slack && (best == nil || s.unanswered < best.unanswered) {
			best = s
		}
	}
	return best
}

// probe sends a payment to every validator that does not have it in flight, and returns
// the number of copies. None of them is relied on. If one of a validator's streams may have ceased to deliver, an idle one gets a copy anyway.
func (r *router) probe(p *Payment) (copies int) {
	if len(p.heard) > 0 {
		p.settledAt = Never // lags count from the first answer to these copies
	}
	p.probe, r.probedAt, r.nextProbe = true, r.now, r.now+max(probeInterval, time.Duration(len(r.records))*TickInterval)
	for _, v := range r.records {
		probed := slices.Contains(v.probes, p)
		inFlight := probed || p.stream != nil && v == p.stream.record
		if !inFlight || v.hasBetterStream() {
			if v.stream == nil || !v.stream.canSend(r.now) {
				continue
			}
			v.stream.noteSent(r.now, p)
			v.stream.send(r.now, &api.SubmitStreamRequest{Payments: [][]byte{p.raw}, AgeMs: p.ageMS(r.now)})
			copies++
		}
		if !probed {
			v.probes = append(v.probes, p)
		}
	}
	return copies
}
