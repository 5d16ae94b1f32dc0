// Package load offers a cluster payments at a set rate, and checks every answer.
//
// The load is open loop: a payment comes due whatever became of those before it,
// and its wait runs from then, so a stall anywhere, the generator included, shows
// in the figures. The generator spends only coins that it knows to be unspent and
// its own. So it knows the right answer to everything that it sends: a payment
// must be confirmed, and of a set of rivals exactly one.
//
// The work is split into lanes, which share little but the record. Each has a
// goroutine, a client at one site, and a ledger of bounded size.
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/load/figures"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// laneRate is the most payments a second that one lane is given. It could manage
// several times as many, and needs that to catch up after a pause.
const laneRate = 40_000

// A Provider is what the generator uses of a [client.Client].
type Provider interface {
	Info() client.Info
	Send(client.Request) error
	Outcomes(context.Context, ...money.Ref) ([]client.Result, error)
	Coins(context.Context, ...money.Coin) ([]api.CoinState, error)
}

// send sees that Done is called exactly once, also if the client has no room for the payment.
func send(provider Provider, request client.Request) {
	if provider.Send(request) != nil {
		request.Done(client.Result{Reason: api.Reason_REASON_OVERLOADED})
	}
}

// An Issuer mints and redeems.
type Issuer interface {
	// Mint submits a mint of one coin, which follows the authority coin.
	// After an error it may or may not have settled.
	Mint(ctx context.Context, to money.Owner, amount uint64) (money.ID, client.Result, error)
	// Sign adds the issuer's signatures to a redemption.
	Sign(*money.Payment)
}

// A Target is the cluster to load.
type Target struct {
	Network money.Network
	// Connect returns a new client at a site. Side traffic may use another credential.
	Connect func(site protocol.Site, side bool) (Provider, error)
	// Audit is nil if audits are left to another generator.
	Audit func(context.Context) (*api.Audit, error)
	// Issuer is nil if another generator mints and redeems.
	Issuer Issuer
	// Funding is nil if the cluster started empty.
	Funding *fund.Plan
	// Private says that nobody else uses the cluster, so even its count of coins is known.
	Private bool
}

// Config describes the load.
type Config struct {
	Seed   uint64
	Phases []figures.Phase
	Sites  []protocol.Site // where the providers are

	// Share is the part of the unclaimed genesis coins that the run may use up.
	Share float64
	// Patience is how long after it was due a payment is given up.
	Patience time.Duration
	// MaxInFlight bounds memory. A payment that comes due beyond it is never answered.
	MaxInFlight int

	// Prolong, if set, is asked at the end of the last phase whether to add another
	// second to it. It must not block.
	Prolong func() bool

	Side     SideKind
	SideRate int // requests a second
	// AuditEvery is the pause between audits under load, or zero for none.
	AuditEvery time.Duration
	// NewSplitter, if set, is called for each lane. It returns a function that
	// names the part of the figures to which a payment belongs.
	NewSplitter func() func(*money.Payment) string
	Progress    io.Writer
}

// Check refuses a load that cannot be made.
func (c *Config) Check() error {
	for _, phase := range c.Phases {
		if _, ok := workloads[phase.Workload]; !ok {
			return fmt.Errorf("%q is not a workload: use retail, payday, conflict or pairs", phase.Workload)
		}
		if phase.Rate < 1 || phase.Seconds < 1 {
			return errors.New("the rate must be at least 1, and the duration at least 1s")
		}
	}
	switch {
	case len(c.Phases) == 0 || len(c.Sites) == 0:
		return errors.New("a load needs a phase and a site")
	case c.Share <= 0 || c.Share > 1:
		return errors.New("the share of the coins must be above 0 and at most 1")
	case c.Patience <= 0 || c.MaxInFlight < 1:
		return errors.New("patience, and the most payments in flight, must be above zero")
	case c.SideRate < 0 || c.SideRate > 0 && !slices.Contains(sideKinds, c.Side):
		return fmt.Errorf("side traffic needs a rate above zero and one of the kinds %s", sideKinds)
	}
	return nil
}

// PeakRate returns the highest rate of any phase.
func (c *Config) PeakRate() int {
	peak := 0
	for _, phase := range c.Phases {
		peak = max(peak, phase.Rate)
	}
	return peak
}

func (c *Config) payments() int {
	total := 0
	for _, phase := range c.Phases {
		total += phase.Rate * phase.Seconds
	}
	return total
}

func (c *Config) has(workload string) bool {
	return slices.ContainsFunc(c.Phases, func(p figures.Phase) bool { return p.Workload == workload })
}

// A Generator makes one run: [Prepare], then Drive, then Finish.
type Generator struct {
	Config
	target     Target
	population *fund.Population
	merchants  []fund.Holder
	supply     *supply
	recent     *recent // nil without side traffic
	opening    *api.Audit
	start      time.Time

	providers []Provider // one for each lane
	rivals    []Provider
	sides     []Provider
	lanes     []*lane

	mu     sync.Mutex
	record *figures.Record
	ended  bool // the last phase will not be prolonged again
}

// Prepare connects to a cluster and gets the coins that the load will spend.
func Prepare(ctx context.Context, target Target, config Config) (*Generator, error) {
	if err := config.Check(); err != nil {
		return nil, err
	}
	g := &Generator{Config: config, target: target}
	g.record = &figures.Record{Version: figures.Version, Seed: g.Seed, Phases: slices.Clone(g.Phases)}
	if err := g.populate(); err != nil {
		return nil, err
	}
	if err := g.connect(ctx); err != nil {
		return nil, fmt.Errorf("reaching the cluster: %w", err)
	}
	if lifetime := time.Until(time.Unix(g.providers[0].Info().Expiry(), 0)); g.Patience > lifetime {
		return nil, fmt.Errorf("this cluster's payments expire after %s: be less patient than that", lifetime.Truncate(time.Second))
	}
	if err := g.stock(ctx); err != nil {
		return nil, fmt.Errorf("getting coins to spend: %w", err)
	}
	for i, provider := range g.providers {
		g.lanes = append(g.lanes, newLane(g, i, provider))
	}
	return g, g.auditOpening(ctx)
}

func (g *Generator) populate() (err error) {
	// A cluster that started empty has no population, so one is made up for it.
	const unfundedCoins = 4_000_000
	plan := fund.Plan{Seed: g.Seed, Coins: unfundedCoins}
	if g.target.Funding != nil {
		plan = *g.target.Funding
	}
	if g.population, err = fund.NewPopulation(plan); err != nil {
		return err
	}
	first := g.population.Wallets
	g.merchants = slices.Collect(g.population.Holders(first, first+g.population.Merchants))
	return nil
}

func (g *Generator) connect(ctx context.Context) (err error) {
	lanesAtSite := (g.PeakRate()-1)/(len(g.Sites)*laneRate) + 1
	if g.providers, err = g.connectAt(ctx, slices.Repeat(g.Sites, lanesAtSite), false); err != nil {
		return err
	}
	if g.has("conflict") {
		sites := make([]protocol.Site, rivalsInSet)
		for i := range sites {
			sites[i] = protocol.Site(i % protocol.Sites)
		}
		if g.rivals, err = g.connectAt(ctx, sites, false); err != nil {
			return err
		}
	}
	if g.SideRate > 0 {
		g.recent = new(recent)
		g.sides, err = g.connectAt(ctx, g.Sites, true)
	}
	return err
}

// connectAt also asks each client a question, so that the run times no handshake.
func (g *Generator) connectAt(ctx context.Context, sites []protocol.Site, side bool) ([]Provider, error) {
	providers, errs := make([]Provider, len(sites)), make([]error, len(sites))
	anyCoin := []money.Coin{g.population.Coin(&g.merchants[0], 0)}
	var wg sync.WaitGroup
	for i, site := range sites {
		if providers[i], errs[i] = g.target.Connect(site, side); errs[i] == nil {
			wg.Go(func() { _, errs[i] = lookUp(ctx, providers[i], anyCoin) })
		}
	}
	wg.Wait()
	for _, err := range errs {
		if err != nil {
			return nil, err
		}
	}
	return providers, nil
}

// Drive offers the load from a start time, and returns once every payment has
// been answered or given up.
func (g *Generator) Drive(ctx context.Context, start time.Time) error {
	wait := time.Until(start)
	if wait < 0 {
		return fmt.Errorf("the start time passed %s ago, during preparation: choose a later one", -wait.Round(time.Millisecond))
	}
	g.start, g.record.Start = time.Now().Add(wait), start // by the monotonic clock
	if !sleep.For(ctx, wait) {
		return ctx.Err()
	}
	cpuBefore := processCPU()
	watching, stopWatching := context.WithCancel(ctx)
	var work, watcher sync.WaitGroup
	for _, lane := range g.lanes {
		work.Go(func() { lane.run(ctx) })
	}
	for _, provider := range g.sides {
		work.Go(func() { g.sendSide(ctx, provider) })
	}
	work.Go(func() { g.auditUnderLoad(ctx) })
	watcher.Go(func() { g.watch(watching) })
	work.Wait()
	stopWatching()
	watcher.Wait()
	g.record.GeneratorCPU = (processCPU() - cpuBefore).Seconds()
	return ctx.Err()
}

// Finish compares the cluster with the ledger, and returns the run's record.
func (g *Generator) Finish(ctx context.Context) (*figures.Record, error) {
	g.record.All.At(g.length() - 1) // a slow load may leave the last second empty
	return g.record, errors.Join(g.checkCoins(ctx), g.auditClosing(ctx))
}

// now is the time since the start of the load.
func (g *Generator) now() time.Duration { return time.Since(g.start) }

func (g *Generator) length() time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return time.Duration(g.record.Seconds()) * time.Second
}

// phaseAt returns the phase of a second, or false if the load has ended by then.
func (g *Generator) phaseAt(second int) (figures.Phase, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	phases := g.record.Phases
	if second == g.record.Seconds() && !g.ended {
		if g.ended = g.Prolong == nil || !g.Prolong(); !g.ended {
			phases[len(phases)-1].Seconds++
		}
	}
	for _, phase := range phases {
		if second -= phase.Seconds; second < 0 {
			return phase, true
		}
	}
	return figures.Phase{}, false
}

func (g *Generator) note(change func(*figures.Record)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change(g.record)
}

func (g *Generator) wrong(format string, args ...any) {
	g.note(func(r *figures.Record) { r.NoteWrong(format, args...) })
}
