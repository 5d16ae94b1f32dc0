package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
)

const (
	// coinsPerPayment is how many coins each payment of a load takes, and makes. All are alike, since
	// a sweep of 500 coins would be a burst of its own in a cluster that has shrunk so much.
	coinsPerPayment = 2
	// rememberedPayments is how many of them the final reads ask about.
	rememberedPayments = 1000
)

// A load is payments that come due at a rate whatever becomes of them, and the record of their waits.
// Each site has one provider, whose client keeps every payment until it has a final answer.
// It is the [workload.Cluster] of its run, and leaves all other requests to a [provider].
type load struct {
	workload.Cluster
	run          *run
	provider     *provider
	rate         float64 // payments a second
	paymentBytes int
	stopped      bool
	// flooder, if set, is the provider that sends only the payments of [load.flood].
	flooder  *client
	flooding bool // the payment that is being made is one of those
	// settled, if set, is told of each payment as it gets its final answer.
	settled func(swap *protocol.Swap, wait time.Duration)

	open        []*wait // in the order in which they came due; the first has not ended
	parent      *wait   // the latest payment that waited for no other
	waiting     int
	ended       []time.Duration // the waits that have ended since the timeline last took them
	longest     time.Duration
	confirmed   int  // payments so far, a flood's too
	refusals    int  // answers of "try again", but for a flood's
	unconfirmed int  // payments whose final answer was not "confirmed"
	exhausted   bool // a payment could not be made, because every coin was in one that waits
}

// A wait runs from when a payment is due until it has its final answer. A payment
// that waits for a parent is due when that is confirmed.
type wait struct {
	due      time.Duration
	ended    bool
	children int
}

// newLoad makes the traffic of a run.
func newLoad(r *run) *load {
	p := newProvider(r)
	l := &load{Cluster: p, run: r, provider: p}
	r.traffic.connect(l, rememberedPayments)
	return l
}

func (l *load) start(rate float64) {
	l.rate = rate
	l.arrive()
}

func (l *load) stop() { l.stopped = true }

func (l *load) arrive() {
	if l.stopped {
		return
	}
	switch {
	case !l.run.Chance(fault.DependentShare):
		l.parent = l.pay()
	case l.parent != nil && !l.parent.ended:
		l.parent.children++
	default:
		l.pay()
	}
	l.run.After(time.Duration(l.run.Rand.ExpFloat64()/l.rate*float64(time.Second)), l.arrive)
}

func (l *load) pay() *wait {
	w := &wait{due: l.run.Now()}
	l.open, l.waiting = append(l.open, w), l.waiting+1
	l.run.traffic.generator.Start(workload.Named["pairs"], time.Time{}, func(a *workload.Action) {
		if len(a.Payments) == 0 {
			l.exhausted = true
		} else if a.Payments[0].Outcome != check.Confirmed {
			l.unconfirmed++
		}
		l.end(w)
	})
	return w
}

func (l *load) end(w *wait) {
	took := l.run.Now() - w.due
	w.ended, l.waiting, l.ended, l.longest = true, l.waiting-1, append(l.ended, took), max(l.longest, took)
	for len(l.open) > 0 && l.open[0].ended {
		l.open = l.open[1:]
	}
	for range w.children {
		l.pay()
	}
}

// flood has the flooder send payments at a rate, as long as fewer than most of them wait. Their waits are not recorded.
func (l *load) flood(rate float64, most int) (stop func()) {
	stopped, waiting := false, 0
	l.run.every(times(time.Second, 1/rate), func() bool {
		if !stopped && waiting < most {
			waiting, l.flooding = waiting+1, true
			l.run.traffic.generator.Start(workload.Named["pairs"], time.Time{}, func(*workload.Action) { waiting-- })
			l.flooding = false
		}
		return !stopped
	})
	return func() { stopped = true }
}

// besideFlooder returns the provider of the payment that is being made.
func (l *load) besideFlooder() workload.Caller {
	if l.flooding {
		return workload.Caller(l.flooder.home)
	}
	return workload.Caller((int(l.flooder.home) + 1 + l.run.Rand.IntN(protocol.Sites-1)) % protocol.Sites)
}

// oldestDue returns when the oldest payment that has no answer came due.
func (l *load) oldestDue() time.Duration {
	if len(l.open) == 0 {
		return env.Never
	}
	return l.open[0].due
}

// longestWait includes the payments that still wait.
func (l *load) longestWait() time.Duration { return max(l.longest, l.run.Now()-l.oldestDue()) }

// limitUplinks lets each provider send only a multiple of its usual traffic.
func (l *load) limitUplinks(factor float64) {
	for _, c := range l.provider.clients {
		c.bytesPerSecond = factor * l.rate * float64(l.paymentBytes) / float64(len(l.provider.clients))
	}
}

// Submit implements [workload.Cluster]. It leaves the signatures unchecked: they are all good, and
// checking them would take a quarter of the run's time.
func (l *load) Submit(from workload.Caller, p *workload.Payment, deadline time.Time, heard, done func(check.Answer)) {
	if from != workload.Home {
		l.provider.Submit(from, p, deadline, heard, done)
		return
	}
	var swap protocol.Swap
	_, _ = l.provider.checker.Add(p.Raw, func(s *protocol.Swap) bool {
		swap = protocol.Swap{Ref: s.Ref, Inputs: slices.Clone(s.Inputs), Outputs: slices.Clone(s.Outputs)}
		return false
	})
	l.paymentBytes = max(l.paymentBytes, len(p.Raw))
	sentAt := l.run.Now()
	if l.flooder != nil {
		from = l.besideFlooder()
	}
	flooding := l.flooding
	l.provider.sendByClient(from, p, &swap, func(answer check.Answer) {
		if heard(answer); answer == check.TryAgain && !flooding {
			l.refusals++
		}
	}, func(answer check.Answer) {
		if answer == check.Confirmed {
			l.confirmed++
		}
		if l.settled != nil {
			l.settled(&swap, l.run.Now()-sentAt)
		}
		done(answer)
	})
}
