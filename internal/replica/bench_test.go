package replica

import (
	"testing"
	"time"
)

// BenchmarkEntry is the work of all five replicas for one entry of 50 KB, at 200 a
// second. The simulated disks and network are included, and no system call is.
func BenchmarkEntry(b *testing.B) {
	g := foundGroup(b, 1, Limits{LogBytes: 32 << 20})
	g.idle = true
	g.start(g.nodes...)
	g.await(time.Second, "a leader", g.a.leads)
	b.ReportAllocs()
	for b.Loop() {
		g.a.host.Do(func() { g.a.toy.propose(50_000) })
		g.Run(5 * time.Millisecond)
	}
}
