//go:build long

package story

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The story in this file flips one bit in each of the small values that a replica keeps for a long time.

// valueAt returns what is at a path of fields and indexes within a replica's machine.
func (r *cluster) valueAt(node protocol.Node, path string) reflect.Value {
	return valueAt(field(reflect.ValueOf(r.member(node)), "machine").Elem(), path)
}

// flipAt inverts a bit of the number at such a path.
func (r *cluster) flipAt(node protocol.Node, path string, bit int) {
	r.alarms.harmed = true
	invert(r.valueAt(node, path), bit)
}

// A patientLoad is a chain of payments from each of some sites. Each payment is sent until it has a final answer.
type patientLoad struct {
	confirmed []protocol.Swap
	since     map[protocol.Site]time.Duration // when the site's present payment was first sent
	longest   time.Duration
}

func (r *cluster) payPatiently(sites ...protocol.Site) *patientLoad {
	l := &patientLoad{since: map[protocol.Site]time.Duration{}}
	for _, site := range sites {
		var send func(protocol.Swap)
		pay := func(in protocol.Hash) { l.since[site] = r.Now(); send(r.spend(in, r.Chance(0.3))) }
		send = func(swap protocol.Swap) {
			host := r.Host(validator.At(site))
			host.Do(func() {
				host.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(_ int, a protocol.Answer) {
					switch {
					case a == protocol.Confirmed:
						l.confirmed, l.longest = append(l.confirmed, swap), max(l.longest, r.Now()-l.since[site])
						r.After(r.Between(0, 20*time.Millisecond), func() { pay(swap.Outputs[0]) })
					case a.Final():
						r.Errorf("a good payment got the final answer %d", a)
					default:
						r.After(100*time.Millisecond, func() { send(swap) })
					}
				}, nil)
			})
		}
		pay(r.coins[6+site])
	}
	return l
}

func (l *patientLoad) longestWait(now time.Duration) time.Duration {
	for _, since := range l.since {
		l.longest = max(l.longest, now-since)
	}
	return l.longest
}

func TestNoFlippedBitInASmallValueChangesAnOutcomeOrStopsPayments(t *testing.T) {
	type flip struct {
		role protocol.Role
		path string
		bit  int
	}
	var flips []flip
	add := func(role protocol.Role, paths string, bits ...int) {
		for path := range strings.FieldsSeq(paths) {
			for _, bit := range bits {
				flips = append(flips, flip{role, path, bit})
			}
		}
	}
	add(protocol.Shard, "number groups.0.horizon.Last.Term groups.0.horizon.Last.Sequence ranges.move.Number record.state.Entries record.state.Digest", 3, 40)
	add(protocol.Shard, "ranges.places.0.Shard ranges.open.0 ranges.open.7 ranges.stage", 1)
	add(protocol.Shard, "record.leader.proposed leader.applied", 20)
	add(protocol.Coordinator, "ledger.outcomes.sealBefore ledger.outcomes.live.0.number ledger.time ledger.audits ledger.termsSkipped ledger.goal.Number ledger.owners.Move ledger.record.state.Entries", 9, 28, 40)
	add(protocol.Coordinator, "ledger.owners.Shards.0 ledger.goal.Coordinators ledger.goal.Shards.0 ledger.homes.Founders ledger.group", 0, 3)
	add(protocol.Coordinator, "leader.proposer.time leader.runner.last.Sequence ledger.record.leader.proposed", 1, 6, 40)
	// A high bit of this one would put a batch's name beyond reach. The guarantees leave out a leader's counters.
	add(protocol.Coordinator, "leader.runner.last.Term", 1, 6)
	for _, f := range flips {
		t.Run(fmt.Sprintf("%s/%s/%d", f.role, f.path, f.bit), func(t *testing.T) {
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("panic: %v", cause)
				}
			}()
			r := newClusterWith(t, gathered)
			r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
			load := r.payPatiently(0, 1, 2, 3, 4)
			r.World.Run(2 * time.Second)
			odd := protocol.Node{Role: f.role, Site: leadingSite}
			host := r.Host(odd)
			host.SurvivesPanics, host.Failed = true, func(err error) { t.Log(err); r.After(time.Second, func() { host.Start() }) }
			r.flipAt(odd, f.path, f.bit)
			for _, swap := range load.confirmed {
				if answer := r.submit(swap); answer.Final() && answer != protocol.Confirmed {
					t.Errorf("a confirmed payment got the answer %d", answer)
					break
				}
				if r.Now() > 35*time.Second {
					break
				}
			}
			r.World.Run(12 * time.Second)
			if wait := load.longestWait(r.Now()); wait > 10*time.Second {
				t.Errorf("a payment waited %v", wait)
			}
			r.call(func(v *dispatch.Dispatcher, done func()) {
				v.Audit(func(result audit.Result, err error) {
					if err != nil || !result.Balanced() {
						t.Errorf("the audit gave %+v, %v", result, err)
					}
					done()
				})
			})
		})
	}
}
