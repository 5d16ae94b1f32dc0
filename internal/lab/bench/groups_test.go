//go:build long

package bench

import (
	"encoding/binary"
	"flag"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/lab/bench/load"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/transport"
)

var (
	oneShardRate = flag.Int("rate", 500_000, "payments a second in BenchmarkOneShard")
	shardLookups = flag.Int("lookups", 0, "coins that it looks up for each payment")
	shardBallast = flag.Int64("ballast", 0, "further coins in its set")
	shardWAN     = flag.String("wan", "none", "its network; any other needs root")
)

// BenchmarkOneShard loads the five real replicas of one shard, and stands in for every other node. Each round of the
// benchmark is one second. Each payment has two inputs and two outputs, and every vote and look-up is checked.
//
//	go test -tags long ./internal/lab/bench -run '^$' -bench OneShard -benchtime 60x -rate 500000 -wan reference
func BenchmarkOneShard(b *testing.B) {
	c := startQuiet(b, 1)
	d := newShardDriver(b, c)
	d.fill()
	d.second() // in which windows open and heaps grow
	group := c.Config.Layout().Nodes(protocol.Shard)
	leaderBefore, allBefore, began := c.Usage(d.leader).CPU, c.Usage(group...).CPU, time.Now()
	for d.voteWaits, d.lookupWaits = nil, nil; b.Loop(); {
		d.second()
	}
	leader, all, took := c.Usage(d.leader).CPU-leaderBefore, c.Usage(group...).CPU-allBefore, time.Since(began)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(leader.Seconds()/took.Seconds(), "leader-cores")
	b.ReportMetric(all.Seconds()/took.Seconds(), "group-cores")
	payments := float64(b.N * *oneShardRate)
	b.ReportMetric(payments/took.Seconds(), "payments/s")
	b.ReportMetric(float64(all.Microseconds())/payments, "µs/payment")
	for name, waits := range map[string][]time.Duration{"vote": d.voteWaits, "lookup": d.lookupWaits} {
		if slices.Sort(waits); len(waits) > 0 {
			b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, name+"-p50-ms")
			b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, name+"-p99-ms")
		}
	}
}

// BenchmarkIdleGroups reports the cores that the five replicas of each kind of group take while nobody pays. Each round is one second.
func BenchmarkIdleGroups(b *testing.B) {
	c := startQuiet(b, 2)
	time.Sleep(timing.Recover)
	layout, before := c.Config.Layout(), map[protocol.Role]time.Duration{}
	for _, role := range []protocol.Role{protocol.Coordinator, protocol.Shard, protocol.Map} {
		before[role] = c.Usage(layout.Nodes(role)...).CPU
	}
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(0, "ns/op")
	for role, used := range before {
		nodes := layout.Nodes(role)
		b.ReportMetric((c.Usage(nodes...).CPU-used).Seconds()/float64(b.N*len(nodes)/protocol.Sites), role.String()+"-cores")
	}
}

// startQuiet starts a cluster that has no clients.
func startQuiet(b *testing.B, shards int) *local.Cluster {
	l := Local{WAN: *shardWAN, DelayLine: *shardWAN != "none", Coins: fund.MinCoins, Ballast: *shardBallast + 2*generationCoins, Layout: protocol.Layout{Coordinators: 1, Shards: shards}}
	if l.DelayLine {
		if err := wan.EnterPrivateNetwork(); err != nil {
			b.Fatal(err)
		}
	}
	l.suit(*oneShardRate) // with parts enough for the generations
	l.Dir, l.Ballast, l.Rating = b.TempDir(), *shardBallast, *oneShardRate
	c, err := l.start(b.Context(), &Options{Config: load.Config{Progress: io.Discard}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(c.Close)
	awaitPreferredLeaders(b.Context(), c)
	return c
}

// The coins of one generation are spent, in another order, while the next but one is made.
const generationCoins = 1 << 20

// mostOpenBatches stands in for a coordinator's window. A batch that waits for it is late, and that counts. A batch's
// Resolve waits behind as many more, and must be applied before its coins are spent, a generation later.
func mostOpenBatches() int {
	batchCoins := 2 * *oneShardRate / int(time.Second/pace.BacklogInterval(1))
	return min(32, generationCoins/max(batchCoins, 1)/2-2)
}

// A shardDriver speaks for a coordinator and a validator at the leader's site.
type shardDriver struct {
	b                      *testing.B
	leader                 protocol.Node
	coordinator, validator *transport.Transport
	replies                chan protocol.Message

	due         time.Time // of the next batch
	made, spent uint64
	next        protocol.Orders
	preparedAt  map[uint64]time.Time // by sequence, until the votes come
	lookups     uint64
	askedAt     map[uint64]time.Time

	voteWaits, lookupWaits []time.Duration
}

func newShardDriver(b *testing.B, c *local.Cluster) *shardDriver {
	leaders := c.Leaders(b.Context())
	d := &shardDriver{b: b, leader: leaders[len(leaders)-1], replies: make(chan protocol.Message, 1<<16), preparedAt: map[uint64]time.Time{}, askedAt: map[uint64]time.Time{}}
	c.Kill(slices.DeleteFunc(c.EveryNode(), func(n protocol.Node) bool { return n.Role == protocol.Shard || n.Role == protocol.Map })...)
	standIn := func(role protocol.Role) *transport.Transport {
		self := protocol.Node{Role: role, Site: d.leader.Site}
		credential, err := c.Config.NodeCredential(self)
		if err != nil {
			b.Fatal(err)
		}
		t, err := transport.Open(transport.Config{
			Cluster: c.Config, Self: self, Credential: credential, Log: slog.New(slog.DiscardHandler), TakeMap: func(protocol.Node, []byte) {},
			Deliver: func(_ protocol.Node, frame []byte) {
				if m, err := protocol.Decode(frame); err == nil {
					d.replies <- m
				}
			},
		})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(t.Close)
		return t
	}
	d.coordinator, d.validator = standIn(protocol.Coordinator), standIn(protocol.Validator)
	d.next.Horizon.Last.Term = protocol.MaxStep / 2 // later than that of the real coordinator
	return d
}

func numberedCoin(n uint64) (h protocol.Hash) {
	source := rand.NewPCG(n, n*0x9e3779b97f4a7c15)
	for at := 0; at < len(h); at += 8 {
		binary.LittleEndian.PutUint64(h[at:], source.Uint64())
	}
	return h
}

// nthSpent returns the coin that is the nth to be spent.
func nthSpent(n uint64) protocol.Hash {
	return numberedCoin(n - n%generationCoins + n*2654435761%generationCoins)
}

// fill makes the first two generations, once the links are open.
func (d *shardDriver) fill() {
	for len(d.replies) == 0 {
		d.coordinator.Send(d.leader, protocol.EncodeAt(release.Newest, &d.next))
		time.Sleep(timing.Repeat)
	}
	for d.made < 2*generationCoins {
		d.due = time.Now().Add(time.Duration(len(d.preparedAt)) * pace.ShortestInterval) // gently, since the links are cold
		d.beat(protocol.MaxBatchAttempts/4, 0)
	}
	for len(d.next.Horizon.Open) > 0 {
		d.await(time.Now().Add(timing.Repeat))
		d.coordinator.Send(d.leader, protocol.EncodeAt(release.Newest, &d.next))
		d.next.Resolves = nil
	}
	d.due = time.Now()
}

func (d *shardDriver) second() {
	beats := int(time.Second / pace.BacklogInterval(1))
	for range beats {
		d.beat(*oneShardRate/beats, 2)
	}
}

// beat sends one batch when it is due. Half of its look-ups are sent in the middle of the interval before.
func (d *shardDriver) beat(payments, inputs int) {
	horizon := &d.next.Horizon
	prepare := protocol.Prepare{Batch: protocol.BatchID{Term: horizon.Last.Term, Sequence: horizon.Last.Sequence + 1}}
	prepare.Inputs, prepare.Outputs = make([]protocol.Hash, 0, inputs*payments), make([]protocol.Hash, 0, 2*payments)
	for range payments {
		for range inputs {
			prepare.Inputs, d.spent = append(prepare.Inputs, nthSpent(d.spent)), d.spent+1
		}
		prepare.Outputs, d.made = append(prepare.Outputs, numberedCoin(d.made), numberedCoin(d.made+1)), d.made+2
		prepare.EndShare()
	}
	for _, at := range []time.Time{d.due.Add(-pace.BacklogInterval(1) / 2), d.due} {
		d.await(at)
		d.lookUp(inputs * payments * *shardLookups / 4)
	}
	horizon.Last, horizon.Open, d.next.Prepares = prepare.Batch, append(horizon.Open, prepare.Batch), []protocol.Prepare{prepare}
	d.coordinator.Send(d.leader, protocol.EncodeAt(release.Newest, &d.next))
	d.preparedAt[prepare.Batch.Sequence], d.due, d.next.Resolves, d.next.Prepares = d.due, d.due.Add(pace.BacklogInterval(1)), nil, nil
}

// lookUp asks about coins that no open batch has made, and that are still half a generation from being spent.
func (d *shardDriver) lookUp(coins int) {
	for ; coins > 0; coins -= protocol.MaxHashes {
		d.lookups++
		m := &protocol.Lookup{ID: d.lookups, Hashes: make([]protocol.Hash, min(coins, protocol.MaxHashes))}
		for i := range m.Hashes {
			m.Hashes[i] = nthSpent(d.spent + generationCoins/2 + rand.Uint64N(generationCoins/4))
		}
		d.validator.Send(d.leader, protocol.EncodeAt(release.Newest, m))
		d.askedAt[m.ID] = time.Now()
	}
}

// await takes replies until some time, and for as long as too many batches are open.
func (d *shardDriver) await(until time.Time) {
	for len(d.replies) > 0 || time.Now().Before(until) || len(d.preparedAt) >= mostOpenBatches() {
		wait := time.Until(until)
		if len(d.preparedAt) >= mostOpenBatches() {
			wait = timing.Recover
		}
		select {
		case m := <-d.replies:
			d.take(m)
		case <-time.After(wait):
			if wait == timing.Recover {
				d.b.Fatal("the shard has stopped voting, or has a new leader")
			}
		}
	}
}

func (d *shardDriver) take(m protocol.Message) {
	switch m := m.(type) {
	case *protocol.Coins:
		if slices.ContainsFunc(m.States, func(s protocol.CoinState) bool { return s != protocol.CoinUnspent }) {
			d.b.Fatalf("look-up %d was told that a coin is not unspent", m.ID)
		}
		d.lookupWaits = append(d.lookupWaits, time.Since(d.askedAt[m.ID]))
		delete(d.askedAt, m.ID)
	case *protocol.Votes:
		for _, r := range m.Receipts {
			if r.Votes.Len() == 0 {
				d.next.Horizon.Open = slices.DeleteFunc(d.next.Horizon.Open, func(id protocol.BatchID) bool { return id == r.Batch })
				continue
			}
			for share, vote := range r.Votes.Refusals() {
				d.b.Fatalf("share %d of batch %v got the vote %d", share, r.Batch, vote)
			}
			d.voteWaits = append(d.voteWaits, time.Since(d.preparedAt[r.Batch.Sequence]))
			d.next.Resolves = append(d.next.Resolves, protocol.Resolve{Batch: r.Batch, Runs: []protocol.Run{{To: uint32(r.Votes.Len()), Keep: true, Number: r.Number}}})
			delete(d.preparedAt, r.Batch.Sequence)
		}
	}
}
