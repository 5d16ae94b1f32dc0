package world

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// workDelay bounds how long background work waits to begin, and to report back.
const workDelay = 200 * time.Microsecond

// A worker runs the work given to [env.Env.Go] as a coroutine, which stops at
// each sync until the disk would have finished it. So the process, other work
// and crashes all come between the steps of one piece of work, as they do on a
// real machine, while only one goroutine ever runs.
type worker struct {
	work, done func()
	resume     func() (finished, alive bool)
	yield      func(finished bool) bool
	stop       func()
}

func (w *World) freeWorker() *worker {
	if n := len(w.idle); n > 0 {
		k := w.idle[n-1]
		w.idle = w.idle[:n-1]
		return k
	}
	k := new(worker)
	k.resume, k.stop = iter.Pull(k.serve)
	return k
}

func (k *worker) serve(yield func(bool) bool) {
	defer func() {
		// The panic moves to the world's goroutine, but its stack would not.
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
		}
	}()
	k.yield = yield
	for more := true; more; more = yield(true) {
		k.work()
	}
}

func (l *life) GoBriefly(work, done func()) { l.Go(work, done) }

func (l *life) Go(work, done func()) {
	w := l.host.world
	l.aside(w.Between(0, workDelay), func() {
		k := w.freeWorker()
		k.work, k.done = work, done
		l.working = append(l.working, k)
		l.advance(k)
	})
}

// advance runs a worker up to its next sync, or to its end.
func (l *life) advance(k *worker) {
	l.current = k
	finished, _ := k.resume()
	l.current = nil
	if !finished {
		return
	}
	w, done := l.host.world, k.done
	l.working = slices.DeleteFunc(l.working, func(other *worker) bool { return other == k })
	w.idle = append(w.idle, k)
	w.queue.push(w.now+w.Between(0, workDelay), action{life: l, run: func() { done(); l.step() }, done: true})
}

// awaitDisk suspends background work for the length of a sync. A sync on the
// process's own goroutine takes no time.
func (l *life) awaitDisk() {
	if k := l.current; k != nil && !l.dead() {
		syncTime := l.host.Disk.SyncTime
		l.aside(l.host.world.Between(syncTime/4, syncTime), func() { l.endSync(k) })
		k.yield(false)
	}
}

func (l *life) endSync(k *worker) {
	if l.host.hangs > 0 {
		l.stuck = append(l.stuck, k)
	} else {
		l.advance(k)
	}
}
