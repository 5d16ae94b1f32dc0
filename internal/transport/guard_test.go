package transport

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The frame waits for its link, since its receiver has yet to start.
func TestAFrameThatChangesWhileItWaitsIsNotDelivered(t *testing.T) {
	b := newTestbed(t)
	from, frame := b.start(shardA), numbered(protocol.KindRaftLog, 1, 100)
	from.Send(shardB, frame)
	q := from.sender(route{shardB, protocol.Ordered}).queue
	q.mu.Lock()
	frame[50] ^= 1
	q.mu.Unlock()
	to := b.start(shardB)
	for timeout := time.After(patience); ; {
		select {
		case got := <-to.received:
			if len(got.frame) == len(frame) {
				t.Fatal("it was delivered")
			}
			return
		case <-time.After(50 * time.Millisecond):
			from.Send(shardB, []byte{byte(protocol.KindRaftLog)})
		case <-timeout:
			t.Fatal("no later frame came")
		}
	}
}
