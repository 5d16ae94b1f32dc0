package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

const progressEvery = 5 * time.Second

// A run is one recording of the load against a cluster.
type run struct {
	Options
	config *cluster.Cluster

	doubtLimit, clockSlack time.Duration
	// patience bounds each wait for the cluster: to start, to answer what is
	// outstanding at the end, and to answer the final reads.
	patience time.Duration
	// meanwhile runs beside the load, which stops when it returns.
	meanwhile func(context.Context, *load)
	played    time.Duration // how long that took
}

// record plays the load, makes the final reads, and judges the history that it wrote.
func (r *run) record(ctx context.Context) (Result, error) {
	file, err := os.Create(r.historyPath())
	if err != nil {
		return Result{}, err
	}
	defer file.Close()
	if err := r.writeHistory(ctx, file); err != nil {
		return Result{}, err
	}
	r.say("checking the history")
	report, err := check.File(r.historyPath())
	return Result{Report: report, Seed: r.Seed, ConfirmedPerSecond: int(float64(report.Confirmed) / r.played.Seconds())}, err
}

func (r *run) writeHistory(ctx context.Context, file *os.File) (err error) {
	l, err := r.newLoad()
	if err != nil {
		return err
	}
	var out *check.Writer
	defer func() {
		// Late answers are recorded until the clients are closed.
		for _, t := range l.tellers {
			if t != nil {
				t.close()
			}
		}
		if out != nil {
			err = errors.Join(err, out.Close())
		}
	}()
	header, err := r.open(ctx, l)
	if err != nil {
		return err
	}
	out = check.NewWriter(file, header)
	l.history = check.NewRecorder(header, time.Now, out)
	for _, t := range l.tellers {
		t.history, t.tally, t.stage = l.history, l.tally, l.stage
	}
	return r.asIssuer(l, func() error { return r.act(ctx, l) })
}

func (r *run) newLoad() (*load, error) {
	genesis := &r.config.Genesis
	keys, err := r.config.TrialIssuerKeys()
	if err != nil {
		return nil, fmt.Errorf("the load mints its own coins, so it needs the issuer's keys beside the cluster file: %w", err)
	}
	l := &load{
		network:  genesis.Network,
		lifetime: time.Duration(genesis.AdmissionWindowSeconds) * time.Second * 3 / 4,
		rate:     r.Rate,
		rng:      rand.New(rand.NewPCG(r.Seed, 0)),
		issuer:   &holder{genesis.Issuer(), keys[:genesis.IssuerThreshold]},
		stage:    newStage(),
		tally:    &tally{waiting: map[int]int{}},
	}
	l.holders, err = newHolders(l.rng, holderCount)
	return l, err
}

// open connects the tellers, and takes the audit from which the history counts.
func (r *run) open(ctx context.Context, l *load) (header check.Header, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	for site := range protocol.Site(protocol.Sites) {
		if l.tellers[site], err = connect(ctx, r.config, site); err != nil {
			return header, err
		}
	}
	for {
		audit, err := l.tellers[0].auditor.Audit(ctx)
		if err == nil {
			header = check.Header{Start: time.Now(), DoubtLimit: r.doubtLimit, ClockSlack: r.clockSlack}
			header.Opening, err = totalsOf(audit)
			return header, err
		}
		if !sleep.For(ctx, pollEvery) {
			return header, fmt.Errorf("taking the opening audit: %w", err)
		}
	}
}

// asIssuer lends the load the authority coin from the issuer's wallet, and puts
// the latest one back, so that others can mint afterwards.
func (r *run) asIssuer(l *load, act func() error) error {
	w, err := wallet.OpenOrCreate(r.config.IssuerWalletPath(), l.network, l.issuer.owner)
	if err != nil {
		return err
	}
	authority, err := w.Authority()
	if err != nil {
		return errors.Join(err, w.Close())
	}
	existing := l.history.Declare(check.Payment{Kind: check.Existing, Outputs: 1})
	l.authority = coin{authority, check.Coin{Payment: existing}, l.issuer}
	err = act()
	return errors.Join(err, w.SetAuthority(l.authority.Coin), w.Close())
}

func (r *run) act(ctx context.Context, l *load) error {
	r.say("minting")
	funding, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	var err error
	if l.stage.play(func() { err = l.fund(funding) }); err != nil {
		return err
	}

	r.say("paying")
	scenes, abandon := context.WithCancel(ctx)
	defer abandon()
	playing, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { l.play(scenes, playing.Done()) })
	running.Go(func() { r.showProgress(playing, l) })
	for _, at := range l.tellers {
		running.Go(func() { l.watchSupply(playing, at) })
	}
	start := time.Now()
	r.meanwhile(ctx, l)
	r.played = time.Since(start)
	stop()
	running.Wait()
	defer time.AfterFunc(r.patience, abandon).Stop()
	l.scenes.Wait()

	r.say("making the final reads")
	reading, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	l.stage.play(func() { l.finalReads(reading) })
	return ctx.Err()
}

func (r *run) showProgress(ctx context.Context, l *load) {
	for last := l.tally.confirmed.Load(); sleep.For(ctx, progressEvery); {
		confirmed := l.tally.confirmed.Load()
		r.say("%.0f confirmations a second, %d waiting", float64(confirmed-last)/progressEvery.Seconds(), l.tally.unanswered())
		last = confirmed
	}
}
