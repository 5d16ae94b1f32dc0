package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/workload"
	restoring "kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/money"
)

// foundAgain returns a run, in a world of its own, whose cluster starts from a ledger. It may have fewer shards than genesis had.
func (d *disaster) foundAgain(ledger *restoring.Ledger) *run {
	t := d.plan.layout.Topology()
	if len(t.Shards) > 1 && d.Chance(0.5) {
		t.Shards = t.Shards[1:]
	}
	for len(t.Coordinators) < ledger.Homes() {
		t.Coordinators = append(t.Coordinators, uint16(len(t.Coordinators)))
	}
	t.Goal, t.Level = protocol.Goal{Number: 1 << 40, Shards: t.Shards, Coordinators: len(t.Coordinators)}, ledger.Report.Level
	t.Restores = []protocol.Restore{{Lost: ledger.Report.Span}}
	r := newRun(d.result.Seed, d.Options)
	r.plan, r.genesis, r.result.Paths = d.plan, d.genesis, d.result.Paths
	r.plan.fullSite, r.plan.coordinator.DiskReads, r.plan.shard.LookupHashes, r.plan.siteBytesPerSecond = -1, 0, 0, 0 // it is asked about everything at once
	if t.Stamped = ledger.NeedsStamps(); t.Stamped && len(t.Checkers) == 0 {
		t.Checkers, r.plan.layout.Checkers = []uint16{0}, 1
	}
	firsts := must(ledger.Found(&t))
	r.first = func(n *node) (cp storage.Checkpoint, found bool) {
		cp, found = firsts[groupOf(n)]
		for _, blob := range cp.Blobs {
			must(storage.WriteBlob(n.Disk.FS(), blob.Label, must(storage.ReadBlob(d.built[groupOf(n)], blob, nil))))
		}
		return cp, found
	}
	r.Run(d.Now())
	r.cluster = newCluster(r.simulation)
	for names := range slices.Chunk(t.Nodes(protocol.Coordinator), protocol.Sites) {
		if r.cluster.byName[names[0]] == nil {
			r.cluster.addGroup(names, r.Rand.Perm(protocol.Sites))
		}
	}
	for _, n := range r.cluster.nodes {
		if n.local.topology = &t; t.Has(n.Node) {
			n.revive()
		}
	}
	return r
}

func (r *simulation) firstOf(n *node) (_ storage.Checkpoint, restored bool) {
	if r.first == nil {
		return storage.Checkpoint{}, false
	}
	return r.first(n)
}

// insist puts some items to one validator after another, until each has a clear answer.
func insist[Item, Answer any](r *run, items []Item, clear func(Answer) bool, ask func(*dispatch.Dispatcher, []Item, func(int, Answer))) []Answer {
	answers, next := make([]Answer, len(items)), r.Now()
	r.await("answer after the restore", patience, func() bool {
		var open []Item
		var places []int
		for i, answer := range answers {
			if !clear(answer) {
				open, places = append(open, items[i]), append(places, i)
			}
		}
		if v := pick(r.Rand, r.cluster.validators...); len(open) > 0 && r.Now() >= next {
			next = r.Now() + resendAfter
			left := len(open)
			v.Do(func() {
				ask(v.Process().(*dispatch.Dispatcher), open, func(i int, answer Answer) {
					if left--; left == 0 {
						next = 0
					}
					if clear(answer) {
						answers[places[i]] = answer
					}
				})
			})
		}
		return len(open) == 0
	})
	return answers
}

// checkRestored asks the new cluster about every payment, and compares that with the answers of the old one. From the payments that it confirms follow its coins.
func (d *disaster) checkRestored(ledger *restoring.Ledger) {
	r := d.foundAgain(ledger)
	defer func() {
		d.result.Violations = append(d.result.Violations, r.result.Violations...)
		d.Mix(r.TraceHash())
		r.Close()
	}()
	payments, refs := d.payments(), []protocol.Ref(nil)
	for _, p := range payments {
		refs = append(refs, d.provider.swaps[p].Ref)
	}
	coins, counted := map[money.Coin]int{d.genesis.authority(): 1}, map[protocol.Ref]bool{}
	for _, coin := range d.genesis.coins {
		coins[coin] = 1
	}
	whole := ledger.Report.Span == protocol.Span{}
	for i, now := range insist(r, refs, func(a protocol.Answer) bool { return a.Final() || a == protocol.Undecided || a == protocol.Pruned }, (*dispatch.Dispatcher).Ask) {
		p := payments[i]
		stands := now == protocol.Confirmed || now == protocol.Pruned && d.provider.confirmed[p]
		switch {
		case now == 0: // as insist has reported
		case d.provider.confirmed[p] && !stands && (now != protocol.LostInRestore || d.claims == claimTruly):
			r.violate("with %s, payment %d was confirmed, and is now %s", d.claims, p.ID, answerNames[now])
		case d.provider.rejected[p] && stands && (whole || d.claims != claimAll):
			r.violate("with %s, payment %d was rejected, and is now confirmed", d.claims, p.ID)
		case d.provider.confirmed[p] && !stands:
			r.reach("a payment was lost in the restore")
		}
		var decoded money.Payment
		id, change := must(decoded.Decode(p.Raw)).ID(d.genesis.network), 0
		if stands && !counted[refs[i]] {
			change, counted[refs[i]] = 1, true
		}
		for _, coin := range decoded.Inputs {
			coins[coin] -= change
		}
		for index := range decoded.Outputs {
			coins[decoded.Coin(id, index)] += change
		}
	}
	if len(r.result.Violations) == 0 {
		r.checkCoins(coins)
		d.stores.checkRestored(r)
	}
}

// mostExpiredMints is how often a mint after a restore is tried.
const mostExpiredMints = 10

// expectFirstIssuer is the operator's `issuer expect`. The logs may still await a successor to whom the authority coin never passed.
func (r *run) expectFirstIssuer() {
	t := *r.cluster.nodes[0].local.topology
	t.Issuer, t.IssuerDate.Version = r.genesis.issuer, t.Goal.Number
	for _, n := range r.cluster.nodes {
		if n.local.topology = &t; t.Has(n.Node) {
			n.Do(func() { n.Process().(mapUser).SetTopology(&t) })
		}
	}
}

// checkCoins takes how often the confirmed payments make each coin, less how often they spend it. It then mints with the authority coin that is left.
func (r *run) checkCoins(coins map[money.Coin]int) {
	byHash := map[protocol.Hash]money.Coin{}
	for coin := range coins {
		byHash[r.genesis.hash(coin)] = coin
	}
	hashes := slices.SortedFunc(maps.Keys(byHash), func(a, b protocol.Hash) int { return slices.Compare(a[:], b[:]) })
	var value uint64
	var authority money.Coin
	for i, state := range insist(r, hashes, func(s protocol.CoinState) bool { return s != protocol.CoinUnknown }, (*dispatch.Dispatcher).Lookup) {
		coin := byHash[hashes[i]]
		if count := coins[coin]; count != 0 && count != 1 || (count == 1) != (state == protocol.CoinUnspent) {
			r.violate("the confirmed payments leave coin %x %d times, and it is in state %d", hashes[i][:4], count, state)
		} else if value += coin.Value * uint64(count); count == 1 && coin.Value == 0 {
			authority = coin
		}
	}
	g, outcome, expiries := r.genesis, check.TryAgain, 0
	for p := newProvider(r); authority.Owner == g.issuer && outcome != check.Confirmed && len(r.result.Violations) == 0; {
		mint := money.Payment{Network: g.network, Kind: money.Mint, Amount: 1, Inputs: []money.Coin{authority}, Outputs: []money.Output{authority.Output, authority.Output}}
		mint.Outputs[1].Value = 1
		mint.Expiry = r.cluster.byName[protocol.Node{Role: protocol.Coordinator}].inspect().Coordinator.LogTime + r.plan.coordinator.WindowSeconds
		mint.Sign(g.issuerKeys...)
		outcome = check.TryAgain
		p.Submit(workload.Home, &workload.Payment{Raw: mint.Encode()}, time.Time{}, func(check.Answer) {}, func(a check.Answer) { outcome = a })
		if r.await("settle a new payment", patience, func() bool { return outcome != check.TryAgain }); outcome == check.Confirmed {
			value++
		} else if outcome != check.Expired {
			r.violate("a mint after the restore is %s", outcome)
		} else if expiries++; expiries == 1 && r.plan.successions {
			r.expectFirstIssuer()
		} else if expiries == mostExpiredMints {
			r.violate("%d mints after the restore have expired", expiries)
		}
	}
	audits := insist(r, []int{0}, func(a *audit.Result) bool { return a != nil }, func(v *dispatch.Dispatcher, _ []int, reply func(int, *audit.Result)) {
		v.Audit(func(result audit.Result, err error) {
			if err == nil {
				reply(0, &result)
			}
		})
	})
	if a := audits[0]; a != nil && (!a.Balanced() || a.Unspent.Value.Lo != value) {
		r.violate("after the restore the audit is %+v, where the confirmed payments leave %d", *a, value)
	}
}
