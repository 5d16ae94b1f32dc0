package transport

import (
	"fmt"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// BenchmarkFrame sends one frame at a time, so each pays for its own system calls and wake-ups.
func BenchmarkFrame(b *testing.B) {
	for _, size := range []int{100, 50_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			bed := newTestbed(b)
			from, to := bed.start(shardA, dialsAhead(shardB)), bed.start(shardB)
			from.awaitLink(shardB, protocol.Ordered, true)
			frame := numbered(protocol.KindRaftLog, 0, size)
			b.ReportAllocs()
			for b.Loop() {
				from.Send(shardB, frame)
				<-to.received
			}
		})
	}
}
