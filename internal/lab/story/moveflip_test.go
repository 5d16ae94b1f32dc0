//go:build long

package story

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

func TestNoFlippedBitInAMoveLosesARange(t *testing.T) {
	type at struct {
		group uint16
		stage protocol.Stage
	}
	for _, a := range []at{{right, protocol.Copying}, {right, protocol.Paused}, {right, protocol.Released}, {right, protocol.Done}, {left, protocol.Copying}, {left, protocol.Paused}, {left, protocol.Done}} {
		for _, f := range []struct {
			path string
			bit  int
		}{{"ranges.stage", 0}, {"ranges.stage", 1}, {"ranges.stage", 2}, {"ranges.move.Number", 0}, {"ranges.move.Number", 20}, {"ranges.move.To", 1}, {"ranges.move.From", 0}, {"ranges.move.Ranges.0", 0}, {"ranges.copy.digest", 5}, {"ranges.copy.next", 0}, {"ranges.copy.stream.Term", 20}} {
			t.Run(fmt.Sprintf("%d/%d/%s/%d", a.group, a.stage, f.path, f.bit), func(t *testing.T) {
				defer func() {
					if cause := recover(); cause != nil {
						t.Errorf("panic: %v", cause)
					}
				}()
				r := newClusterWith(t, gathered)
				r.Latency = func(from, to protocol.Node) time.Duration { return wan.Reference.RoundTrip(from.Site, to.Site) / 2 }
				load := r.payPatiently(0, 3)
				r.World.Run(time.Second)
				topology := layout.Topology()
				topology.Goal.Number, topology.Goal.Shards = 1, []uint16{left, third}
				for _, node := range layout.Nodes(protocol.Coordinator) {
					r.Host(node).Do(func() { r.member(node).SetTopology(&topology) })
				}
				odd := protocol.Node{Role: protocol.Shard, Group: a.group, Site: leadingSite}
				host := r.Host(odd)
				host.SurvivesPanics, host.Failed = true, func(err error) { t.Log(err); r.After(time.Second, func() { host.Start() }) }
				stage := func() protocol.Stage {
					return protocol.Stage(field(field(field(reflect.ValueOf(r.member(odd)), "machine").Elem(), "ranges").Addr(), "stage").Uint())
				}
				for stage() != a.stage {
					if r.World.Run(time.Millisecond); r.Now() > 40*time.Second {
						t.Fatal("not reached")
					}
				}
				r.flipAt(odd, f.path, f.bit)
				r.World.Run(20 * time.Second)
				if wait := load.longestWait(r.Now()); wait > 10*time.Second {
					t.Errorf("a payment waited %v", wait)
				}
				owned := 0
				for group := range uint16(3) {
					n := r.member(protocol.Node{Role: protocol.Shard, Group: group, Site: 4}).Report().Shard.Ranges
					if owned += n; group == right && n != 0 {
						t.Errorf("the drained shard keeps %d ranges", n)
					}
				}
				if owned != layout.Ranges() {
					t.Errorf("%d of %d ranges are owned", owned, layout.Ranges())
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
}
