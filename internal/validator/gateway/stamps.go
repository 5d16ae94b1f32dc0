package gateway

import (
	"context"
	"runtime"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A checker is sent a batch's payments as they are gathered, as soon as the validator has their hints. It then verifies them while the validator does the rest.
// Each stamp then goes on the swap that the validator itself has derived, and only if that passed here too.

// maxUnstampedBatches is how many may wait for their stamps. Then the workers wait, and
// payments stay in the queue, where a slow checker is dealt with like a want of cores.
const maxUnstampedBatches = 8

// stamping is the requests for one batch's stamps.
type stamping struct {
	unsent [][]byte
	bytes  int // the weight of those
	asked  []askedStamps
}

type askedStamps struct {
	payments int
	reply    chan []protocol.Stamp
}

func (s *stamping) add(payment []byte) {
	s.unsent, s.bytes = append(s.unsent, payment), s.bytes+money.Weight(payment)
}

func (w *worker) awaitRoom(ctx context.Context) {
	select {
	case w.unstamped <- struct{}{}:
	case <-ctx.Done():
	}
}

// askForStamps sends the payments that have gathered, if they have so many bytes.
func (w *worker) askForStamps(groupSize, leastBytes int) {
	if s := &w.stamps; s.bytes >= leastBytes {
		reply := make(chan []protocol.Stamp, 1)
		w.config.Core.Stamp(s.unsent, w.checker.Hints(len(s.unsent), groupSize), groupSize, func(stamps []protocol.Stamp) { reply <- stamps })
		*s = stamping{unsent: make([][]byte, 0, len(s.unsent)), asked: append(s.asked, askedStamps{len(s.unsent), reply})}
		// On one thread, the request would else leave only after the validator's own work.
		w.config.Core.Flush()
		runtime.Gosched()
	}
}

// joinStamps submits the swaps of those of a batch's payments that passed, once their stamps have come. The worker does not wait.
func (w *worker) joinStamps(swaps []protocol.Swap, tickets []ticket, passed []bool) {
	asked, taken := w.stamps.asked, w.taken
	w.stamps.asked, w.taken = nil, 0
	submit := func() {
		w.submitStamped(swaps, tickets, passed, asked)
		w.queue.Passed(taken)
	}
	if slices.ContainsFunc(asked, func(a askedStamps) bool { return len(a.reply) == 0 }) {
		go submit()
	} else {
		submit()
	}
}

func (g *Gateway) submitStamped(swaps []protocol.Swap, tickets []ticket, passed []bool, asked []askedStamps) {
	began := time.Now()
	next, kept := 0, 0
	for _, a := range asked {
		stamps, refused := <-a.reply, protocol.Stamp{}
		for i, good := range passed[:a.payments] {
			if !good {
				continue
			}
			swap, t := &swaps[next], tickets[next]
			if next++; stamps != nil {
				swap.Stamp = stamps[i]
			}
			if stamps == nil || swap.Stamp.Seal() != (protocol.Seal{}) {
				swaps[kept], tickets[kept] = *swap, t
				kept++
				continue
			}
			refused, t.dust = swap.Stamp, 0 // it was never charged
			g.settled(t, swap.Ref, protocol.Unstamped)
		}
		if checker, named := refused.Checker(); named {
			g.config.Log.Error("a checker has refused a good payment: it or this validator is stolen or faulty", "checker", checker)
			g.config.Core.Doubt(refused)
		}
		passed = passed[a.payments:]
	}
	select {
	case <-g.unstamped:
	default: // the gateway has stopped
	}
	g.counters.stages.stamped(began, next)
	g.submitAll(swaps[:kept], tickets[:kept])
}
