package sim

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/ops/backup"
	restoring "kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/internal/replica"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/shard/coinset"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/money"
)

// A run with [Options.Restore] ends in a disaster, amid its faults and changes. The disks that are left are retired, and the
// real restore works out a ledger, from which a second cluster is founded (restored.go). The backup is a stand-in: its logs
// are the entries that the groups committed, each cut off at random, and its base is made by replaying those.

// A base is an audit, and how many entries each group had committed before it began and after it ended.
// It goes by logs and not by names, since a group that is called off leaves its name to a later one.
type base struct {
	audit         uint64
	before, after map[*groupLog]int
}

// The ways in which providers may claim.
const (
	claimTruly   = "true claims"
	claimNothing = "no claims"
	claimAll     = "false claims too"
)

// A disaster is the end of such a run.
type disaster struct {
	*run
	bases  []base
	claims string
	known  map[backup.Group]*groupLog
	built  map[backup.Group]storage.FS // has the files of the base, and of the build
}

func groupOf(n *node) backup.Group { return backup.Group{Role: n.Node.Role, Number: n.Node.Group} }

// logs returns that of every coordinator and shard that there has been at any call, since a backup keeps a removed group's.
func (d *disaster) logs() map[backup.Group]*groupLog {
	for _, n := range d.cluster.nodes {
		if n.log.group != nil && n.Node.Role != protocol.Map {
			d.known[groupOf(n)] = n.log.group
		}
	}
	return d.known
}

func (d *disaster) committed() map[*groupLog]int {
	counts := map[*groupLog]int{}
	for _, log := range d.logs() {
		counts[log] = len(log.committed)
	}
	return counts
}

func (d *disaster) takeBase() bool {
	v, before := d.provider.validator(workload.Home), d.committed()
	v.Do(func() {
		v.Process().(*dispatch.Dispatcher).Audit(func(result audit.Result, err error) {
			if err == nil && result.Balanced() {
				d.bases = append(d.bases, base{result.Number, before, d.committed()})
			}
		})
	})
	return len(d.bases) < 8
}

func (r *run) playRestore() {
	d := &disaster{run: r, claims: pick(r.Rand, claimTruly, claimTruly, claimNothing, claimAll), built: map[backup.Group]storage.FS{}}
	d.known = map[backup.Group]*groupLog{}
	faulty := r.Conditions // the faults begin after the first base, since only a healed network owes an audit
	r.Conditions.Loss, r.Conditions.Straggling = min(faulty.Loss, healedLoss), min(faulty.Straggling, healedLoss)
	r.cluster.start()
	r.Run(r.plan.warmUp)
	r.traffic.start()
	r.startStores()
	r.every(time.Second/2, d.takeBase)
	if !r.await("finish an audit", patience, func() bool { return len(d.bases) > 0 }) {
		return
	}
	r.Conditions = faulty
	r.injector.start()
	r.changer.start()
	nodes := 0
	r.RunUntil(r.Between(0, r.plan.faultTime), func() bool {
		if len(r.cluster.nodes) != nodes {
			nodes = len(r.cluster.nodes)
			d.logs()
		}
		return r.injector.doomed != nil
	})
	if len(r.result.Violations) > 0 {
		return
	}
	r.result.Report.Confirmed = len(r.provider.confirmed)
	r.tracef("DISASTER, with %s", d.claims)
	in := d.input(d.retire())
	ledger := restoring.NewLedger(in)
	defer ledger.Close()
	if err := ledger.Work(context.Background()); err != nil {
		r.violate("the restore failed: %v", err)
	}
	r.tracef("the restore reports %+v", ledger.Report)
	for _, claim := range ledger.Report.Claims {
		r.reach("a claim: " + string(claim.Verdict))
	}
	for _, lost := range ledger.Report.Lost {
		r.reach("a proven payment: " + string(lost.Verdict))
	}
	if len(r.result.Violations) == 0 {
		d.checkRestored(ledger)
	}
}

// retire stops every node, destroys some, and retires the replicas of the rest whose disks still work.
func (d *disaster) retire() map[backup.Group][]*restoring.Survivor {
	sites, one := d.Rand.Perm(protocol.Sites)[:pick(d.Rand, 2, 3, 3, 5)], pick(d.Rand, d.cluster.groups...)[0]
	onlyOne, survivors := len(sites) == protocol.Majority && d.Chance(0.5), map[backup.Group][]*restoring.Survivor{}
	for _, n := range d.cluster.nodes {
		n.heldDown++
		if n.Kill(); n.log.group == nil || n.retired || slices.Contains(sites, int(n.Node.Site)) && (!onlyOne || groupOf(n) == groupOf(one)) {
			continue
		}
		n.Disk.Saved = nil
		remains, log, err := replica.Retire(n.Disk.FS(), replica.Config{Self: n.Node, Genesis: n.config.Genesis, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			continue
		}
		first, last := log.Bounds()
		kept := storage.Run{After: last}
		if first != last {
			kept, err = log.Read(first.Index, last.Index, 1<<40)
		}
		if log.Close(); err == nil {
			survivors[groupOf(n)] = append(survivors[groupOf(n)], &restoring.Survivor{Node: n.Node, Remains: &remains, Log: kept})
		}
	}
	return survivors
}

// newDisk returns one in a world of its own, since a restore works on several goroutines.
func newDisk() storage.FS {
	return world.New(0).Add(protocol.Node{Role: protocol.Shard}, nil).Disk.FS()
}

func (d *disaster) input(survivors map[backup.Group][]*restoring.Survivor) restoring.Input {
	g, b, logs := d.genesis, pick(d.Rand, d.bases...), d.logs()
	in := restoring.Input{Keys: g.keys, Minted: g.totals().Minted, Audit: b.audit, Now: d.wall().Add(soundClockError + time.Second)}
	in.Machines = backup.Machines{Layout: d.plan.layout, Issuer: coordinator.Issuer{Network: g.network, Owner: g.issuer, Tag: g.keys.TagKey().Tag}, Limits: d.plan.coordinator}
	in.Out = func(group backup.Group) storage.FS { return d.built[group] }
	for _, group := range slices.SortedFunc(maps.Keys(logs), backup.Group.Compare) {
		const first = 2 // the index after the origin's
		committed := logs[group].committed
		from := first + d.Rand.IntN(max(b.before[logs[group]]-first, 0)+1)
		end := max(b.after[logs[group]], first)
		end += max(d.Rand.IntN(len(committed)-end+1), d.Rand.IntN(len(committed)-end+1))
		stored := storage.Origin
		if end > first {
			stored = committed[end-1].Position
		}
		tail, err := restoring.TailOf(stored, survivors[group], 0)
		if err != nil {
			d.violate("the survivors of %s: %v", group, err)
		}
		d.checkTail(group, tail, committed[end:])
		d.built[group] = newDisk()
		in.Logs = append(in.Logs, &restoring.Log{
			Group: group, Dir: d.built[group], Checkpoint: d.checkpoint(in.Machines, group, committed[first:from]), Tail: tail,
			Stored: func(yield func(storage.Entry, error) bool) {
				for i := from; i < end && yield(committed[i].entry, nil); i++ {
				}
			},
		})
	}
	var claimed []claims.Claim
	for _, p := range d.payments() {
		confirmed := d.provider.confirmed[p]
		if confirmed && p.Kind != money.Transfer {
			in.Chosen = append(in.Chosen, p.Ref.ID(g.network))
		}
		if d.claims == claimAll || d.claims == claimTruly && !d.provider.rejected[p] {
			claimed = append(claimed, claims.Claim{Payment: p.Raw, Unanswered: !confirmed && d.claims == claimTruly})
		}
	}
	if d.claims != claimNothing {
		claimed = append(claimed, d.stores.claims()...)
	}
	in.Claims = []restoring.ClaimFile{{Provider: "default", Read: func(take func(claims.Claim) error) (err error) {
		for _, claim := range claimed {
			err = cmp.Or(err, take(claim))
		}
		return err
	}}}
	return in
}

// payments lists every valid one that was sent.
func (d *disaster) payments() []*workload.Payment {
	all := slices.SortedFunc(maps.Keys(d.provider.swaps), func(a, b *workload.Payment) int { return cmp.Compare(a.ID, b.ID) })
	return slices.DeleteFunc(all, func(p *workload.Payment) bool { return d.provider.swaps[p] == nil })
}

// checkTail compares what the survivors add to a log with what was really committed.
func (d *disaster) checkTail(group backup.Group, tail restoring.Tail, committed []*logEntry) {
	if tail.Complete {
		d.reach("a complete log")
	}
	if tail.Complete && len(tail.Entries) < len(committed) || !tail.Complete && len(tail.Entries) > len(committed) {
		d.violate("the log of %s is complete: %t, with %d entries from %s, where %d were committed", group, tail.Complete, len(tail.Entries), tail.Keeper, len(committed))
	}
	for i := range min(len(tail.Entries), len(committed)) {
		if tail.Entries[i].Term != committed[i].Term {
			d.violate("the log of %s has another entry than %v, which was committed", group, committed[i].Position)
		}
	}
}

// checkpoint returns a group's after its first entries.
func (d *disaster) checkpoint(machines backup.Machines, group backup.Group, entries []*logEntry) storage.Checkpoint {
	dir, layout := d.built[group], machines.Layout
	var player backup.Player
	if group.Role == protocol.Coordinator {
		player.Machine = must(coordinator.OpenReplay(dir, storage.Checkpoint{}, machines.Coordinator(group.Number)))
	} else {
		own := slices.DeleteFunc(slices.Clone(d.genesis.hashes), func(h protocol.Hash) bool { return layout.ShardOf(&h) != group.Number })
		coins := must(coinset.Create(dir, coinset.Options{PartBits: layout.PartBits}, slices.Values(own)))
		player.Machine = must(shard.OpenReplay(dir, shard.Genesis(layout, coins), machines.Shard(group.Number)))
	}
	defer player.Close()
	for _, e := range entries {
		if err := player.Play(e.entry); err != nil {
			d.violate("replaying %v of %s: %v", e.Position, group, err)
		}
	}
	return must(player.Save().Write(dir))
}
