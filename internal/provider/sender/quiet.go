package sender

import (
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
)

// Thousands of providers each send a payment now and then. Heartbeats and probes would cost the validators far more
// than those payments do. So a sender that is not busy has its streams quiet, and seldom probes. Trouble strikes all of them at once,
// so what each adds to it follows its own load: the later its payments are, the fewer messages it sends, and it repeats at most twice as many as it is offered, unless answers earn more.
//
// A quiet stream's silence counts only from when a response is owed. So a payment leaves a lost site as soon as
// it would leave any other stream. The sender then cannot know which other sites are lost, so it first tests them all.
const (
	// A sender is busy once it has been offered busyPayments within about [timing.Settle], and until it has long had a quarter of that.
	busyPayments = 2048
	busyFor      = time.Minute
	// ordinaryBytes is the most that counts as one of those.
	ordinaryBytes = 512
	// quietBytes may be sent within [lateAfter] on quiet streams. More could wait on the provider's own link, and pass for silence.
	quietBytes = LeastWindowBytes / 4
	// testAfter is the silence of a quiet stream at which the others are tested. The nearer ones answer before [SilentAfter].
	testAfter = api.QuietHeartbeatInterval + tolerance/2
	// paymentsPerProbe earn a thrifty sender a probe. It may always send one in each [Probation], or in each second while a payment is late.
	paymentsPerProbe = 64
	// A thrifty sender gathers payments for this part of the time that its oldest copy has waited, and for at most longestRest.
	gatherShare = 8
	// longestRest is the time between its ticks while a payment is under way. More would pass for a stall.
	longestRest = stallAfter - steadyInterval
	// leastResends is how many copies it may always repeat in a second, and how many of those it may save up.
	leastResends = 8
	// idleInterval is the time between ticks while nothing is under way.
	idleInterval = timing.Failover
)

// A load is what the provider has lately sent.
type load struct {
	payments  float64 // offered, forgotten over timing.Settle
	bytes     float64 // sent, forgotten over lateAfter
	offered   float64 // since the last tick
	busyUntil time.Duration
	busy      bool
	batchAt   time.Duration // of the last tick that had new payments
}

func (l *load) offer(p *Payment) { l.offered += float64(max(len(p.raw)/ordinaryBytes, 1)) }

func (l *load) measure(now, elapsed time.Duration) {
	if l.offered > 0 {
		l.batchAt = now
	}
	l.payments, l.offered = l.payments*math.Exp(-elapsed.Seconds()/timing.Settle.Seconds())+l.offered, 0
	l.bytes *= math.Exp(-elapsed.Seconds() / lateAfter.Seconds())
	if l.payments > busyPayments || l.busy && l.payments > busyPayments/4 {
		l.busyUntil = now + busyFor
	}
	l.busy = now < l.busyUntil
}

func (l *load) allowsQuiet() bool { return !l.busy && l.bytes <= quietBytes }

// Busy reports whether the sender has use for more than one stream to each site.
func (d *Sender) Busy() bool { return d.load.busy }

// quietness is the state of one stream's heartbeats.
type quietness struct {
	load                    *load
	offered, asked, granted bool
	roundTrip               time.Duration // as the stream opened, or 0
	promptedAt              time.Duration // when a message last left that is to be answered at once
	testedAt                time.Duration // and when one last did because other streams were silent
	usedAt                  time.Duration // when a batch last did
}

// NoteRoundTrip takes the time that the validator took to answer something. Call it only before the stream is opened.
func (s *Stream) NoteRoundTrip(took time.Duration) {
	if s.quiet.roundTrip == 0 || took < s.quiet.roundTrip {
		s.quiet.roundTrip = took
	}
}

// mark has a batch say whether the stream is to be quiet. If that ends, an empty message says so first, since the batch may be long on its way.
func (q *quietness) mark(link Link, now time.Duration, batch *api.SubmitStreamRequest, bytes int) {
	q.load.bytes += float64(bytes)
	if batch.Quiet = q.offered && q.load.allowsQuiet(); q.asked && !batch.Quiet {
		q.prompt(link, now, false)
	}
	q.asked, q.usedAt = batch.Quiet, now
}

func (q *quietness) prompt(link Link, now time.Duration, quiet bool) {
	q.asked, q.promptedAt = quiet, now
	link.Send(&api.SubmitStreamRequest{Quiet: quiet})
}

// owedSince returns when a quiet stream's silence begins, which may be in the future.
func (s *Stream) owedSince() time.Duration {
	heard, roundTrip := s.heardAt(), s.quiet.roundTrip
	if s.transit.roundTrip > 0 {
		roundTrip = min(roundTrip, s.transit.roundTrip)
	}
	since := heard + api.IdleHeartbeatInterval
	if len(s.copies) > 0 {
		since = min(since, max(heard, s.copies[0].sent+roundTrip))
	}
	if s.quiet.promptedAt > heard {
		since = min(since, s.quiet.promptedAt+roundTrip)
	}
	return since
}

// thrifty reports whether the sender is one of many small ones, at validators that know of those.
func (r *router) thrifty() bool {
	return !r.load.busy && slices.ContainsFunc(r.streams, func(s *Stream) bool { return s.quiet.offered })
}

// adjustHeartbeats tells the streams that have carried no batch what the load now calls for.
func (r *router) adjustHeartbeats() {
	for _, s := range r.streams {
		q := &s.quiet
		spare := len(s.copies) == 0 && (r.load.allowsQuiet() || !r.load.busy && r.now-q.usedAt > timing.Settle)
		if q.offered && s.link.HasRoom() && (q.asked && r.load.busy || !q.asked && spare) {
			q.prompt(s.link, r.now, !q.asked)
		}
	}
}

// testQuietStreams has them all answer at once, if a stream that payments or questions rely on has fallen silent.
func (r *router) testQuietStreams() {
	if !slices.ContainsFunc(r.streams, func(s *Stream) bool {
		return s.silence(r.now) > testAfter && (s.older(r.now) != nil || s.olderQuestion(r.now) != nil)
	}) {
		return
	}
	for _, s := range r.streams {
		q := &s.quiet
		if heard := s.heardAt(); q.granted && q.asked && q.promptedAt <= heard && r.now-heard > tolerance && r.now-q.testedAt > timing.Failover && s.link.HasRoom() {
			q.testedAt = r.now
			q.prompt(s.link, r.now, true)
		}
	}
}

// mayProbe keeps the probes of all small providers together from adding much to a cluster's trouble.
func (r *router) mayProbe() bool {
	since := r.now - r.probedAt
	return !r.thrifty() || r.probedAt == 0 || since >= Probation || since >= timing.Failover && r.amiss() ||
		r.load.payments*since.Seconds()/timing.Settle.Seconds() >= paymentsPerProbe
}

// minResendsPerSecond is [Limits.MinResendsPerSecond], or less for a thrifty sender.
func (d *Sender) minResendsPerSecond() float64 {
	if !d.thrifty() {
		return d.limits.MinResendsPerSecond
	}
	return min(max(2*d.budget.offered/briefTrouble.Seconds(), leastResends), d.limits.MinResendsPerSecond)
}

// Rest returns how long a thrifty sender needs no tick if no payment comes, or 0 if it needs the usual ones.
// An event may shorten that. A new payment should have a tick after [Sender.UntilBatch].
func (d *Sender) Rest() time.Duration {
	next := d.alarms.soonest()
	if !d.thrifty() {
		return 0
	} else if next == nil {
		return idleInterval
	}
	rest := min(longestRest, next.deadline-d.now)
	if d.hasWork() {
		rest = min(rest, d.lastTick+d.gatherTime()-d.now)
	}
	for _, s := range d.streams {
		if silence := s.silence(d.now); silence <= testAfter {
			rest = min(rest, testAfter-silence)
		} else if len(s.copies) > 0 {
			rest = min(rest, steadyInterval)
		}
	}
	return max(rest, TickInterval)
}

// hasWork reports whether anything waits to be sent.
func (d *Sender) hasWork() bool {
	return len(d.fresh)+d.moved.size+len(d.seconds)+len(d.questions.unsent)+len(d.backOffs.slots) > 0 ||
		slices.ContainsFunc(d.budget.backlogs, func(b *backlog) bool { return b.size() > 0 })
}

// gatherTime returns the time between a thrifty sender's batches.
func (d *Sender) gatherTime() time.Duration {
	var waited time.Duration
	for _, s := range d.streams {
		if len(s.copies) > 0 && s.inTouch(d.now) {
			waited = max(waited, d.now-s.copies[0].sent)
		}
	}
	for _, b := range d.budget.backlogs {
		if b.inUse(d.now) {
			waited = max(waited, b.latest-b.began)
		}
	}
	return min(max(waited/gatherShare, steadyInterval), longestRest)
}

// UntilBatch returns how long a new payment should wait for others while the sender rests. One that comes alone leaves at once.
func (d *Sender) UntilBatch(now time.Duration) time.Duration {
	return max(d.load.batchAt+d.gatherTime()-now, 0)
}
