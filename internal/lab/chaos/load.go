package chaos

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	holderCount = 256
	coinValue   = 1 << 24
	// fanOut is the number of coins that one payment makes while the purse is filled.
	fanOut     = 500
	bagsAtOnce = 64
	// purseSeconds is how long the load can go on sending while nothing is answered.
	purseSeconds = 5
	// maxScenes bounds the scenes under way, as the purse does those that take coins.
	maxScenes = 200_000

	// readsPerCall is how many of the final reads are made together.
	readsPerCall = 500

	paceEvery  = 2 * time.Millisecond
	auditEvery = 250 * time.Millisecond
)

// A load is the clients of one run: it pays, asks and audits, and records it all.
type load struct {
	history  *check.Recorder
	tellers  [protocol.Sites]*teller
	network  money.Network
	lifetime time.Duration // of an ordinary payment
	rate     int           // payments a second that are meant to be confirmed

	rng     *rand.Rand // seeds the scenes; only the goroutine that starts them uses it
	holders []*holder
	issuer  *holder
	purse   purse
	archive archive

	minting   sync.Mutex
	authority coin

	stage  stage
	scenes sync.WaitGroup
	tally  *tally
}

// A tally counts the clients' submissions as they go.
type tally struct {
	confirmed atomic.Int64 // answers, so a payment may count more than once

	mu      sync.Mutex
	batch   int         // that new submissions belong to
	waiting map[int]int // unanswered submissions, by batch
}

// open counts a submission as waiting, until the function that it returns is called.
func (t *tally) open() (answered func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	batch := t.batch
	t.waiting[batch]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.waiting[batch]--; t.waiting[batch] == 0 {
			delete(t.waiting, batch)
		}
	}
}

// waitingUpTo counts the unanswered submissions of a batch and all before it.
func (t *tally) waitingUpTo(last int) (n int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for batch, waiting := range t.waiting {
		if batch <= last {
			n += waiting
		}
	}
	return n
}

func (t *tally) unanswered() int { return t.waitingUpTo(math.MaxInt) }

// catchUp waits until every submission made so far is answered, or ctx ends.
func (t *tally) catchUp(ctx context.Context) {
	t.mu.Lock()
	last := t.batch
	t.batch++
	t.mu.Unlock()
	for t.waitingUpTo(last) > 0 && sleep.For(ctx, pollEvery) {
	}
}

func (l *load) newScene(ctx context.Context) *scene {
	return &scene{load: l, ctx: ctx, rng: rand.New(rand.NewPCG(l.rng.Uint64(), 0))}
}

// fund mints the coins with which the scenes play.
func (l *load) fund(ctx context.Context) error {
	bags := 2 + l.rate*purseSeconds*2/fanOut
	for bags > 0 {
		s, n := l.newScene(ctx), min(bags, fanOut)
		mint := s.sign(s.mint(l.authority, n, uint64(n)*fanOut*coinValue))
		if !s.settle(mint) {
			return fmt.Errorf("the first mint was %v: nobody else may mint while this starts", mint.outcome)
		}
		l.authority, bags = mint.outputs[0], bags-n
		for some := range slices.Chunk(mint.outputs[1:], bagsAtOnce) {
			for _, bag := range some {
				s := l.newScene(ctx)
				l.stage.start(&l.scenes, func() { l.purse.put(s.step(s.transfer(fanOut, bag))...) })
			}
			l.stage.off(l.scenes.Wait)
		}
	}
	return ctx.Err()
}

// play starts scenes at the load's rate, whatever becomes of them, until stop is
// closed. They go on until they end or ctx does.
func (l *load) play(ctx context.Context, stop <-chan struct{}) {
	start, started := time.Now(), 0
	room := make(chan struct{}, maxScenes)
	pace := time.NewTicker(paceEvery)
	defer pace.Stop()
	for {
		select {
		case <-stop:
			return
		case <-pace.C:
		}
		// Scenes that came due while the stage was full start late, up to maxScenes of them.
		due := int(time.Since(start).Seconds() * float64(l.rate))
		for started = max(started, due-maxScenes); started < due; {
			s := l.newScene(ctx)
			script := drawScript(s.rng)
			started += script.confirms
			if len(room) == cap(room) {
				continue
			}
			room <- struct{}{}
			l.stage.admit(&l.scenes, func() {
				if coins := l.purse.take(s.rng, script.coins); coins != nil {
					script.play(s, coins)
				}
				<-room
			})
		}
	}
}

// watchSupply audits from one site again and again, until ctx ends.
func (l *load) watchSupply(ctx context.Context, at *teller) {
	for sleep.For(ctx, auditEvery) {
		at.audit(ctx)
	}
}

// finalReads needs every scene to have ended. It sends the archive once more,
// looks up every coin that should be unspent, and takes the closing audit.
func (l *load) finalReads(ctx context.Context) {
	s := l.newScene(ctx)
	for old := range slices.Chunk(l.archive.kept, 2*readsPerCall) {
		s.together(len(old), func(i int, at *teller) { at.settle(ctx, old[i]) })
		s.anywhere().ask(ctx, old...)
	}
	unspent := slices.Collect(slices.Chunk(append(l.purse.coins, l.authority), readsPerCall))
	for some := range slices.Chunk(unspent, protocol.Sites) {
		s.together(len(some), func(i int, at *teller) { at.read(ctx, some[i]) })
	}
	for !s.anywhere().audit(ctx) && sleep.For(ctx, pollEvery) {
	}
}

// pollEvery paces every wait for something that cannot announce itself.
const pollEvery = 50 * time.Millisecond
