//go:build long || tooling

package audit

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// All replicas keep stalling, as under overload. Two sites are then lost, and return with no view. This took 75 to 79 s while each stall moved the stretches.
func TestAnAuditEndsPromptlyAfterStallsAndTheReturnOfTwoSites(t *testing.T) {
	defer func(usual protocol.Layout) { layout = usual }(layout)
	layout = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 14}
	const troubled, readTime = 60 * time.Second, 2 * time.Millisecond
	for first := range protocol.Site(4) {
		r := newRig(t)
		r.part = make([]byte, protocol.HashBytes)
		usual, lost := r.Latency, protocol.SetOf(1+first, 1+(first+1)%4)
		r.Latency = func(from, to protocol.Node) time.Duration {
			if from.Site == to.Site {
				return readTime / 2
			}
			return usual(from, to)
		}
		r.Filter = func(_, to protocol.Node, _ []byte) bool {
			return r.Now() < troubled/2 || r.Now() > troubled || !lost.Has(to.Site)
		}
		for i, node := range layout.Nodes(protocol.Shard) {
			r.After(time.Duration(i)*700*time.Millisecond, func() { r.After(troubled-r.Now(), r.Host(node).Stutter(1500*time.Millisecond, 2*time.Second)) })
		}
		r.After(troubled, func() { r.viewless = lost })
		// The replicas run for a quarter of the time, in which they could just read it all.
		if took, most := r.audit(caller), troubled*9/8; took > most {
			t.Errorf("without sites %05b it took %v, and should take under %v", lost, took, most)
		}
	}
}
