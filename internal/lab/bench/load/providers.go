package load

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

const (
	// Among manyProviders or more, the busiest sends half of the load.
	manyProviders = 10_000
	// dialsAtOnce keeps a run's preparation from being a flood of handshakes.
	dialsAtOnce = 128
	// streamsOpenAfter is how long a client takes to open its streams, if it sends nothing. Real providers do not all start with their first payments.
	streamsOpenAfter = 4 * time.Second
)

// A Caller says as whom a client connects, and where it is at home.
type Caller struct {
	Site protocol.Site
	// Provider is a number from 0, or one of the two below.
	Provider int
}

// UsualProvider sends a load that has no [Config.Providers], and ExtraProvider its extra traffic.
const UsualProvider, ExtraProvider = -1, -2

// A Place is that of one generator among those that share [Config.Providers]. All must offer each of their sites the same rate.
type Place struct {
	// Sites are those of all the generators. By default they are this one's own.
	Sites []protocol.Site
	// This is generator Number, from 0, of AtEachSite. By default it is the only one.
	Number, AtEachSite int
}

// A share is the part of a load that one client of a provider sends.
type share struct {
	provider int
	weight   float64
}

// zipf returns the shares of n providers, the largest first.
func zipf(n int) []share {
	shares := make([]share, n)
	for i := range shares {
		shares[i] = share{i, 1 / float64(i+1)}
	}
	if n >= manyProviders {
		shares[0].weight = weightOf(shares[1:])
	}
	return shares
}

func weightOf(shares []share) (total float64) {
	for _, s := range shares {
		total += s.weight
	}
	return total
}

// deal divides some shares into piles of equal weight, and of about equal length. A share that
// would fill over half a pile is split, as a large bank has clients at several sites.
func deal(shares []share, count int) [][]share {
	full := weightOf(shares) / float64(count)
	piles, weights, slack := make([][]share, count), make([]float64, count), full*1e-9
	for _, s := range shares {
		piece := s.weight / math.Ceil(2*s.weight/(full+slack))
		for left := s.weight; left > slack; {
			i := slices.Index(weights, slices.Min(weights))
			taken := min(piece, left, max(full-weights[i], slack))
			if n := len(piles[i]); n == 0 || piles[i][n-1].provider != s.provider {
				piles[i] = append(piles[i], share{provider: s.provider})
			}
			piles[i][len(piles[i])-1].weight += taken
			weights[i], left = weights[i]+taken, left-taken
		}
	}
	return piles
}

// sharesOf returns the clients of each crowd. Crowds take the sites in turn.
func (c *Config) sharesOf(crowdsAtSite int) [][]share {
	shares := slices.Repeat([][]share{{{UsualProvider, 1}}}, crowdsAtSite*len(c.Sites))
	if c.Providers == 0 {
		return shares
	}
	sites := c.Place.Sites
	if sites == nil {
		sites = c.Sites
	}
	generators := deal(zipf(c.Providers), len(sites)*cmp.Or(c.Place.AtEachSite, 1))
	for i, site := range c.Sites {
		for n, pile := range deal(generators[c.Place.Number*len(sites)+slices.Index(sites, site)], crowdsAtSite) {
			shares[n*len(c.Sites)+i] = pile
		}
	}
	return shares
}

// A crowd is some providers' clients at one site. It gives each request to one of them, by their shares.
type crowd struct {
	members []clients.Provider
	ends    []float64 // the running totals of their shares
}

func (c *crowd) draw() clients.Provider {
	if len(c.members) == 1 {
		return c.members[0]
	}
	return c.members[sort.SearchFloat64s(c.ends, rand.Float64()*c.ends[len(c.ends)-1])]
}

func (c *crowd) Info() client.Info           { return c.members[0].Info() }
func (c *crowd) Send(r client.Request) error { return c.draw().Send(r) }

func (c *crowd) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	return c.draw().Outcomes(ctx, refs...)
}

func (c *crowd) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return c.draw().Coins(ctx, coins...)
}

// connectAt returns a crowd of one provider at each of some sites.
func (l *Load) connectAt(ctx context.Context, sites []protocol.Site, provider int) ([]*crowd, error) {
	return l.connectCrowds(ctx, sites, slices.Repeat([][]share{{{provider, 1}}}, len(sites)))
}

// connectCrowds also asks each client a question, so that the run times no handshake.
func (l *Load) connectCrowds(ctx context.Context, sites []protocol.Site, shares [][]share) ([]*crowd, error) {
	crowds, anyCoin := make([]*crowd, len(sites)), l.population.Coin(&l.merchants[0], 0)
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(dialsAtOnce)
	for i, site := range sites {
		c, total := &crowd{members: make([]clients.Provider, len(shares[i]))}, 0.0
		for n, s := range shares[i] {
			total += s.weight
			c.ends = append(c.ends, total)
			dials.Go(func() (err error) {
				if err = ctx.Err(); err != nil {
					return err
				}
				if c.members[n], err = l.target.Connect(Caller{site, s.provider}); err == nil {
					_, err = clients.Unspent(ctx, c.members[n], anyCoin)
				}
				return err
			})
		}
		crowds[i] = c
	}
	return crowds, dials.Wait()
}

// payeeOf draws the provider of one whom the i'th worker has paid. It is at another of this generator's sites. If there is none,
// it is at the same, since a client that was at home far from its machine would misreport the wait. It still asks a second site.
func (l *Load) payeeOf(i int) clients.Provider {
	if others := len(l.Sites) - 1; others > 0 {
		i = (i + 1 + rand.IntN(others)) % len(l.providers)
	}
	return l.providers[i].draw()
}
