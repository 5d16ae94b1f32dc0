//go:build long

package story

import (
	"flag"
	"fmt"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/node/server"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The story in this file finds every number and flag that a replica keeps for the work in hand, and flips a bit
// of each. It finds them by reflection, so that it also covers the fields that are added later.

// Most payments are past the point at which a field matters, so it is flipped in up to so many at once.
const flipsAtOnce = 8

// The days run side by side on idle cores, where each collection waits long for all their threads to stop.
const flipsGCPercent = 400

var flipsPerField = flag.Int("flips", 2, "how many times each field of the working state is flipped")

// A workingState is some fields of one replica's machine, and all that they lead to.
type workingState struct {
	name   string
	node   protocol.Node
	fields []string
}

var workingStates = []workingState{
	{"coordinator", protocol.Node{Role: protocol.Coordinator, Site: leadingSite}, []string{"leader", "term", "Limits", "topology", "ledger.record", "ledger.batches", "ledger.moves", "ledger.goal"}},
	{"ledger", protocol.Node{Role: protocol.Coordinator, Site: leadingSite}, []string{"ledger.admitted", "ledger.waiting", "ledger.owners", "ledger.homes", "ledger.time", "ledger.audits"}},
	{"second coordinator", protocol.Node{Role: protocol.Coordinator, Group: 1, Site: leadingSite}, []string{"leader.copying", "leader.proposer"}},
	{"follower", protocol.Node{Role: protocol.Coordinator, Site: 0}, []string{"ledger.batches"}},
	{"source", protocol.Node{Role: protocol.Shard, Group: right, Site: leadingSite}, []string{"leader", "record"}},
	{"destination", protocol.Node{Role: protocol.Shard, Group: left, Site: leadingSite}, []string{"leader", "groups"}},
	{"shard's follower", protocol.Node{Role: protocol.Shard, Group: left, Site: 0}, []string{"held", "groups", "ranges", "cuts", "record"}},
}

// values returns the numbers and flags of a working state, by a path that leaves out indexes. If one path is wanted, it may leave out others.
func (r *cluster) values(w workingState, wanted string) map[string][]reflect.Value {
	found, seen := map[string][]reflect.Value{}, map[[2]any]bool{}
	var walk func(path string, v reflect.Value)
	walk = func(path string, v reflect.Value) {
		if wanted != "" && !strings.HasPrefix(wanted, path) {
			return
		}
		switch v.Kind() {
		case reflect.Pointer:
			if at := [2]any{v.Type(), v.Pointer()}; !v.IsNil() && !seen[at] {
				seen[at] = true
				walk(path, v.Elem())
			}
		case reflect.Struct:
			for i := range v.NumField() {
				if name := v.Type().Field(i).Name; !leadsElsewhere(name, v.Field(i)) {
					walk(path+"."+name, reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr())).Elem())
				}
			}
		case reflect.Slice, reflect.Array:
			for i := range v.Len() {
				if v.Type().Elem().Kind() == reflect.Uint8 && v.Kind() == reflect.Array && i != v.Len()-1 {
					continue // one byte stands for a hash
				}
				walk(path, v.Index(i))
			}
		default:
			if v.CanInt() || v.CanUint() || v.CanFloat() || v.Kind() == reflect.Bool {
				found[path] = append(found[path], v)
			}
		}
	}
	for _, path := range w.fields {
		walk(path, r.valueAt(w.node, path))
	}
	return found
}

// leadsElsewhere reports whether a field points back at its owner, or at a part that another path reaches.
func leadsElsewhere(name string, v reflect.Value) bool {
	return v.Kind() == reflect.Pointer && slices.Contains([]string{"common", "held", "ranges", "record", "cuts", "groups", "out", "log", "links", "intake", "proposer", "rebalancing", "logged", "batch"}, name)
}

// flip inverts one bit of a value, and returns which. Every other try takes the lowest.
func flip(v reflect.Value, try int, random *rand.Rand) (bit int) {
	if try%2 == 1 && v.Kind() != reflect.Bool {
		bit = random.IntN(8 * int(v.Type().Size()))
	}
	unsafe.Slice((*byte)(v.Addr().UnsafePointer()), v.Type().Size())[bit/8] ^= 1 << (bit % 8)
	return bit
}

// A busyDay has every part of the leaders at work: payments, rivals, doomed payments, repeats, questions, look-ups, audits and a drain.
type busyDay struct {
	*cluster
	longest  time.Duration
	waiting  map[int]time.Duration // since when, by request
	requests int
}

func newBusyDay(t *testing.T) *busyDay {
	cfg := roles.Config{Ranking: gathered.Ranking, Shard: shard.Limits{ChunkHashes: 1, Pace: 5 * time.Millisecond}}
	d := &busyDay{cluster: newClusterWith(t, cfg), waiting: map[int]time.Duration{}}
	d.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
	d.alarms.harmed = true
	for i, site := range []protocol.Site{0, 0, leadingSite, 3} {
		d.payOn(site, d.coins[2*i+1:2*i+3])
	}
	d.auditOn()
	topology := layout.Topology()
	topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
	d.After(300*time.Millisecond, func() {
		for _, node := range layout.Nodes(protocol.Coordinator) {
			d.keepTold(node, topology)
		}
	})
	return d
}

// keepTold gives a topology to a node, and again whenever it has restarted.
func (d *busyDay) keepTold(node protocol.Node, t protocol.Topology) {
	var told *server.Server
	var tell func()
	tell = func() {
		if host := d.Host(node); host.Up() && d.member(node) != told {
			own := t
			own.Coordinators, own.Shards, own.Validators, own.Goal.Shards = slices.Clone(t.Coordinators), slices.Clone(t.Shards), slices.Clone(t.Validators), slices.Clone(t.Goal.Shards)
			told = d.member(node)
			host.Do(func() { told.SetTopology(&own) })
		}
		d.After(100*time.Millisecond, tell)
	}
	tell()
}

// insist repeats a request at a site's validator until it is done, and notes how long that takes.
func (d *busyDay) insist(site protocol.Site, request func(v *dispatch.Dispatcher, done func(bool))) {
	d.requests++
	number, host := d.requests, d.Host(validator.At(site))
	d.waiting[number] = d.Now()
	var try func()
	try = func() {
		host.Do(func() {
			request(host.Process().(*dispatch.Dispatcher), func(done bool) {
				if !done {
					d.After(100*time.Millisecond, try)
					return
				}
				d.longest = max(d.longest, d.Now()-d.waiting[number])
				delete(d.waiting, number)
			})
		})
	}
	try()
}

// settle gets a payment's final answer.
func (d *busyDay) settle(site protocol.Site, swap protocol.Swap, then func(protocol.Answer)) {
	d.insist(site, func(v *dispatch.Dispatcher, done func(bool)) {
		v.Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) {
			if done(a.Final()); a.Final() {
				d.After(d.Between(0, 20*time.Millisecond), func() { then(a) })
			}
		}, nil)
	})
}

// payOn spends two coins for two others, without end. One of two rivals must win, and every answer must last.
func (d *busyDay) payOn(site protocol.Site, in coins) {
	rivals, winners := 1+d.Rand.IntN(2), 0
	unsettled := rivals
	for range rivals {
		swap := d.swap(slices.Clone(in), coins{d.coin(100), d.coin(100)})
		swap.Tag = protocol.Tag(swap.Outputs[0][:])
		d.settle(site, swap, func(answer protocol.Answer) {
			if answer == protocol.Confirmed {
				winners++
				d.payOn(site, swap.Outputs)
			}
			if unsettled--; winners > 1 || unsettled == 0 && winners == 0 {
				d.Errorf("%d of %d payments of the same coins were confirmed; the last got the answer %d", winners, rivals, answer)
			}
			d.After(d.Between(0, 400*time.Millisecond), func() { d.checkOn(swap, answer) })
		})
	}
}

// checkOn sends a settled payment again from another site, and sometimes looks up an input, which is gone.
func (d *busyDay) checkOn(swap protocol.Swap, answer protocol.Answer) {
	d.settle(4, swap, func(again protocol.Answer) {
		if again != answer {
			d.Errorf("a payment got the answer %d, and then %d", answer, again)
		}
	})
	if answer != protocol.Confirmed || d.Chance(0.5) {
		return
	}
	d.insist(1, func(v *dispatch.Dispatcher, done func(bool)) {
		v.Lookup(swap.Inputs[:1], func(_ int, state protocol.CoinState) {
			if done(state != protocol.CoinUnknown); state == protocol.CoinUnspent {
				d.Error("a spent coin was called unspent")
			}
		})
	})
}

func (d *busyDay) auditOn() {
	d.insist(0, func(v *dispatch.Dispatcher, done func(bool)) {
		v.Audit(func(result audit.Result, err error) {
			if done(err == nil); err == nil {
				d.After(700*time.Millisecond, d.auditOn)
			}
			if err == nil && !result.Balanced() {
				d.Errorf("an audit gave %+v", result)
			}
		})
	})
}

func TestNoFlippedBitInTheWorkingStateChangesAnOutcomeOrStopsWork(t *testing.T) {
	usual := debug.SetGCPercent(flipsGCPercent)
	t.Cleanup(func() { debug.SetGCPercent(usual) }) // after the parallel days
	const searchFor = 6 * time.Second
	// Every busy day is the same until a bit is flipped, so one of them shows when each field is in use.
	scout, lastUse := newBusyDay(t), make([]map[string]time.Duration, len(workingStates))
	for i := range lastUse {
		lastUse[i] = map[string]time.Duration{}
	}
	for until := scout.Now() + searchFor; scout.Now() < until; scout.World.Run(time.Millisecond) {
		for i, w := range workingStates {
			for path := range scout.values(w, "") {
				lastUse[i][path] = scout.Now()
			}
		}
	}
	for i, w := range workingStates {
		for _, path := range slices.Sorted(maps.Keys(lastUse[i])) {
			for try := range *flipsPerField {
				t.Run(fmt.Sprintf("%s/%s/%d", w.name, path, try), func(t *testing.T) {
					t.Parallel()
					name := fnv.New64a()
					name.Write([]byte(t.Name()))
					flipAndWatch(newBusyDay(t), w, path, try, rand.New(rand.NewPCG(name.Sum64(), 0)), lastUse[i][path])
				})
			}
		}
	}
}

func flipAndWatch(d *busyDay, w workingState, path string, try int, random *rand.Rand, lastUse time.Duration) {
	defer d.Close()
	host := d.Host(w.node)
	host.SurvivesPanics, host.Failed = true, func(err error) { d.Log(err); d.After(time.Second, func() { host.Start() }) }
	d.World.Run(min(time.Duration(random.IntN(2000))*time.Millisecond, lastUse-d.Now()))
	for ; len(d.values(w, path)[path]) == 0; d.World.Run(time.Millisecond) {
		if d.Now() > lastUse {
			d.Fatal("the field did not come into use again, so no bit of it was flipped")
		}
	}
	values := d.values(w, path)[path]
	random.Shuffle(len(values), reflect.Swapper(values))
	for _, v := range values[:min(len(values), flipsAtOnce)] {
		before := fmt.Sprint(v)
		d.Logf("at %v, bit %d of %s is flipped", d.Now(), flip(v, try, random), before)
	}
	if random.IntN(2) == 0 { // so that what is kept for repeats is used
		from := d.Now()
		d.Filter = func(_, _ protocol.Node, frame []byte) bool {
			return d.Now() > from+100*time.Millisecond || protocol.KindOf(frame) != protocol.KindOrders
		}
	}
	d.World.Run(12 * time.Second)
	for _, since := range d.waiting {
		d.longest = max(d.longest, d.Now()-since)
	}
	if d.longest > 10*time.Second {
		d.Errorf("a request waited %v", d.longest)
	}
	owned := func(group uint16) int {
		return d.member(protocol.Node{Role: protocol.Shard, Group: group, Site: 4}).Report().Shard.Ranges
	}
	if !d.RunUntil(10*time.Second, func() bool { return owned(right) == 0 && owned(left)+owned(third) == layout.Ranges() }) {
		d.Errorf("the shards own %d, %d and %d ranges", owned(left), owned(right), owned(third))
	}
}
