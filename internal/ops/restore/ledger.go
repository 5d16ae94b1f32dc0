package restore

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/money"
)

// prefetchPayments is how many payments' coins are fetched from memory together.
const prefetchPayments = 64

// An Input is all that a ledger is worked out from.
type Input struct {
	Machines backup.Machines
	Keys     *coinkey.Keys
	Minted   uint64 // in genesis
	// Audit is the number of the one whose cut is the start. It is 0 if the checkpoints are the first of a build.
	Audit uint64
	// Opened is then the [Report.Opens] of that build, if it has one.
	Opened int64
	Level  release.Level // by the maps, which may be behind the logs
	Logs   []*Log        // coordinators first, and then by number
	Claims []ClaimFile
	// Chosen are the claims that beat their rivals, and the claimed orders that the issuer's books have.
	Chosen []money.ID
	Now    time.Time
	// Out returns where a group's new files go. It is asked once for each. If it is nil, they are thrown away.
	Out func(backup.Group) storage.FS
}

// A Ledger is the coins and outcomes that a restored cluster would start with.
type Ledger struct {
	Input
	Report Report

	redoer
	homes     []*home // by number
	placement protocol.Homes
	audited   []uint16
	cuts      []*cut
	inCut     []int      // how often each range is
	early     []*payment // proven before the whole cut had been read
	// unredone has the proven payments that are not applied so far.
	unredone map[*payment]struct{}

	// What the ends of the logs say, by which claims are screened.
	admitted, hopeful map[protocol.Tag]bool
	kept, standing    []protocol.Share
	witnessed         []bool // by range: one shard, whose log is complete, has owned it throughout

	played, applied, screened atomic.Uint64

	mu      sync.Mutex
	closers []func()
	// The stores' turns, at the ends of the shards' logs and in the claims.
	loggedTurns, claimedTurns []turn.Held
}

// NewLedger returns one that has yet to be worked out. The caller closes it.
func NewLedger(in Input) *Ledger {
	ranges := in.Machines.Layout.Ranges()
	w := &Ledger{
		Input: in, placement: protocol.Homes{Founders: in.Machines.Layout.Coordinators}, inCut: make([]int, ranges), witnessed: make([]bool, ranges),
		unredone: map[*payment]struct{}{}, admitted: map[protocol.Tag]bool{}, hopeful: map[protocol.Tag]bool{},
	}
	w.redoer = redoer{coins: table.New[protocol.Hash](w.tableOptions()), counted: map[protocol.Tag]bool{}, waiting: map[protocol.Hash][]*payment{}, redone: w.confirm}
	w.closeLater(w.coins.Close)
	w.noteLevel(max(in.Level, release.Stamps))
	if w.Out == nil {
		w.Out = func(backup.Group) storage.FS { return new(storage.ReadOnlyDir) }
	}
	return w
}

func (w *Ledger) closeLater(free func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closers = append(w.closers, free)
}

func (w *Ledger) noteLevel(level release.Level) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.Report.Level = max(w.Report.Level, level)
}

// Close frees the coins and the outcomes.
func (w *Ledger) Close() {
	for _, free := range w.closers {
		free()
	}
	w.closers = nil
}

// Progress says how far [Ledger.Work] has come. Any goroutine may call it.
func (w *Ledger) Progress() string {
	var length uint64
	for _, log := range w.Logs {
		length += log.Length
	}
	switch played, screened := w.played.Load(), w.screened.Load(); {
	case screened > 0:
		return fmt.Sprintf("read %d claims", screened)
	case played > 0:
		return fmt.Sprintf("replayed %d%% of the logs, and redid %d payments", 100*played/max(length, played), w.applied.Load())
	}
	return "loading the base"
}

// Work replays the logs, redoes the proven payments and the claims that fill gaps, and adds up the coins.
func (w *Ledger) Work(ctx context.Context) error {
	if err := w.redoLogs(ctx); err != nil {
		return err
	}
	if r := slices.IndexFunc(w.inCut, func(count int) bool { return count != 1 }); r >= 0 {
		return fmt.Errorf("range %d is in the cut of audit %d %d times, and not once: try an older base", r, w.Audit, w.inCut[r])
	}
	for known := len(w.homes); known < w.placement.Groups(); known++ { // of which no log is known
		if err := w.openFounding(w.home(uint16(known))); err != nil {
			return err
		}
	}
	now := w.Now.Unix()
	for _, h := range w.homes {
		// An offline machine has no time service. Both log time and the backup's clock must say that it is wrong.
		if reached := min(h.end.time, h.log.StoredAt.Unix()); now < reached && w.Audit != 0 {
			return fmt.Errorf("this machine's clock says %s, but the cluster was still running at %s: set it right, since it decides which claims can be true",
				w.Now.UTC().Format(time.RFC3339), time.Unix(reached, 0).UTC().Format(time.RFC3339))
		}
		// A lead of up to a window only delays the opening. A longer one stays, and dropping a true one would let old payments settle.
		if h.log.OneClock && h.end.lead > w.Machines.Limits.WindowSeconds+1 {
			return fmt.Errorf("the cluster's time was %s ahead of the backup's clock, and the store does not say which was wrong. "+
				"Look at the clock of the backup's host, and give --backup-clock-behind with how slow it was, or with 0s if it was right and the cluster's time was ahead",
				time.Duration(h.end.lead)*time.Second)
		}
		if w.Audit == 0 { // the lead is an earlier build's, on which the hosts have gained since
			started := max(h.log.StoredAt.Unix(), w.Opened) // at the earliest
			h.end.lead = max(h.end.lead-(started-h.log.StoredAt.Unix())-max(now-started, 0)/timing.CatchUpFactor, 0)
		}
		h.Learn(w.placement.Handovers)
		w.Report.LogTime = max(w.Report.LogTime, max(now+h.end.lead, h.end.time)+w.Machines.Limits.WindowSeconds+1)
		for _, tag := range h.end.between {
			w.admitted[tag] = true
		}
	}
	w.Report.Opens = w.opening()
	claims, err := w.readClaims(ctx)
	if err != nil {
		return err
	}
	w.redoClaims(claims)
	for _, h := range w.homes {
		if w.Report.Level < release.Guards { // so only claims have tails
			h.next.outcomes.DropTails()
		}
		h.Add(&h.next.outcomes)
	}
	w.describe(claims)
	return w.balance()
}

// opening returns when the hosts' clocks reach the new time. If the old cluster's was over a window ahead,
// which wrong clocks can make years, the new one keeps that lead.
func (w *Ledger) opening() int64 {
	window := w.Machines.Limits.WindowSeconds + 1
	if unled := max(w.Now.Unix(), w.Opened) + window; w.Report.LogTime > unled+window {
		return unled
	}
	return w.Report.LogTime
}

// home returns a coordinator group, which has no log until it is given one.
func (w *Ledger) home(number uint16) *home {
	for len(w.homes) <= int(number) {
		group := backup.Group{Role: protocol.Coordinator, Number: uint16(len(w.homes))}
		log := &Log{Group: group, Stored: func(func(storage.Entry, error) bool) {}}
		w.homes = append(w.homes, &home{number: group.Number, log: log, out: w.Out(group), queue: make(chan homeWork, 4*queueLength)})
	}
	return w.homes[number]
}

// redoLogs runs the pipeline. A stage that fails leaves its channel open, so that no later one takes its failure for the end of a log.
func (w *Ledger) redoLogs(ctx context.Context) error {
	running, ctx := errgroup.WithContext(ctx)
	start := func(group backup.Group, run func() error, done func()) {
		running.Go(func() error {
			if err := run(); err != nil {
				return fmt.Errorf("%s cannot be replayed: %w", group, err)
			}
			done()
			return nil
		})
	}
	toJoin, toApply := make(chan *step, queueLength), make(chan *step, queueLength)
	p := &pairer{ctx: ctx, shards: map[uint16]*shardFeed{}, parts: map[partName]*shard.Part{}, emit: func(s *step) {
		if s.batch == nil || send(ctx, toJoin, s) == nil {
			_ = send(ctx, toApply, s) // if ctx has ended, so will the feeds
		}
	}}
	for _, log := range w.Logs {
		if log.Group.Role == protocol.Coordinator {
			w.home(log.Group.Number).log = log
			continue
		}
		news := make(chan shardNews, queueLength)
		p.shards[log.Group.Number] = &shardFeed{news: news}
		if w.Audit == 0 {
			w.audited = append(w.audited, log.Group.Number)
		}
		start(log.Group, func() error {
			owned, err := w.replayShard(ctx, log, news)
			w.mu.Lock()
			defer w.mu.Unlock()
			for r := range owned {
				w.witnessed[r] = w.witnessed[r] || owned[r] && log.Complete
			}
			return err
		}, func() { close(news) })
	}
	for _, h := range w.homes {
		news := make(chan homeNews, queueLength)
		p.homes = append(p.homes, &homeFeed{home: h, news: news})
		start(h.log.Group, func() error { return w.replayHome(ctx, h, news) }, func() { close(news) })
		start(h.log.Group, func() error { return w.storeOutcomes(ctx, h) }, func() {})
	}
	for range runtime.GOMAXPROCS(0) {
		running.Go(func() error {
			hasher, values := w.Keys.NewHasher(), []uint64(nil)
			for s, ok := receive(ctx, toJoin); ok; s, ok = receive(ctx, toJoin) {
				values = s.join(hasher, values)
				close(s.joined)
			}
			return nil
		})
	}
	running.Go(func() error { return w.applySteps(ctx, toApply) })
	running.Go(func() error {
		p.run()
		close(toJoin)
		close(toApply)
		return context.Cause(ctx)
	})
	if err := running.Wait(); err != nil {
		return err
	}
	kept, standing := p.orphans()
	w.kept, w.standing = kept, append(w.standing, standing...)
	return nil
}

func (w *Ledger) applySteps(ctx context.Context, steps <-chan *step) error {
	for s, ok := receive(ctx, steps); ok; s, ok = receive(ctx, steps) {
		switch {
		case s.cut != nil:
			w.cuts = append(w.cuts, s.cut)
			w.takeCuts()
		case s.news != nil:
			w.takeNews(s.home, s.news)
		default:
			if receive(ctx, s.joined); ctx.Err() == nil {
				w.takeBatch(s)
			}
			continue // its news follows
		}
		for _, h := range w.homes {
			if h.next.outcomes.Len() == 0 && h.next.sealBefore == 0 {
				continue
			}
			h.next.handovers = w.placement.Handovers
			if err := send(ctx, h.queue, h.next); err != nil {
				return err
			}
			h.next = homeWork{}
		}
	}
	for _, h := range w.homes {
		close(h.queue)
	}
	return context.Cause(ctx)
}

// takeNews lets a home seal the outcomes before the earliest expiry that the log, or a claim, may yet give one.
func (w *Ledger) takeNews(h *home, news *homeNews) {
	w.placement.Handovers = w.placement.Handovers.With(news.handovers)
	if news.audited != nil {
		w.audited = news.audited
		w.takeCuts()
	}
	if h.next.sealBefore = news.settled; news.settled > 0 {
		h.next.sealBefore = min(news.settled, w.earliestUnredone())
	}
	w.applied.Store(uint64(w.Report.Redone))
}

// earliestUnredone gives up once many payments wait, so that the work stays linear. Outcomes then stay in memory.
func (w *Ledger) earliestUnredone() int64 {
	const most = 1 << 18
	if len(w.unredone) > most {
		return 0
	}
	earliest := int64(math.MaxInt64)
	for p := range w.unredone {
		earliest = min(earliest, p.Expiry)
	}
	return earliest
}

// takeCuts adds the coins of the shards that the audit read. Another shard may have a view of it too, of ranges that it got later.
func (w *Ledger) takeCuts() {
	w.cuts = slices.DeleteFunc(w.cuts, func(c *cut) bool {
		if !slices.Contains(w.audited, c.shard) {
			return false
		}
		for _, r := range c.ranges {
			w.inCut[r]++
		}
		if slices.Max(w.inCut) == 1 {
			w.coins.Absorb(c.coins)
			*c.coins = table.Table[protocol.Hash]{}
		}
		return true
	})
	if w.hasCut() {
		for _, p := range w.early {
			w.redo(p)
		}
		w.early = nil
	}
}

func (w *Ledger) hasCut() bool { return slices.Min(w.inCut) == 1 && slices.Max(w.inCut) == 1 }

func (w *Ledger) takeBatch(s *step) {
	w.placement.Handovers = w.placement.Handovers.With(s.handovers)
	outcomes := &s.home.next.outcomes
	for _, ref := range s.rejected {
		outcomes.Reject(ref)
	}
	for i := range s.inCut {
		p := &s.inCut[i]
		if outcomes.Confirm(p.Ref, p.orderBytes()); p.order != nil {
			w.counted[p.Tag] = true
		}
	}
	for _, tag := range s.open {
		w.admitted[tag] = true
	}
	for _, tag := range s.hopeful {
		w.hopeful[tag] = true
	}
	w.standing = append(w.standing, s.standing...)
	w.noteDoubts(s)
	hasCut := w.Report.Redone > 0 || w.hasCut()
	for some := range slices.Chunk(s.proven, prefetchPayments) {
		hashes := 0
		for i := range some {
			hashes += len(some[i].hashes)
		}
		w.coins.Prefetch(some[0].hashes[:hashes]) // they lie end to end
		for i := range some {
			p := &some[i]
			if p.verdict == "" && hasCut {
				w.redo(p)
			} else if p.verdict == "" {
				w.early = append(w.early, p)
			}
			if p.verdict != Redone {
				w.unredone[p], p.waited = struct{}{}, true
			}
		}
	}
}

// confirm follows up a payment that has been applied.
func (w *Ledger) confirm(p *payment) {
	if p.waited {
		delete(w.unredone, p)
	}
	w.homes[p.home].next.outcomes.Confirm(p.Ref, p.orderBytes())
	if w.Report.Redone++; p.order != nil {
		w.noteOrder(p.order)
	}
}

// balance adds up the coins themselves, and compares them with the supply that the homes will report.
func (w *Ledger) balance() error {
	tallies := make([]protocol.Tally, runtime.GOMAXPROCS(0))
	var adding sync.WaitGroup
	for i := range tallies {
		adding.Go(func() {
			hasher, hashes := w.Keys.NewHasher(), []byte(nil)
			for part := i; part < w.coins.Parts(); part += len(tallies) {
				for _, run := range w.coins.Runs(part) {
					hashes = append(hashes, table.Bytes(run)...)
				}
				tallies[i], hashes = tallies[i].Plus(hasher.Tally(hashes)), hashes[:0]
			}
		})
	}
	adding.Wait()
	var total protocol.Tally
	for _, tally := range tallies {
		total = total.Plus(tally)
	}
	supply := protocol.Supply{Minted: protocol.Sum{Lo: w.Minted}}
	for _, h := range w.homes {
		supply.Add(h.Supply())
	}
	r := &w.Report
	r.Coins, r.Supply, r.Minted, r.Redeemed = total.Coins, amount(total.Value), amount(supply.Minted), amount(supply.Redeemed)
	if !total.Balances(supply.Minted, supply.Redeemed) {
		return fmt.Errorf("THE LEDGER DOES NOT BALANCE: it holds %s, with %d worthless coins and %d unreadable hashes; %s was minted and %s redeemed. Try an older base",
			r.Supply, total.Worthless, total.Unreadable, r.Minted, r.Redeemed)
	}
	return nil
}

// sortedUnredone lists them by expiry.
func (w *Ledger) sortedUnredone() []*payment {
	return slices.SortedFunc(maps.Keys(w.unredone), func(a, b *payment) int {
		return cmp.Or(cmp.Compare(a.Expiry, b.Expiry), slices.Compare(a.Tag[:], b.Tag[:]))
	})
}
