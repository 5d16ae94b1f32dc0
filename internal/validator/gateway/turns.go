package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/validator/intake"
)

// behindAfter is a wait in the queue that shows a backlog, since it is well over a batch interval.
const behindAfter = 2 * timing.Tick

// workerCount leaves a fifth of the cores, and at least one where there are
// two, to the node's loop and its connections.
func workerCount() int { return max(intake.Cores*4/5, 1) }

// work gives each batch to a worker, until ctx ends. Only one batch is
// open at a time, so that idle workers never split between them what could have been one large batch.
//
// While the process is on one thread and keeps up, this goroutine is the worker. Otherwise the batches go
// to workers that have a low priority, and a thread each. When cores are short, payments that are not yet verified can be
// refused at little cost. A replica that falls behind holds up those already verified, and a leader that does is deposed.
// A light load could starve no replica, so it is never made to wait for whatever else keeps the host busy.
func (g *Gateway) work(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	turns, gathered := make(chan struct{}), make(chan struct{})
	defer close(turns)
	for range workerCount() {
		workers.Go(func() {
			lowerPriority()
			w := g.newWorker()
			for range turns {
				w.runBatch(ctx, func() { gathered <- struct{}{} })
			}
		})
	}
	for own := g.newWorker(); g.awaitPart(ctx); {
		behind := g.behind.Swap(false)
		if behind && g.config.NeedThreads != nil {
			g.config.NeedThreads()
		}
		if (behind || runtime.GOMAXPROCS(0) > 1) && !g.queue.Light() {
			turns <- struct{}{}
			<-gathered
		} else {
			own.runBatch(ctx, func() {})
		}
	}
}

// runBatch gathers a batch and verifies it. It calls gathered as soon as the next may be opened.
func (w *worker) runBatch(ctx context.Context, gathered func()) {
	w.awaitRoom(ctx)
	last, ok := w.gather(ctx)
	if gathered(); ok {
		w.start(last)
		w.finish()
	}
}

// gather starts the parts of one batch, except for the last, which it returns.
func (w *worker) gather(ctx context.Context) (last intake.Part, ok bool) {
	for w.awaitPart(ctx) {
		now := time.Now()
		next, late := w.queue.Take(now)
		for i := range late {
			late[i].Shed()
		}
		for i := range next.Jobs {
			if now.Sub(next.Jobs[i].Arrived) > behindAfter {
				w.behind.Store(true)
			}
		}
		if next.Last {
			w.queue.Postpone(w.config.Core.Postponement(next.Interval))
			return next, true
		}
		w.start(next)
	}
	return intake.Part{}, false
}

func (g *Gateway) awaitPart(ctx context.Context) bool {
	for ctx.Err() == nil {
		wait := g.queue.UntilDue(time.Now())
		if wait <= 0 {
			return true
		}
		select {
		case <-time.After(wait):
		case <-g.queue.Pushed():
		case <-ctx.Done():
		}
	}
	return false
}
