package bench

import (
	"cmp"
	"context"
	"io"
	"time"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/bench/load"
	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
)

// faultTime returns when a run's one fault is to begin and end. A fault of the load keeps to whole seconds.
func (l *Local) faultTime(phases []figures.Phase) figures.Trouble {
	began := time.Duration(figures.Seconds(phases)) * time.Second / 3
	lasts := cmp.Or(l.FaultFor, began)
	if l.Fault == fault.Overload || l.Fault == fault.Flood {
		began, lasts = began.Truncate(time.Second), max(lasts.Truncate(time.Second), time.Second)
	}
	return figures.Trouble{Began: began, Ended: began + lasts}
}

// testScarcity makes the load that the faults of [fault.Scarcity] call for.
func (l *Local) testScarcity(options *Options) {
	if !l.Impatient {
		options.Patience = load.UntilExpiry
	}
	seconds, when := int64(2*coinSeconds), l.faultTime(options.Phases)
	switch l.Fault {
	case fault.Overload:
		options.Overloads = append(options.Overloads, when)
		seconds *= 2
	case fault.Flood: // which may use up a wallet with each payment that it gives up
		seconds += 2 * fault.OverloadFactor * (coinSeconds/3 + int64((when.Ended-when.Began)/time.Second))
	}
	l.Coins = cmp.Or(l.Coins, max(int64(options.PeakRate())*seconds, fund.MinCoins))
}

// A flood is the provider of [fault.Flood]. It is a run of its own, beside the one that is measured.
type flood struct {
	run
	beside *run
	local  *local.Cluster
}

func (l *Local) newFlood(c *local.Cluster, beside *run) *flood {
	when := l.faultTime(beside.Phases)
	phase := figures.Phase{Workload: "retail", Rate: fault.OverloadFactor * beside.PeakRate(), Seconds: int((when.Ended - when.Began) / time.Second)}
	if beside.Phones() { // whose are the only coins
		phase.Workload = workload.Phones
	}
	return &flood{local: c, beside: beside, run: run{cluster: c.Config, Options: Options{SplitShard: -1, Config: load.Config{
		Seed: beside.Seed + 1, Phases: []figures.Phase{phase}, Sites: beside.Sites, Share: 1,
		Patience: figures.Promised, MaxInFlight: beside.MaxInFlight, Progress: io.Discard,
	}}}}
}

// prepareBoth gives the measured run a provider at each site, so that none of them is nearly as busy as the flood's.
func (f *flood) prepareBoth(ctx context.Context) error {
	issue := func(to *run, name string) error {
		to.Credentials = append(to.Credentials, f.cluster.CredentialPath(protocol.Provider, name))
		if _, err := f.local.Kestrel(ctx, "credential", "issue", "provider", name); err != nil {
			return err
		}
		_, err := f.local.Kestrel(ctx, "credential", "limit", name, "0")
		return err
	}
	err := issue(&f.run, "flooder")
	for site := range protocol.Site(protocol.Sites) {
		err = cmp.Or(err, issue(f.beside, "bank-"+site.String()))
	}
	if err = cmp.Or(err, f.local.AwaitMap(ctx)); err != nil {
		return err
	}
	f.beside.Share = 1.0 / 3
	if err := f.beside.prepare(ctx, false); err != nil {
		return err
	}
	return f.prepare(ctx, false)
}

// addTo checks the flood's answers, and adds them to the measured run's record.
func (f *flood) addTo(ctx context.Context, record *figures.Record) error {
	own, err := f.load.Finish(ctx)
	*record.Part(figures.FlooderPart) = append(make(figures.Series, own.Start.Sub(record.Start)/time.Second), own.All...)
	record.Wrong, record.WrongExamples = record.Wrong+own.Wrong, append(record.WrongExamples, own.WrongExamples...)
	return err
}
