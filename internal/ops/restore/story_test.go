package restore_test

import (
	"cmp"
	"crypto/rand"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/coordinator/outcome"
	"kestrel.example/kestrel/internal/lab/drill"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

const coinValue, firstCoins = 100, 64

var (
	layout = protocol.Layout{Validators: 1, Checkers: 1, Coordinators: 1, Shards: 2, PartBits: 2}
	holder = money.KeyFromSeed(money.Seed{1})
	home   = backup.Group{Role: protocol.Coordinator}
)

func shardGroup(number uint16) backup.Group {
	return backup.Group{Role: protocol.Shard, Number: number}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newDisk() *world.Disk { return world.New(0).Add(protocol.Node{Role: protocol.Shard}, nil).Disk }

// A story writes the logs of one coordinator and two shards, an entry at a time.
type story struct {
	*testing.T
	restore.Input
	issuerKeys []money.PrivateKey
	unused     []money.Coin
	first      []protocol.Hash

	script   coordinator.Script
	time     int64
	batches  uint64
	entries  map[backup.Group][]storage.Entry
	inBase   map[backup.Group]int // how many of those the checkpoints cover
	complete []backup.Group
	claims   []claims.Claim
	dirs     map[backup.Group]storage.FS
}

func newStory(t *testing.T) *story {
	keys, key := must(coinkey.Generate(rand.Reader)), money.GenerateKey()
	return storyOf(t, keys, []money.PrivateKey{key}, backup.Machines{
		Layout: layout, Issuer: coordinator.Issuer{Network: money.Network{1}, Owner: key.Owner(), Tag: keys.TagKey().Tag}, Limits: coordinator.Limits{WindowSeconds: 300, BucketSeconds: 10},
	})
}

func storyOf(t *testing.T, keys *coinkey.Keys, issuerKeys []money.PrivateKey, machines backup.Machines) *story {
	s := &story{T: t, issuerKeys: issuerKeys, time: time.Now().Unix() - 1000, entries: map[backup.Group][]storage.Entry{}, inBase: map[backup.Group]int{}}
	s.Input = restore.Input{Machines: machines, Keys: keys, Minted: firstCoins * coinValue, Audit: 1, Now: time.Now()}
	s.first = []protocol.Hash{s.hash(s.authority())}
	for i := range uint16(firstCoins) {
		s.unused = append(s.unused, money.Coin{Index: i, Output: money.Output{KeyVersion: money.FirstKeyVersion, Owner: holder.Owner(), Value: coinValue}})
		s.first = append(s.first, s.hash(s.unused[i]))
	}
	return s
}

func (s *story) authority() money.Coin {
	return money.GenesisAuthority(s.Machines.Issuer.Network, s.Machines.Issuer.Owner)
}

func (s *story) hash(coin money.Coin) protocol.Hash { return must(s.Keys.NewHasher().Hash(&coin)) }

// coinAt returns one of genesis that a shard has.
func (s *story) coinAt(number uint16) money.Coin {
	at := slices.IndexFunc(s.unused, func(c money.Coin) bool { return layout.ShardOf(new(s.hash(c))) == number })
	defer func() { s.unused = slices.Delete(s.unused, at, at+1) }()
	return s.unused[at]
}

func (s *story) log(group backup.Group, entry []byte) {
	s.entries[group] = append(s.entries[group], storage.Entry{Term: 1, Data: entry})
}

// audit comes after the base's checkpoints.
func (s *story) audit() *story {
	s.script.Audit = 1
	s.log(home, s.script.Entry(s.time, nil, nil))
	for number := range uint16(layout.Shards) {
		s.log(shardGroup(number), shard.EntryOf(0, &protocol.Orders{Audit: protocol.Marker{Number: 1}}))
	}
	return s
}

func (s *story) checkpoints() {
	for group, entries := range s.entries {
		s.inBase[group] = len(entries)
	}
}

func (s *story) pass(seconds int64) {
	s.time += seconds
	s.log(home, s.script.Entry(s.time, nil, nil))
}

// A pay is a payment, and its attempt in a batch of its own.
type pay struct {
	s *story
	protocol.Swap
	raw    []byte
	id     money.ID
	output money.Coin // its last
	batch  coordinator.Batch
	shares map[uint16]*protocol.Share
	number uint64 // of the last audit before its votes
}

// sign draws nonces until all the outputs fall on one shard.
func (s *story) sign(p money.Payment, to uint16, keys ...money.PrivateKey) *pay {
	p.Network, p.Expiry = s.Machines.Issuer.Network, cmp.Or(p.Expiry, s.time+100)
	for p.Nonce = s.batches << 32; ; p.Nonce++ {
		elsewhere := false
		for i := range p.Outputs {
			elsewhere = elsewhere || layout.ShardOf(new(s.hash(p.Coin(p.ID(), i)))) != to
		}
		if !elsewhere {
			break
		}
	}
	p.Sign(keys...)
	checker := verify.NewChecker(p.Network, s.Machines.Issuer.Owner, s.Keys)
	made := &pay{s: s, raw: p.Encode(), id: must(checker.Add(p.Encode(), nil)), output: p.Coin(p.ID(), len(p.Outputs)-1), shares: map[uint16]*protocol.Share{}}
	swaps, _ := checker.Verify(1)
	made.Swap = swaps[0]
	for i, h := range slices.Concat(made.Inputs, made.Outputs) {
		share := cmp.Or(made.shares[layout.ShardOf(&h)], new(protocol.Share))
		if made.shares[layout.ShardOf(&h)] = share; i < len(made.Inputs) {
			share.Inputs = append(share.Inputs, h)
		} else {
			share.Outputs = append(share.Outputs, h)
		}
	}
	s.batches++
	return made
}

// transfer pays some coins into one, at a shard.
func (s *story) transfer(to uint16, inputs ...money.Coin) *pay {
	output := money.Output{KeyVersion: money.FirstKeyVersion, Owner: holder.Owner()}
	for _, coin := range inputs {
		output.Value += coin.Value
	}
	return s.sign(money.Payment{Kind: money.Transfer, Inputs: inputs, Outputs: []money.Output{output}}, to, holder)
}

func (s *story) redeem(amount uint64) *pay {
	coin := s.coinAt(0)
	change := coin.Output
	change.Value -= amount
	return s.sign(money.Payment{Kind: money.Redeem, Amount: amount, Inputs: []money.Coin{coin}, Outputs: []money.Output{change}}, 1, append(slices.Clip(s.issuerKeys), holder)...)
}

func (p *pay) shards(only []uint16) []uint16 {
	if len(only) > 0 {
		return only
	}
	return slices.Sorted(maps.Keys(p.shares))
}

func (p *pay) name() protocol.BatchID {
	if p.batch.ID.Term == 0 {
		p.s.batches++
		p.batch.ID = protocol.BatchID{Term: 1, Sequence: p.s.batches}
	}
	return p.batch.ID
}

func (p *pay) admitted() *pay {
	if p.batch = (coordinator.Batch{ID: p.name(), Refs: []protocol.Ref{p.Ref}}); p.Order != nil {
		p.batch.Orders = map[uint32]coordinator.Order{0: {Bytes: p.Order}}
	}
	for _, number := range p.shards(nil) {
		p.batch.Parts = append(p.batch.Parts, coordinator.Part{Shard: number, Attempts: []uint32{0}})
	}
	p.s.log(home, p.s.script.Entry(p.s.time, nil, &p.batch))
	p.number = p.s.script.Audit
	return p
}

func (p *pay) prepared(only ...uint16) *pay {
	for _, number := range p.shards(only) {
		p.s.log(shardGroup(number), shard.EntryOf(0, &protocol.Orders{Prepares: []protocol.Prepare{protocol.NewPrepare(p.name(), []protocol.Share{*p.shares[number]})}}))
	}
	p.number = p.s.script.Audit
	return p
}

func (p *pay) decided(fate coordinator.Fate) *pay {
	fate.Outside = p.number > 0
	p.batch.Fates = []coordinator.Fate{fate}
	p.s.log(home, p.s.script.Entry(p.s.time, &p.batch, nil))
	return p
}

func (p *pay) resolved(keep bool, only ...uint16) *pay {
	for _, number := range p.shards(only) {
		resolve := protocol.Resolve{Batch: p.name(), Runs: []protocol.Run{{To: 1, Keep: keep, Number: p.number}}}
		p.s.log(shardGroup(number), shard.EntryOf(0, &protocol.Orders{Resolves: []protocol.Resolve{resolve}}))
	}
	return p
}

var confirmed, rejected, retried = coordinator.Fate{Confirmed: true}, coordinator.Fate{Rejected: true}, coordinator.Fate{}

func (p *pay) settled() *pay { return p.admitted().prepared().decided(confirmed).resolved(true) }

func (p *pay) claimed() *pay {
	p.s.claims = append(p.s.claims, claims.Claim{Payment: p.raw})
	return p
}

func (p *pay) unanswered() *pay {
	p.s.claims = append(p.s.claims, claims.Claim{Payment: p.raw, Unanswered: true})
	return p
}

// checkpoint writes a group's for the base.
func (s *story) checkpoint(dir storage.FS, group backup.Group) storage.Checkpoint {
	if int(group.Number) >= layout.Shards {
		return storage.Checkpoint{}
	}
	cp := must(drill.FirstCheckpoint(dir, layout, group, slices.Values(s.first)))
	if s.inBase[group] == 0 {
		return cp
	}
	var player backup.Player
	if group == home {
		player.Machine = must(coordinator.OpenReplay(dir, cp, s.Machines.Coordinator(0)))
	} else {
		player.Machine = must(shard.OpenReplay(dir, cp, s.Machines.Shard(group.Number)))
	}
	defer player.Close()
	for _, entry := range s.entries[group][:s.inBase[group]] {
		check(player.Play(entry))
	}
	return must(player.Save().Write(dir))
}

// A result is a restored ledger, as its first checkpoints have it.
type result struct {
	*story
	restore.Report
	firsts map[backup.Group]storage.Checkpoint
	coins  map[protocol.Hash]bool
}

func (s *story) work() (*restore.Ledger, error) {
	s.Logs, s.dirs = nil, map[backup.Group]storage.FS{}
	for _, group := range slices.SortedFunc(maps.Keys(s.entries), backup.Group.Compare) {
		s.dirs[group] = newDisk().FS()
		s.Logs = append(s.Logs, &restore.Log{
			Group: group, Dir: s.dirs[group], Checkpoint: s.checkpoint(s.dirs[group], group), Tail: restore.Tail{Complete: slices.Contains(s.complete, group)},
			Stored: func(yield func(storage.Entry, error) bool) {
				for i := s.inBase[group]; i < len(s.entries[group]) && yield(s.entries[group][i], nil); i++ {
				}
			},
		})
	}
	s.Out = func(group backup.Group) storage.FS { return s.dirs[group] }
	s.Claims = []restore.ClaimFile{{Provider: "bank", Read: func(take func(claims.Claim) error) error {
		for _, claim := range s.claims {
			check(take(claim))
		}
		return nil
	}}}
	ledger := restore.NewLedger(s.Input)
	s.Cleanup(ledger.Close)
	return ledger, ledger.Work(s.Context())
}

// restore founds a cluster whose only shard is the second.
func (s *story) restore() result {
	s.Helper()
	ledger, err := s.work()
	if err != nil {
		s.Fatal(err)
	}
	r := result{story: s, Report: ledger.Report, coins: map[protocol.Hash]bool{}}
	r.firsts = must(ledger.Found(&protocol.Topology{Coordinators: []uint16{0}, Shards: []uint16{1}, Goal: protocol.Goal{Number: 7, Shards: []uint16{1}, Coordinators: 1}}))
	only := must(shard.OpenReplay(s.dirs[shardGroup(1)], r.firsts[shardGroup(1)], s.Machines.Shard(1)))
	defer only.Close()
	only.ReadCut(0, func(cut shard.CutRange) {
		for h := range slices.Chunk(cut.Plus, protocol.HashBytes) {
			r.coins[protocol.Hash(h)] = true
		}
	})
	return r
}

func (r result) outcome(p *pay) protocol.Answer {
	cp := must(statemachine.Unwrap(r.firsts[home], func(c *wire.Codec) { c.Rest(new([]byte)) }))
	outcomes := must(outcome.Open(r.dirs[home], cp, outcome.Options{BucketSeconds: r.Machines.Limits.BucketSeconds}))
	defer outcomes.Close()
	answer, _, err := outcomes.Read(p.Ref)()
	check(err)
	return answer
}

func (r result) wantStanding(payments ...*pay) {
	r.Helper()
	for i, p := range payments {
		if r.outcome(p) != protocol.Confirmed || r.coins[p.Inputs[0]] {
			r.Errorf("payment %d has the outcome %d, and its input exists: %t; the report is %+v", i, r.outcome(p), r.coins[p.Inputs[0]], r.Report)
		}
	}
}

func (r result) wantUndone(payments ...*pay) {
	r.Helper()
	for i, p := range payments {
		if r.outcome(p) == protocol.Confirmed || r.coins[r.hash(p.output)] {
			r.Errorf("payment %d has the outcome %d, and its output exists: %t; the report is %+v", i, r.outcome(p), r.coins[r.hash(p.output)], r.Report)
		}
	}
}

func (r result) wantRefused(p *pay, verdict restore.Verdict) {
	r.Helper()
	at := slices.IndexFunc(r.Report.Claims, func(c restore.ClaimReport) bool { return c.ID == p.id.String() })
	if at >= 0 && r.Report.Claims[at].Verdict != verdict || r.Providers["bank"][verdict] == 0 || r.coins[r.hash(p.output)] {
		r.Errorf("the claim is not refused since %s: %+v", verdict, r.Report)
	}
}
