package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

const (
	payees = 256
	// coinSeconds is how long the load can go on sending while nothing is answered.
	coinSeconds = 5
	// maxActions bounds the actions under way, as the ledger does those that take coins.
	maxActions = 200_000
	// startsAtOnce bounds the actions started between two polls, so that on a machine
	// that cannot keep up, those under way go ahead of new ones.
	startsAtOnce = 500
	// oldPayments are kept to be tried again. They are a fair sample, so one may be
	// of any age: still in memory, being sealed, or long on disk.
	oldPayments = 4096

	paceEvery     = time.Millisecond
	auditEvery    = 250 * time.Millisecond
	progressEvery = 5 * time.Second
	// pollEvery paces every wait for something that cannot announce itself.
	pollEvery = 50 * time.Millisecond
)

// A recording is one run of the chaos workload against a cluster.
type recording struct {
	Options
	config *cluster.Cluster

	doubtLimit, clockSlack time.Duration
	// patience bounds each wait for the cluster: to start, to answer what is
	// outstanding at the end, and to answer the final reads.
	patience time.Duration
	// meanwhile runs beside the load, which stops when it returns.
	meanwhile func()
	played    time.Duration // how long that took

	// surge is how many actions have come due beyond the rate, in bursts.
	surge atomic.Int64

	history   *check.Recorder
	loop      *countingLoop
	generator *workload.Generator
}

// record plays the load, makes the final reads, and judges the history that it wrote.
func (r *recording) record(ctx context.Context) (Result, error) {
	if err := r.writeHistory(ctx); err != nil {
		return Result{}, err
	}
	r.say("checking the history")
	report, err := check.File(r.historyPath())
	return Result{Report: report, Seed: r.Seed, ConfirmedPerSecond: int(float64(report.Confirmed) / r.played.Seconds())}, err
}

// withDefaults pays through a client that has a program's defaults. Its questions still get one site's word, so that the history has each.
type withDefaults struct {
	*client.Client
	payer *client.Client
}

func (p withDefaults) Send(r client.Request) error { return p.payer.Send(r) }

func (r *recording) writeHistory(ctx context.Context) error {
	stateDir, err := os.MkdirTemp("", "kestrel-chaos-clients")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stateDir)
	var providers, auditors [protocol.Sites]*client.Client
	var connected []*client.Client
	closeClients := sync.OnceFunc(func() {
		for _, c := range connected {
			c.Close()
		}
	})
	defer closeClients()
	opening, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	for role, bySite := range map[protocol.Role]*[protocol.Sites]*client.Client{protocol.Provider: &providers, protocol.Auditor: &auditors} {
		for site := range protocol.Site(protocol.Sites) {
			c, err := r.config.Connect(opening, role, "", site)
			if err != nil {
				return err
			}
			bySite[site], connected = c, append(connected, c)
		}
	}
	var payers [protocol.Sites]clients.Provider
	for site := range protocol.Site(protocol.Sites) {
		if payers[site] = providers[site]; site%2 == 1 {
			c, err := r.config.ConnectKeeping(opening, protocol.Provider, "", site, filepath.Join(stateDir, site.String()))
			if err != nil {
				return err
			}
			payers[site], connected = withDefaults{providers[site], c}, append(connected, c)
		}
	}
	issuer, err := clients.OpenIssuer(opening, r.config, providers[0])
	if err != nil {
		return err
	}
	audit, err := clients.Insist(opening, r.patience, auditors[0].Audit)
	if err != nil {
		return fmt.Errorf("taking the opening audit: %w", err)
	}
	header := check.Header{Start: time.Now(), DoubtLimit: r.doubtLimit, ClockSlack: r.clockSlack}
	if header.Opening, err = clients.Totals(audit); err != nil {
		return err
	}
	file, err := os.Create(r.historyPath())
	if err != nil {
		return err
	}
	out := check.NewWriter(file, header)
	r.history = check.NewRecorder(header, time.Now, out)
	r.loop = &countingLoop{waiting: map[int]int{}, Loop: &clients.Loop{
		Context: ctx, Issuer: issuer,
		Provider: func(c workload.Caller) clients.Provider { return payers[c%protocol.Sites] },
		Auditor:  func(c workload.Caller) *client.Client { return auditors[c%protocol.Sites] },
	}}
	err = errors.Join(r.play(ctx, issuer), issuer.Close(ctx))
	closeClients() // late answers are recorded until then
	r.history.Close()
	for _, c := range connected {
		if disputes := c.Stats().Disputes; disputes > 0 {
			err = errors.Join(err, fmt.Errorf("%d final answers contradicted another about the same payment", disputes))
		}
	}
	return errors.Join(err, out.Close(), file.Close())
}

func (r *recording) newGenerator(issuer *clients.Issuer) (*workload.Generator, error) {
	population, err := fund.NewPopulation(fund.Plan{Seed: r.Seed, Coins: fund.MinCoins})
	if err != nil {
		return nil, err
	}
	lifetime := time.Duration(r.config.Genesis.AdmissionWindowSeconds) * time.Second * 3 / 4
	config := workload.Config{
		Cluster: r.loop, Random: rand.New(rand.NewPCG(r.Seed, 0)), Network: r.config.Genesis.Network,
		Expiry: func() int64 { return time.Now().Add(lifetime).Unix() },
		Signer: population.NewSigner(r.Seed), Payees: slices.Collect(population.Holders(0, payees)),
		Issuer: issuer.Owner, IssuerKeys: issuer.Keys, History: r.history, Remembered: oldPayments,
		BothFormats: r.config.Map().Topology.Level >= release.Stamps,
	}
	for i := 0; i < payees; i += 16 {
		config.Payees[i] = workload.TwoOfThree
	}
	g := workload.New(config)
	g.AddAuthority(issuer.Authority)
	return g, nil
}

func (r *recording) play(ctx context.Context, issuer *clients.Issuer) (err error) {
	if r.generator, err = r.newGenerator(issuer); err != nil {
		return err
	}
	r.say("minting")
	for wanted, had := 1000+2*coinSeconds*r.Rate, 0; had < wanted; had = len(r.generator.Wallets()) {
		if err := r.finish(ctx, workload.MintCoins(wanted-had)); err != nil || len(r.generator.Wallets()) == had {
			return errors.Join(errors.New("the first mint failed: nobody else may mint while this starts"), err)
		}
	}

	r.say("paying")
	playing, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	beside.Go(func() { r.showProgress(playing) })
	beside.Go(func() {
		defer stop()
		start := time.Now()
		r.meanwhile()
		r.played = time.Since(start)
	})
	for site := range workload.Caller(protocol.Sites) {
		r.keepAuditing(playing, site)
	}
	r.pace(playing)
	beside.Wait()

	// If either wait runs out, the checker reports what is missing.
	_ = r.finish(ctx, func(*workload.Action) {})
	r.say("making the final reads")
	_ = r.finish(ctx, workload.FinalReads(oldPayments))
	return ctx.Err()
}

func (r *recording) noteFault(note string) {
	r.say("%s", note)
	r.history.Fault(note)
}

// withoutMajority waits for some time, during which the history knows that nothing can settle.
func (r *recording) withoutMajority(ctx context.Context, d time.Duration) {
	sleep.For(ctx, inject.SignalTime)
	r.history.Majority(check.Lost)
	sleep.For(ctx, d)
	r.history.Majority(check.Uncertain)
}

// finish starts one more action, and waits for all to end.
func (r *recording) finish(ctx context.Context, b workload.Behaviour) error {
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	r.generator.Start(b, time.Time{}, nil)
	return r.loop.Drain(ctx, r.generator)
}

// pace starts actions at the run's rate, whatever becomes of them, until ctx ends.
// Those that come due while it is busy start late, up to maxActions of them.
func (r *recording) pace(ctx context.Context) {
	start, started := time.Now(), 0
	for ; ctx.Err() == nil; r.loop.Poll() {
		due := int(time.Since(start).Seconds()*float64(r.Rate)) + int(r.surge.Load())
		if started = max(started, due-maxActions); started >= due {
			time.Sleep(paceEvery)
		}
		for until := min(due, started+startsAtOnce); started < until; {
			behaviour, confirms := workload.Chaos.Draw(r.generator.Random)
			if started += confirms; r.generator.Active() < maxActions {
				r.generator.Start(behaviour, time.Time{}, nil)
			}
		}
	}
}

// keepAuditing audits from one site again and again, until ctx ends.
func (r *recording) keepAuditing(ctx context.Context, from workload.Caller) {
	r.loop.After(auditEvery, func() {
		if ctx.Err() == nil {
			r.generator.Start(workload.Audit(from), time.Time{}, func(*workload.Action) { r.keepAuditing(ctx, from) })
		}
	})
}

func (r *recording) showProgress(ctx context.Context) {
	for last := r.loop.confirmed.Load(); sleep.For(ctx, progressEvery); {
		confirmed := r.loop.confirmed.Load()
		r.say("%.0f confirmations a second, %d waiting", float64(confirmed-last)/progressEvery.Seconds(), r.loop.waitingUpTo(1<<30))
		last = confirmed
	}
}

// A countingLoop knows which submissions are still waiting for an answer.
type countingLoop struct {
	*clients.Loop
	confirmed atomic.Int64 // answers, so a payment may count more than once

	mu      sync.Mutex
	batch   int         // that new submissions belong to
	waiting map[int]int // unanswered submissions, by batch
}

func (l *countingLoop) Submit(from workload.Caller, p *workload.Payment, deadline time.Time, heard, done func(check.Answer)) {
	l.mu.Lock()
	batch := l.batch
	l.waiting[batch]++
	l.mu.Unlock()
	l.Loop.Submit(from, p, deadline, heard, func(answer check.Answer) {
		l.mu.Lock()
		if l.waiting[batch]--; l.waiting[batch] == 0 {
			delete(l.waiting, batch)
		}
		l.mu.Unlock()
		if answer == check.Confirmed {
			l.confirmed.Add(1)
		}
		done(answer)
	})
}

// waitingUpTo counts the unanswered submissions of a batch and all before it.
func (l *countingLoop) waitingUpTo(last int) (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for batch, waiting := range l.waiting {
		if batch <= last {
			n += waiting
		}
	}
	return n
}

// awaitAnswers waits until every submission made so far is answered, or ctx ends.
func (l *countingLoop) awaitAnswers(ctx context.Context) {
	l.mu.Lock()
	last := l.batch
	l.batch++
	l.mu.Unlock()
	for l.waitingUpTo(last) > 0 && sleep.For(ctx, pollEvery) {
	}
}
