package drill

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	// coinSeconds is how long the load can go on sending while nothing is answered.
	coinSeconds = 5
	// paymentsPerGenerator is the rate for which the load takes another goroutine.
	paymentsPerGenerator = 5000
	startsAtOnce         = 500
	// lifetime is that of a payment. It is short, so that the base has sealed outcomes.
	lifetime = 8 * time.Second
)

// plain is the traffic of every generator but the first, which has the issuer's keys and that of the chaos test.
var plain = workload.Mix{
	{Weight: 5, Confirms: 1, Behaviour: workload.Pay(1, 1)},
	{Weight: 4, Confirms: 1, Behaviour: workload.Pay(2, 2)},
	{Weight: 1, Confirms: 4, Behaviour: workload.Chain},
}

// A load is clients that live through the disaster, and never give a payment up.
type load struct {
	providers [protocol.Sites]*client.Client
	auditor   *client.Client
	journal   string // that the providers share
	answers   *answers

	paying  atomic.Bool
	busy    []atomic.Bool // by generator
	stop    func()
	running sync.WaitGroup
}

// noHistory drops the generators' own record, whose checker knows nothing of restores.
type noHistory struct{}

func (noHistory) Add(check.Event) {}

func newLoad(ctx context.Context, c *cluster.Cluster, population *fund.Population, rate int, journal string) (_ *load, err error) {
	l := &load{journal: journal, answers: newAnswers(c.Genesis.Network), busy: make([]atomic.Bool, 1+(rate-1)/paymentsPerGenerator)}
	ctx, l.stop = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			l.close()
		}
	}()
	credential, err := c.Credential(protocol.Provider, "")
	for site := protocol.Site(0); site < protocol.Sites && err == nil; site++ {
		config := c.ClientConfig(credential, site)
		config.Journal = journal
		if l.providers[site], err = client.Dial(ctx, config); err == nil {
			l.providers[site].FollowTLS(func() (*tls.Config, error) { return credential.Latest().ClientConfig(), nil })
		}
	}
	if err == nil {
		l.auditor, err = c.Connect(ctx, protocol.Auditor, "", 0)
	}
	if err != nil {
		return nil, err
	}
	issuerKeys, err := c.TrialIssuerKeys()
	if err != nil {
		return nil, err
	}
	wallets := max(min(population.Wallets, 2*coinSeconds*rate/fund.WalletCoins+100)/len(l.busy), 1)
	for i := range l.busy {
		loop := &clients.Loop{
			Context:  ctx,
			Provider: func(c workload.Caller) clients.Provider { return recorded{l.providers[c%protocol.Sites], l.answers} },
			Auditor:  func(workload.Caller) *client.Client { return l.auditor },
		}
		holders := slices.Collect(population.Holders(i*wallets, (i+1)*wallets))
		g, mix := workload.New(workload.Config{
			Cluster: loop, Random: rand.New(rand.NewPCG(population.Seed, uint64(i))), Network: c.Genesis.Network,
			Expiry: func() int64 { return time.Now().Add(l.providers[0].Info().ClockOffset + lifetime).Unix() },
			Signer: population.NewSigner(population.Seed + uint64(i)), Payees: holders, BothFormats: l.providers[0].Info().Format == money.Format3,
			Issuer: c.Genesis.Issuer(), IssuerKeys: issuerKeys[:c.Genesis.IssuerThreshold],
			History: check.NewRecorder(check.Header{Start: time.Now()}, time.Now, noHistory{}), Remembered: 4096,
		}), plain
		for _, holder := range holders {
			for index := range fund.WalletCoins {
				g.Add(holder, population.Coin(&holder, index))
			}
		}
		if i == 0 {
			g.AddAuthority(money.GenesisAuthority(c.Genesis.Network, c.Genesis.Issuer()))
			mix = workload.Chaos
		}
		l.running.Go(func() { l.pace(ctx, loop, g, mix, float64(rate)/float64(len(l.busy)), &l.busy[i]) })
	}
	return l, nil
}

func (l *load) pace(ctx context.Context, loop *clients.Loop, g *workload.Generator, mix workload.Mix, rate float64, busy *atomic.Bool) {
	for due, last := 0.0, time.Now(); sleep.For(ctx, 2*time.Millisecond); {
		loop.Poll()
		now, paying := time.Now(), l.paying.Load()
		if due, last = min(due+now.Sub(last).Seconds()*rate, startsAtOnce), now; !paying {
			due = 0
		}
		for due >= 1 {
			behaviour, confirms := mix.Draw(g.Random)
			due -= float64(confirms)
			g.Start(behaviour, time.Time{}, nil)
		}
		busy.Store(paying || g.Active() > 0)
	}
}

// idle reports whether every payment has had its answer.
func (l *load) idle() bool {
	for i := range l.busy {
		if l.busy[i].Load() {
			return false
		}
	}
	return true
}

// follows reports whether new payments get expiries beyond a log time.
func (l *load) follows(logTime int64) bool {
	return time.Now().Add(l.providers[0].Info().ClockOffset+lifetime/2).Unix() > logTime
}

// awaitJournals waits until the clients have written every confirmation that they hold.
func (l *load) awaitJournals(ctx context.Context) error {
	wanted := l.answers.confirmedSends.Load()
	return await(ctx, "the clients' journals", func() bool {
		var kept int64
		for claim, err := range client.ReadJournal(l.journal, time.Time{}) {
			if err == nil && !claim.Unanswered {
				kept++
			}
		}
		return kept >= wanted
	})
}

func (l *load) close() {
	l.stop()
	l.running.Wait()
	for _, c := range append(l.providers[:], l.auditor) {
		if c != nil {
			c.Close()
		}
	}
}
