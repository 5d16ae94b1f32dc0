//go:build long || tooling

package gateway

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/sender"
	"kestrel.example/kestrel/money"
)

// settleTime is how long a distantCore takes over a payment.
const settleTime = 150 * time.Millisecond

// A distantCore is one validator's way to the ledger that all share.
type distantCore struct {
	*fakeCore
	extra  atomic.Int64 // that it takes, as a duration
	copies *atomic.Int64

	slowLookUps atomic.Pointer[atomic.Int64] // if set, counts them, and has each take longer than a silence
}

func (c *distantCore) Lookup(hashes []protocol.Hash, reply func(int, protocol.CoinState)) {
	count := c.slowLookUps.Load()
	if count == nil {
		c.fakeCore.Lookup(hashes, reply)
		return
	}
	count.Add(int64(len(hashes)))
	time.AfterFunc(sender.SilentAfter+settleTime/2, func() { c.fakeCore.Lookup(hashes, reply) })
}

func (c *distantCore) Submit(swaps []protocol.Swap, age time.Duration, reply func(int, protocol.Answer), retried func(int, int)) {
	c.copies.Add(int64(len(swaps)))
	swaps = append([]protocol.Swap(nil), swaps...)
	time.AfterFunc(settleTime+time.Duration(c.extra.Load()), func() { c.fakeCore.Submit(swaps, age, reply, retried) })
}

func (c *distantCore) Await(refs []protocol.Ref, reply func(int, protocol.Answer)) {
	refs = append([]protocol.Ref(nil), refs...)
	time.AfterFunc(settleTime+50*time.Millisecond+time.Duration(c.extra.Load()), func() { c.Ask(refs, reply) })
}

// A Payer is a provider's client.
type Payer interface {
	Send(client.Request) error
	Info() client.Info
	Close()
}

// fiveSites is the Go client and two real gateways at each site, on a fake clock. Site a is its home.
type fiveSites struct {
	*rig
	client                Payer
	config                client.Config
	gateways              []*Gateway
	cores                 map[protocol.Node]*distantCore
	lost                  map[protocol.Node]*atomic.Bool // its packets vanish
	conns, writes, copies atomic.Int64
	dials                 atomic.Int64
	dialled               sync.Map // the nodes
}

func withFiveSites(t *testing.T, test func(*testing.T, *fiveSites)) {
	memnet.Run(t, func(t *testing.T) {
		var hosts []cluster.Host
		for site := range protocol.Site(protocol.Sites) {
			hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
		}
		layout := layout
		layout.Validators = 2
		c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, 7000))}))
		s := &fiveSites{cores: map[protocol.Node]*distantCore{}, lost: map[protocol.Node]*atomic.Bool{}}
		ledger, nodes, addresses := &fakeCore{settled: map[protocol.Ref]bool{}, unspent: map[protocol.Hash]bool{}}, map[string]protocol.Node{}, map[protocol.Node]string{}
		var serving sync.WaitGroup
		t.Cleanup(func() { serving.Wait(); time.Sleep(time.Minute) }) // for the last calls to end
		for _, node := range c.NodesOf(protocol.Validator) {
			l, endpoint := must(memnet.Listen(t)), c.Endpoint(node)
			nodes[endpoint.Address(endpoint.APIPort)], addresses[node] = node, l.Addr().String()
			s.cores[node], s.lost[node] = &distantCore{fakeCore: ledger, copies: &s.copies}, new(atomic.Bool)
			g := New(Config{
				Cluster: c, Self: node, Credential: must(c.NodeCredential(node)), Keys: must(c.CoinKeys(node)),
				Core: s.cores[node], Replicas: eagerReplicas{}, Log: slog.New(slog.DiscardHandler),
			})
			s.rig, s.gateways = &rig{TB: t, Gateway: g, cluster: c, core: ledger}, append(s.gateways, g)
			serving.Go(func() { g.Serve(t.Context(), l) })
		}
		config, dial := c.ClientConfig(must(c.Credential(protocol.Provider, "")), 0), memnet.Dialer(t)
		config.OneSite, config.Dial = false, func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, addresses[nodes[address]])
			if err != nil {
				return nil, err
			}
			s.conns.Add(1)
			s.dials.Add(1)
			s.dialled.Store(nodes[address], true)
			return &watchedConn{Conn: conn, sites: s, lost: s.lost[nodes[address]]}, nil
		}
		goClient := must(client.Dial(t.Context(), config))
		defer goClient.Close()
		s.client, s.config = goClient, config
		time.Sleep(10 * time.Second)
		test(t, s)
	})
}

type watchedConn struct {
	net.Conn
	sites  *fiveSites
	lost   *atomic.Bool
	closed atomic.Bool
}

func (c *watchedConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || !c.lost.Load() {
			c.sites.writes.Add(1)
			return n, err
		}
	}
}

func (c *watchedConn) Write(b []byte) (int, error) {
	if c.lost.Load() {
		return len(b), nil
	}
	c.sites.writes.Add(1)
	return c.Conn.Write(b)
}

func (c *watchedConn) Close() error {
	if !c.closed.Swap(true) {
		c.sites.conns.Add(-1)
	}
	return c.Conn.Close()
}

// pay offers payments at intervals, and returns the longest wait once all are confirmed.
func (s *fiveSites) pay(count int, every time.Duration) (longest time.Duration) {
	var answered sync.WaitGroup
	for range count {
		began := time.Now()
		answered.Add(1)
		must(0, s.client.Send(client.Request{Payment: s.payment().Encode(), Deadline: began.Add(time.Minute), Done: func(r client.Result) {
			if longest = max(longest, time.Since(began)); !r.Confirmed() {
				s.Errorf("a payment is %v", r)
			}
			answered.Done()
		}}))
		time.Sleep(every)
	}
	answered.Wait()
	return longest
}

func (s *fiveSites) loseSites(lost bool, sites ...protocol.Site) {
	for node := range s.lost {
		for _, site := range sites {
			if node.Site == site {
				s.lost[node].Store(lost)
			}
		}
	}
}

func TestAClientsConnectionsAndHeartbeatsFollowItsLoad(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		expectIdle := func(when string) {
			s.writes.Store(0)
			if time.Sleep(30 * time.Second); s.conns.Load() != protocol.Sites+1 || s.writes.Load() > 30*4 { // the sixth is for the roll
				t.Errorf("%s it has %d connections, with %d packets in 30 s", when, s.conns.Load(), s.writes.Load())
			}
		}
		expectIdle("at first")
		s.writes.Store(0)
		if wait := s.pay(20, 500*time.Millisecond); wait > 2*settleTime || s.copies.Load() != 20 || s.writes.Load() > 20*7 {
			t.Errorf("20 payments take up to %v, %d copies and %d packets", wait, s.copies.Load(), s.writes.Load())
		}
		s.writes.Store(0)
		if wait := s.pay(1050, time.Second/350); wait > 2*settleTime || s.conns.Load() != protocol.Sites+1 || s.writes.Load() > 1050 {
			t.Errorf("350 a second take up to %v, %d connections and %d packets", wait, s.conns.Load(), s.writes.Load())
		}
		wait := s.pay(2400, time.Millisecond/4)
		if time.Sleep(3 * time.Second); wait > 2*settleTime || s.conns.Load() != 2+4*4 {
			t.Errorf("a burst takes up to %v, on %d connections", wait, s.conns.Load())
		}
		time.Sleep(100 * time.Second)
		expectIdle("after the burst")
		if wait := s.pay(4, time.Second); wait > 2*settleTime || s.copies.Load() != 3474 {
			t.Errorf("the next payments take up to %v, and there have been %d copies of 3474", wait, s.copies.Load())
		}
	})
}

// Thousands of clients meet the same trouble at once.
func TestAQuietClientSendsLessWhileItsPaymentsAreLate(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		const payments, every = 1000, 5 * time.Millisecond
		s.writes.Store(0)
		s.pay(payments, every)
		calm := s.writes.Swap(0)
		for _, core := range s.cores {
			core.extra.Store(int64(time.Second))
		}
		if s.pay(payments, every); s.writes.Load() > calm || s.copies.Load() > 2*payments+payments/10 {
			t.Errorf("late payments take %d packets, prompt ones %d, and both %d copies", s.writes.Load(), calm, s.copies.Load())
		}
	})
}

func TestAFewCoinsAreLookedUpOnTheStreamsOfTwoSites(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		p, never := s.payment(), s.payment()
		goClient := s.client.(*client.Client)
		must(goClient.Submit(t.Context(), p.Encode()))
		look := func(when string, within time.Duration) {
			began := time.Now()
			got, err := goClient.Coins(t.Context(), never.Coin(never.ID(), 0), p.Coin(p.ID(), 0))
			if !slices.Equal(got, []api.CoinState{api.CoinState_COIN_STATE_ABSENT, api.CoinState_COIN_STATE_UNSPENT}) || time.Since(began) > within {
				t.Errorf("%s the states are %v after %v: %v", when, got, time.Since(began), err)
			}
		}
		look("in calm", settleTime)
		for _, g := range s.gateways {
			g.callers.mu.Lock()
			for _, a := range g.callers.accounts {
				if _, called := a.handlers.Load(apiconnect.ProviderServiceCoinsProcedure); called {
					t.Errorf("%v has had a call", g.config.Self)
				}
			}
			g.callers.mu.Unlock()
		}
		s.loseSites(true, 0, 1)
		look("without two sites", sender.SilentAfter+settleTime)
		s.loseSites(true, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if got, err := goClient.Coins(ctx, p.Coin(p.ID(), 0)); err == nil {
			t.Errorf("one site's word gives %v", got)
		}
	})
}

func TestQuestionsThatAreAllSlowGoToOnlyTwoSites(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		var asked atomic.Int64
		for _, core := range s.cores {
			core.slowLookUps.Store(&asked)
		}
		p := s.payment()
		for range 2 { // the first time, it has yet to learn
			asked.Store(0)
			for range 12 {
				must(s.client.(*client.Client).Coins(t.Context(), p.Coin(p.ID(), 0)))
				time.Sleep(200 * time.Millisecond)
			}
		}
		if asked.Load() != 2*12 {
			t.Errorf("12 look-ups were put to %d sites", asked.Load())
		}
	})
}

// The client has heard no heartbeat that could tell it which sites are lost.
func TestAQuietClientLeavesTwoLostSitesAtOnceAndComesBack(t *testing.T) {
	for _, lost := range [][]protocol.Site{{0, 1}, {1, 2}, {0, 4}} {
		for _, every := range []time.Duration{50 * time.Millisecond, 3 * time.Second} {
			withFiveSites(t, func(t *testing.T, s *fiveSites) {
				s.loseSites(true, lost...)
				if wait := s.pay(10, every); wait > sender.SilentAfter+3*settleTime {
					t.Errorf("without %v, a payment of one every %v takes %v", lost, every, wait)
				}
				time.Sleep(20 * time.Second)
				s.loseSites(false, lost...)
				time.Sleep(30 * time.Second)
				s.loseSites(true, 3, 2+2*(lost[1]%4/2))
				if wait := s.pay(4, every); wait > sender.SilentAfter+3*settleTime {
					t.Errorf("once %v are back, and others lost, it takes %v", lost, wait)
				}
			})
		}
	}
}

func TestAQuietClientLeavesASlowValidatorAndSeldomProbes(t *testing.T) {
	for _, every := range []time.Duration{25 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second} {
		withFiveSites(t, func(t *testing.T, s *fiveSites) {
			for node, core := range s.cores {
				if node.Site == 0 {
					core.extra.Store(int64(2500 * time.Millisecond))
				}
			}
			count := int(12 * time.Second / every)
			if wait := s.pay(count, every); wait > 1500*time.Millisecond || s.copies.Load() > int64(count*4/3+40) {
				t.Errorf("%d payments take up to %v, and %d copies", count, wait, s.copies.Load())
			}
		})
	}
}

func TestAQuietClientTakesTheOtherValidatorOfASite(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		for node := range s.dialled.Range {
			s.lost[node.(protocol.Node)].Store(true)
		}
		if wait := s.pay(1, 0); wait > 3*sender.Probation {
			t.Errorf("a payment takes %v", wait)
		}
	})
}

func TestAQuietClientLearnsOfANewMapInSeconds(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		issuer := payer.Owner()
		s.changeMap(func(m *clustermap.Map) error { m.Topology.Issuer = issuer; return nil })
		if time.Sleep(4 * time.Second); s.client.Info().Successor != issuer {
			t.Error("it has not learnt of the new issuer")
		}
	})
}

// CheckStallAndLoss has the cluster first stall, as in an election, and then lose any two sites. Its caller is in another package, since the lab imports this one.
func CheckStallAndLoss(t *testing.T, dial func(context.Context, client.Config) (Payer, error)) {
	for _, lost := range [][]protocol.Site{{0, 1}, {1, 2}, {3, 4}} {
		withFiveSites(t, func(t *testing.T, s *fiveSites) {
			const payments, every = 400, 5 * time.Millisecond
			plain := must(dial(t.Context(), s.config))
			defer plain.Close()
			s.client = plain
			stall := func(d time.Duration) {
				for _, core := range s.cores {
					core.extra.Store(int64(d))
				}
			}
			stall(800 * time.Millisecond)
			if wait := s.pay(payments, every); wait > 1500*time.Millisecond || s.copies.Load() > 2*payments {
				t.Errorf("in a stall they take up to %v, and %d copies", wait, s.copies.Load())
			}
			stall(0)
			s.loseSites(true, lost...)
			if wait := s.pay(payments, every); wait > 1200*time.Millisecond {
				t.Errorf("without %v they take up to %v", lost, wait)
			}
		})
	}
}

// The client's look-ups share a stream with its payments, and a validator ends a stream that brings a coin which cannot exist.
func TestALookUpOfAnImpossibleCoinFailsAlone(t *testing.T) {
	withFiveSites(t, func(t *testing.T, s *fiveSites) {
		c, p := s.client.(*client.Client), s.payment()
		coin := p.Coin(p.ID(), 0)
		if _, err := c.Coins(t.Context(), coin); err != nil {
			t.Fatal(err)
		}
		dials := s.dials.Load()
		coin.Value = money.MaxValue + 1
		if _, err := c.Coins(t.Context(), coin); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("the look-up gave %v", err)
		}
		if time.Sleep(time.Second); s.dials.Load() > dials {
			t.Errorf("it cost %d connections", s.dials.Load()-dials)
		}
	})
}
