package drill

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/money"
)

// The log that is timed is the peak's. Every payment has two inputs and two outputs, and one in ten spends an output of another coordinator's last batch.
const (
	peakPerSecond  = 170_000
	beatsPerSecond = 25
	respendEvery   = 10
	coinValue      = 1000
	// LeastTimedCoins keeps the payments that are under way at once from meeting.
	LeastTimedCoins = 100_000
)

// A Size is that of a backup whose restore is timed.
type Size struct {
	Coins        int `json:"coins"`
	Payments     int `json:"payments"`   // since the base
	Claims       int `json:"claims"`     // of payments that the logs lack
	OldClaims    int `json:"old_claims"` // of payments that were settled long before
	Coordinators int `json:"coordinators"`
	Shards       int `json:"shards"`
}

// A Timing is how long a restore took.
type Timing struct {
	Size
	BuildS float64 `json:"build_s"`
	FetchS float64 `json:"fetch_s"` // for all five sites, onto one disk
}

func (t Timing) String() string {
	return fmt.Sprintf("%d coins, %d payments and %d claims, with %d coordinators and %d shards: built in %.1f s, and fetched for all five sites in %.1f s", t.Coins, t.Payments, t.Claims+t.OldClaims, t.Coordinators, t.Shards, t.BuildS, t.FetchS)
}

// TimeRestore writes a backup of some size without running a cluster, and then times the real build and fetch.
func TimeRestore(ctx context.Context, dir string, size Size, progress io.Writer) (Timing, error) {
	layout := protocol.Layout{Validators: 1, Checkers: 1, Coordinators: size.Coordinators, Shards: size.Shards, PartBits: partBitsFor(int64(size.Coins))}
	b, err := NewBackup(ctx, dir, layout, uint64(size.allCoins())*coinValue)
	if err != nil {
		return Timing{}, err
	}
	b.Progress = func(step string) { fmt.Fprintln(progress, step) }
	b.Progress("writing the backup, which is not timed")
	t := Timing{Size: size}
	if t.Payments, err = writePeak(ctx, b, size); err != nil {
		return t, err
	}
	from := restore.Options{Destroyed: restore.Nodes{Sites: ^protocol.SiteSet(0)}, Claims: filepath.Join(dir, "default.claims")}
	if err := writeClaims(b, from.Claims, size); err != nil {
		return t, err
	}
	debug.FreeOSMemory()
	began := time.Now()
	built, err := b.Build(ctx, from, restore.Terms{Supply: money.JSONAmountOf(b.Cluster.Genesis.Minted), Redeemed: "0", Issuer: b.Cluster.Genesis.Issuer()})
	if t.BuildS = time.Since(began).Round(time.Millisecond).Seconds(); err != nil {
		return t, err
	} else if built.Redone != t.Payments+size.Claims || built.Coins != int64(size.allCoins())+1 {
		return t, fmt.Errorf("the build has redone %d payments of %d, and has %d coins", built.Redone, t.Payments+size.Claims, built.Coins)
	}
	var to restore.Delivery
	for site := range to.Anchors {
		to.Anchors[site] = cluster.AnchorsInMemory
	}
	began = time.Now()
	_, _, err = b.Fetch(ctx, to)
	t.FetchS = time.Since(began).Round(time.Millisecond).Seconds()
	return t, err
}

// A peak makes batches. Each coin has a slot, and a payment's outputs take the slots of its inputs.
type peak struct {
	layout protocol.Layout
	hasher *coinkey.Hasher
	coin   money.Coin
	slots  []protocol.Hash
	next   int // slot
}

// A scripted is one batch, and what its shards are told.
type scripted struct {
	coordinator.Batch
	shares [][]protocol.Share // by shard
	last   []int              // the slot of each payment's last output
}

func (p *peak) mint(h *protocol.Hash) {
	binary.BigEndian.PutUint64(p.coin.Payment[:], binary.BigEndian.Uint64(p.coin.Payment[:])+1)
	_ = p.hasher.Queue(h, &p.coin) // its value and key version are good
}

func (p *peak) batch(home int, id protocol.BatchID, payments int, expiry int64, parents *scripted) *scripted {
	const hashesEach = 4
	s := &scripted{Batch: coordinator.Batch{ID: id}, shares: make([][]protocol.Share, p.layout.Shards)}
	hashes, slots := make([]protocol.Hash, hashesEach*payments), make([]int, 2*payments)
	for i := range slots {
		if slots[i], p.next = p.next, (p.next+1)%len(p.slots); parents != nil && i%(2*respendEvery) == 0 {
			slots[i] = parents.last[i/2]
		}
		hashes[i/2*hashesEach+i%2] = p.slots[slots[i]]
		p.mint(&hashes[i/2*hashesEach+2+i%2])
	}
	p.hasher.Flush()
	attempts := make([][]uint32, p.layout.Shards)
	for i := range payments {
		ref := protocol.Ref{Expiry: expiry}
		binary.BigEndian.PutUint64(ref.Tag[8:], rand.Uint64())
		for binary.BigEndian.PutUint64(ref.Tag[:], rand.Uint64()); int(p.layout.HomeOf(&ref.Tag)) != home; {
			binary.BigEndian.PutUint64(ref.Tag[:], rand.Uint64())
		}
		s.Refs, s.Fates, s.last = append(s.Refs, ref), append(s.Fates, coordinator.Fate{Confirmed: true, Outside: true}), append(s.last, slots[2*i+1])
		for n := range hashesEach {
			one := hashes[i*hashesEach+n:][:1:1]
			to := p.layout.ShardOf(&one[0])
			if len(attempts[to]) == 0 || attempts[to][len(attempts[to])-1] != uint32(i) {
				attempts[to], s.shares[to] = append(attempts[to], uint32(i)), append(s.shares[to], protocol.Share{})
			}
			list := &s.shares[to][len(s.shares[to])-1].Inputs
			if n >= 2 {
				list, p.slots[slots[2*i+n-2]] = &s.shares[to][len(s.shares[to])-1].Outputs, one[0]
			}
			if *list == nil {
				*list = one
			} else {
				*list = append(*list, one[0])
			}
		}
	}
	for number, touching := range attempts {
		if len(touching) > 0 {
			s.Parts = append(s.Parts, coordinator.Part{Shard: uint16(number), Attempts: touching})
		}
	}
	return s
}

// writePeak returns how many payments it has written, which is the next whole number of beats.
func writePeak(ctx context.Context, b *Backup, size Size) (payments int, _ error) {
	layout, genesis := b.Cluster.Layout(), &b.Cluster.Genesis
	p := &peak{layout: layout, hasher: b.Keys.NewHasher(), slots: make([]protocol.Hash, size.Coins, size.allCoins()+1)}
	p.coin.Output = money.Output{KeyVersion: money.FirstKeyVersion, Owner: genesis.IssuerKeys[0].Owner(), Value: coinValue}
	for i := range p.slots {
		p.mint(&p.slots[i])
	}
	all := p.slots[:size.allCoins()]
	for i := size.Coins; i < len(all); i++ {
		_ = p.hasher.Queue(&all[i], new(claimedCoin(i-size.Coins))) // its value and key version are good
	}
	p.hasher.Flush()
	coins := slices.Values(append(all, protocol.Hash(genesis.AuthorityHash)))
	if err := b.PutBase(ctx, func(dir storage.FS, group backup.Group, _ protocol.Site) (storage.Checkpoint, error) {
		return FirstCheckpoint(dir, layout, group, coins)
	}); err != nil {
		return 0, err
	}
	order := func(home int, to uint16, orders protocol.Orders) {
		b.Append(backup.Group{Role: protocol.Shard, Number: to}, shard.EntryOf(uint16(home), &orders))
	}
	for to := range uint16(size.Shards) {
		order(0, to, protocol.Orders{Audit: protocol.Marker{Number: 1}})
		order(0, to, protocol.Orders{Audit: protocol.Marker{Number: 1, Over: true}})
	}
	each := peakPerSecond / beatsPerSecond / size.Coordinators
	beats := (size.Payments + each*size.Coordinators - 1) / (each * size.Coordinators)
	scripts, last := slices.Repeat([]coordinator.Script{{Audit: 1}}, size.Coordinators), make([]*scripted, size.Coordinators)
	for beat, start := 0, time.Now().Unix()-int64(beats/beatsPerSecond); beat <= beats; beat++ {
		now, id, next := start+int64(beat/beatsPerSecond), protocol.BatchID{Term: 1, Sequence: uint64(beat + 1)}, make([]*scripted, size.Coordinators)
		ended := make([]*coordinator.Batch, size.Coordinators)
		for home := 0; beat > 0 && home < len(last); home++ {
			ended[home] = &last[home].Batch
			for _, part := range last[home].Parts {
				resolve := protocol.Resolve{Batch: last[home].ID, Runs: []protocol.Run{{To: uint32(len(part.Attempts)), Keep: true, Number: 1}}}
				order(home, part.Shard, protocol.Orders{Resolves: []protocol.Resolve{resolve}})
			}
		}
		for home := range scripts {
			var begun *coordinator.Batch
			if beat < beats {
				next[home] = p.batch(home, id, each, now+genesis.AdmissionWindowSeconds/2, last[(home+1)%len(last)])
				begun, payments = &next[home].Batch, payments+each
				for _, part := range begun.Parts {
					order(home, part.Shard, protocol.Orders{
						Horizon: protocol.Horizon{Last: protocol.BatchID{Term: 1, Sequence: uint64(beat)}}, Prepares: []protocol.Prepare{protocol.NewPrepare(id, next[home].shares[part.Shard])},
					})
				}
			}
			b.Append(backup.Group{Role: protocol.Coordinator, Number: uint16(home)}, scripts[home].Entry(now, ended[home], begun))
		}
		if last = next; beat%beatsPerSecond == 0 || beat == beats {
			if err := b.Flush(ctx); err != nil {
				return 0, err
			}
		}
	}
	return payments, nil
}
