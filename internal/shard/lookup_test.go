package shard

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A pair is a leader and its witness, whose entries commit after commitTime.
type pair struct {
	t                *testing.T
	leader, follower *Shard
	now              time.Duration
	inFlight         map[time.Duration][][]byte
	entries          int

	askedAt []time.Duration // by a look-up's ID. Even ones are for a coin that exists.
	waits   []time.Duration // of those that have been answered
	batches uint64
}

const commitTime = 50 * time.Millisecond

var unspentCoin = protocol.Hash{1}

func newPair(t *testing.T) *pair {
	open := func(site protocol.Site) *Shard {
		cfg := fuzzConfig
		cfg.Self = protocol.Node{Role: protocol.Shard, Site: site}
		s, err := Open(nil, storage.Checkpoint{}, cfg)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		s.set.Add(&unspentCoin)
		return s
	}
	p := &pair{t: t, leader: open(0), follower: open(1), now: time.Second, inFlight: map[time.Duration][][]byte{}}
	p.leader.Lead(1)
	return p
}

func (p *pair) take(from protocol.Node, m protocol.Message) {
	if err := p.leader.Receive(p.now, from, m); err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) lookUp(coins int) {
	m := &protocol.Lookup{ID: uint64(len(p.askedAt))}
	for range coins {
		m.Hashes = append(m.Hashes, protocol.Hash{1, byte(m.ID % 2)})
	}
	p.askedAt = append(p.askedAt, p.now)
	p.take(protocol.Node{Role: protocol.Validator}, m)
}

func (p *pair) pay(payments int) {
	p.batches++
	prepare := protocol.Prepare{Batch: protocol.BatchID{Term: 1, Sequence: p.batches}}
	for i := range uint64(payments) {
		n := 4 * (p.batches<<16 + i)
		prepare.Add(protocol.Share{Outputs: []protocol.Hash{nthCoin(n), nthCoin(n + 1), nthCoin(n + 2), nthCoin(n + 3)}})
	}
	p.take(protocol.Node{Role: protocol.Coordinator}, &protocol.Orders{Prepares: []protocol.Prepare{prepare}})
}

// run passes some milliseconds, and calls each at the start of every one.
func (p *pair) run(milliseconds int, each func(ms int)) {
	for ms := range milliseconds {
		each(ms)
		for _, entry := range p.inFlight[p.now] {
			p.leader.Apply(entry)
			p.follower.Apply(entry)
		}
		for _, testimony := range p.follower.Step(statemachine.Clock{Now: p.now}).Local {
			p.take(p.follower.Self, testimony.Message)
		}
		effects := p.leader.Step(statemachine.Clock{Now: p.now})
		p.inFlight[p.now+commitTime], p.entries = effects.Propose, p.entries+len(effects.Propose)
		for _, sent := range effects.Send {
			if m, ok := sent.Message.(*protocol.Coins); ok {
				p.waits = append(p.waits, p.now-p.askedAt[m.ID])
				for _, state := range m.States {
					if want := []protocol.CoinState{protocol.CoinUnspent, protocol.CoinAbsent}[m.ID%2]; state != want {
						p.t.Fatalf("look-up %d was told %v, want %v", m.ID, state, want)
					}
				}
			}
		}
		p.now += time.Millisecond
	}
}

// expectAnswers lets the last entries commit, and fails unless every look-up has been answered within some time.
func (p *pair) expectAnswers(within time.Duration) {
	p.t.Helper()
	if p.run(200, func(int) {}); len(p.waits) != len(p.askedAt) {
		p.t.Fatalf("%d look-ups of %d were answered", len(p.waits), len(p.askedAt))
	}
	for _, wait := range p.waits {
		if wait > within {
			p.t.Fatalf("a look-up took %v, want at most %v", wait, within)
		}
	}
}

// There is a look-up for each payment from the leader's first moment, when its window is least.
func TestLookUpsShareThePaymentsEntries(t *testing.T) {
	const beatMS, beats, perMS = 20, 25, 85
	p := newPair(t)
	p.run(beatMS*beats+1, func(ms int) {
		if p.lookUp(perMS); ms%beatMS == 0 {
			p.pay(perMS * beatMS)
		}
	})
	if p.expectAnswers(commitTime + beatMS*time.Millisecond); p.entries > beats+steadyEntries {
		t.Errorf("%d batches and their look-ups took %d entries", beats+1, p.entries)
	}
}

func TestLookUpsDoNotWaitForPaymentsThatMayNotCome(t *testing.T) {
	for name, c := range map[string]struct {
		paysAt, looksAt func(ms int) bool
		within          time.Duration
	}{
		"no payments":       {func(int) bool { return false }, func(int) bool { return true }, lookupInterval},
		"few look-ups":      {func(ms int) bool { return ms%40 == 0 }, func(ms int) bool { return ms%90 == 10 }, lookupInterval},
		"a few in a row":    {func(ms int) bool { return ms%40 == 0 }, func(ms int) bool { return ms%200 < 30 }, lookupInterval},
		"the payments stop": {func(ms int) bool { return ms%40 == 0 && ms < 200 }, func(int) bool { return true }, companyPatience},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.run(400, func(ms int) {
				if c.paysAt(ms) {
					p.pay(1)
				}
				if c.looksAt(ms) {
					p.lookUp(1)
				}
			})
			p.expectAnswers(commitTime + c.within)
		})
	}
}
