//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Each site's clock feeds log time, which feeds it in turn. No fault at two sites may make that a ratchet.
func TestALeadShrinksThroughRestartsAndTwoWrongClocks(t *testing.T) {
	for _, wrongBy := range []time.Duration{year, -year} {
		r := newCluster(t)
		r.setClocks(time.Hour, everyHost)
		r.World.Run(3 * time.Second)
		r.setClocks(0, everyHost)
		r.setClocks(wrongBy, func(n protocol.Node) bool { return n.Site == 1 || n.Site == 2 })
		corrected := r.Now()
		for i, node := range layout.Nodes(protocol.Coordinator) {
			r.Host(node).Crash()
			r.World.Run(3 * time.Second)
			r.expectAnswer("a payment without "+node.String(), r.passOn(i+1, node.Group, r.toldTime().Add(10*time.Second)), protocol.Confirmed)
			if err := r.Host(node).Start(); err != nil {
				t.Fatal(err)
			}
			r.World.Run(2 * time.Second)
		}
		want := time.Hour - (r.Now()-corrected)/10
		if lead := r.toldTime().Sub(r.trueTime()); (lead - want).Abs() > 2*time.Second {
			t.Errorf("with two clocks wrong by %v, the lead is %v and not %v", wrongBy, lead, want)
		}
	}
}
