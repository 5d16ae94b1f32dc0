package coordinator

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/stamp"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// BenchmarkPath times all that a leader and a follower do for a payment, from its validator's frame to the frames of its answers.
// Each payment has a stamp, and a second site's question. The shards and the log are stand-ins, which answer after a
// wide-area network's delay. Between batches, the caches are filled with something else.
func BenchmarkPath(b *testing.B) {
	for _, shape := range []struct {
		name                          string
		shards, validators, perSecond int
	}{
		{"peak", 2, 10, 170_000},
		{"peers", 40, 60, 25_000},
	} {
		b.Run(shape.name, func(b *testing.B) {
			p := newPath(b, shape.shards, shape.validators)
			each, other := shape.perSecond/int(time.Second/pathInterval)/shape.validators, make([]byte, 32<<20)
			var rounds []pathTimes
			for b.Loop() {
				p.send(each)
				for i := 0; i < len(other); i += 64 {
					other[i]++
				}
				p.round()
				rounds, p.times = append(rounds, p.times), pathTimes{}
			}
			p.settle()
			if want := 2 * len(rounds) * each * shape.validators; p.answers[protocol.Confirmed] != want {
				b.Fatalf("the answers are %v, and not %d confirmations", p.answers, want)
			}
			for part, name := range [...]string{"leader", "readers", "follower"} {
				slices.SortFunc(rounds, func(a, b pathTimes) int { return int(a[part] - b[part]) })
				b.ReportMetric(float64(rounds[len(rounds)/2][part])/float64(each*shape.validators), name+"-ns/payment")
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

const (
	pathInterval = 40 * time.Millisecond
	pathDelay    = 2 // intervals until an entry commits, or votes come
	pathEpoch    = 1_800_000_000
)

// pathTimes is what was spent on the leader's goroutine, on those that read its connections, and at the follower.
type pathTimes [3]time.Duration

type path struct {
	testing.TB
	leader, follower *Coordinator
	random           *rand.Rand
	bytes            *rand.ChaCha8
	sealer           *stamp.Sealer
	validators       []protocol.Node
	now              time.Duration
	later            [pathDelay + 1][]func() // by the number of rounds until each is due
	holding          map[[2]uint64]int       // shares, by shard and batch
	times            pathTimes
	heard            func(protocol.Node, *protocol.Answers) // if set
	answers          map[protocol.Answer]int
}

type noLuck struct{ env.Env }

func (noLuck) Random() uint64 { return 0 }

func newPath(tb testing.TB, shards, validators int) *path {
	p := &path{TB: tb, bytes: rand.NewChaCha8([32]byte{}), sealer: new(stamp.Key).NewSealer(), holding: map[[2]uint64]int{}, answers: map[protocol.Answer]int{}}
	p.random = rand.New(p.bytes)
	layout, keys := protocol.Layout{Validators: validators / protocol.Sites, Coordinators: 1, Shards: shards, PartBits: 12}, new(stamp.Keyring)
	keys.Follow(noLuck{}, []protocol.Node{{Role: protocol.Checker}}, func(protocol.Node) uint64 { return 0 })
	keys.Take(protocol.Node{Role: protocol.Checker}, new(protocol.Key))
	open := func(site protocol.Site) *Coordinator {
		c, err := Open(nil, storage.Checkpoint{}, Config{
			Self: protocol.Node{Role: protocol.Coordinator, Site: site}, Layout: layout, Keys: keys, Log: slog.New(slog.DiscardHandler),
			Limits: Limits{LeastWindowBytes: math.MaxInt32},
		})
		p.must(err)
		tb.Cleanup(c.Close)
		topology := layout.Topology()
		topology.Stamped = true
		c.SetTopology(&topology)
		c.SetLevel(release.Newest)
		return c
	}
	p.leader, p.follower, p.validators = open(0), open(1), layout.Nodes(protocol.Validator)
	p.leader.Lead(1)
	p.settle()
	return p
}

func (p *path) settle() {
	for range 4 * pathDelay {
		p.round()
	}
}

func (p *path) must(err error) {
	if err != nil {
		p.Fatal(err)
	}
}

func (p *path) clock() statemachine.Clock {
	return statemachine.Clock{Now: p.now, Wall: p.now, Agreed: pathEpoch + int64(p.now/time.Second)}
}

// send has every validator ask about some payments, and its neighbour send them a round later.
func (p *path) send(each int) {
	for v, validator := range p.validators {
		submit, ask := p.submit(each), protocol.Ask{Serial: uint64(p.now), Patient: true}
		for i := range submit.Swaps {
			ask.Refs = append(ask.Refs, submit.Swaps[i].Ref)
		}
		submit.Number, ask.Number = 1, 2
		p.after(0, p.validators[(v+1)%len(p.validators)], &ask)
		p.after(1, validator, submit)
	}
}

// submit invents some payments, and stamps them.
func (p *path) submit(payments int) *protocol.Submit {
	m := &protocol.Submit{Swaps: make([]protocol.Swap, payments), Interval: pathInterval}
	for i := range m.Swaps {
		s := &m.Swaps[i]
		s.Expiry, s.Inputs, s.Outputs = p.clock().Agreed+60, p.hashes(1+p.random.IntN(3)), p.hashes(1+min(p.random.IntN(10), 1))
		p.bytes.Read(s.Tag[:])
		p.bytes.Read(s.Tail[:])
	}
	for i, seal := range p.sealer.SealAll(release.Newest, m.Swaps) {
		m.Swaps[i].Stamp = protocol.NewStamp(protocol.Node{Role: protocol.Checker}, seal)
	}
	return m
}

func (p *path) hashes(n int) []protocol.Hash {
	hashes := make([]protocol.Hash, n)
	for i := range hashes {
		p.bytes.Read(hashes[i][:])
	}
	return hashes
}

// after gives the leader a message so many rounds from now.
func (p *path) after(rounds int, from protocol.Node, m protocol.Message) {
	frame := protocol.EncodeAt(release.Newest, m)
	p.later[rounds] = append(p.later[rounds], func() {
		if m.Kind() == protocol.KindSubmit {
			submit := p.read(frame)
			p.lead(func() { p.must(p.leader.Receive(p.now, from, submit)) })
		} else {
			p.lead(func() { p.must(p.leader.Receive(p.now, from, p.decode(frame))) })
		}
	})
}

func (p *path) decode(frame []byte) protocol.Message {
	m, err := protocol.Decode(frame)
	p.must(err)
	return m
}

func (p *path) read(frame []byte) *protocol.Submit {
	began := time.Now()
	defer func() { p.times[1] += time.Since(began) }()
	m := p.decode(frame).(*protocol.Submit)
	p.leader.Read(m)
	return m
}

// round lets one interval pass, in which the events that are due come evenly.
func (p *path) round() {
	due, end := p.later[0], p.now+pathInterval
	p.later[copy(p.later[:], p.later[1:])] = nil
	for _, event := range due {
		p.now += pathInterval / 8 / time.Duration(len(due))
		event()
	}
	p.now = end
	p.lead(func() {})
}

// lead times an event at the leader, the step that follows it, and the encoding of what that sends.
func (p *path) lead(event func()) {
	began := time.Now()
	event()
	effects, frames := p.step()
	p.times[0] += time.Since(began)
	for _, entry := range effects.Propose {
		p.later[pathDelay-1] = append(p.later[pathDelay-1], func() { p.commit(entry) })
	}
	for i, frame := range frames {
		switch m := p.decode(frame).(type) {
		case *protocol.Orders:
			p.after(pathDelay-1, effects.Send[i].To, p.vote(effects.Send[i].To.Group, m))
		case *protocol.Answers:
			for _, reply := range m.Replies {
				p.answers[reply.Answer]++
			}
			for _, places := range m.Confirmed {
				p.answers[protocol.Confirmed] += len(places.At)
			}
			if p.heard != nil {
				p.heard(effects.Send[i].To, m)
			}
		}
	}
}

func (p *path) step() (effects statemachine.Effects, frames [][]byte) {
	effects = p.leader.Step(p.clock())
	for _, envelope := range effects.Send {
		frames = append(frames, protocol.EncodeAt(release.Newest, envelope.Message))
	}
	return effects, frames
}

func (p *path) commit(entry []byte) {
	p.lead(func() { p.leader.Apply(entry) })
	for _, envelope := range p.follow(entry).Local {
		p.lead(func() { p.must(p.leader.Receive(p.now, p.follower.Self, envelope.Message)) })
	}
}

func (p *path) follow(entry []byte) statemachine.Effects {
	began := time.Now()
	defer func() { p.times[2] += time.Since(began) }()
	p.follower.Apply(entry)
	return p.follower.Step(p.clock())
}

// vote is a shard that has every coin.
func (p *path) vote(shard uint16, m *protocol.Orders) *protocol.Votes {
	votes := &protocol.Votes{Term: m.Horizon.Last.Term, Serial: m.Serial}
	for _, resolve := range m.Resolves {
		key := [2]uint64{uint64(shard), resolve.Batch.Sequence}
		p.holding[key] -= resolve.Shares()
		votes.Receipts = append(votes.Receipts, protocol.Receipt{Batch: resolve.Batch, Holding: p.holding[key]})
	}
	for _, prepare := range m.Prepares {
		p.holding[[2]uint64{uint64(shard), prepare.Batch.Sequence}] = prepare.Len()
		votes.Receipts = append(votes.Receipts, protocol.Receipt{Batch: prepare.Batch, Holding: prepare.Len(), Votes: protocol.NewBallot(prepare.Len())})
	}
	return votes
}

// BenchmarkTakeOver times a successor from its first moment until its inquiries are ready to leave, with 60,000 payments in doubt.
func BenchmarkTakeOver(b *testing.B) {
	p := newPath(b, 2, 10)
	p.send(6000)
	for i := 0; i < 4*pathDelay && p.follower.ledger.admitted.Len() < 60_000; i++ {
		p.round()
	}
	if n := p.follower.ledger.admitted.Len(); n != 60_000 {
		b.Fatalf("%d payments are in doubt", n)
	}
	for term := uint64(2); b.Loop(); term++ {
		p.follower.Lead(term)
		if len(p.follower.Step(p.clock()).Send) == 0 {
			b.Fatal("no inquiry left")
		}
		p.follower.Follow()
	}
}
