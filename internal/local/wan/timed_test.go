//go:build long && timed

package wan

import (
	"io"
	"sync"
	"testing"
	"time"
)

func TestAFullLinkIsSharedQueuesAndPushesBack(t *testing.T) {
	const bytesPerSecond, seconds = 2_000_000, 2
	b := newTestbed(t, None)
	b.Cap(Sites(0), Elsewhere(0), bytesPerSecond)
	quietNear, quietFar := b.connect(shardA)
	var written, received [2]int64
	var readFor [2]time.Duration // a deadline may fire late, and the link goes on carrying until then
	var busy sync.WaitGroup
	start := time.Now()
	for i, writeBytes := range []int{2000, 1 << 20} {
		near, far := b.connect(shardA)
		near.SetDeadline(start.Add(seconds * time.Second))
		far.SetDeadline(start.Add(seconds * time.Second))
		busy.Go(func() {
			received[i], _ = io.Copy(io.Discard, far)
			readFor[i] = time.Since(start)
		})
		busy.Go(func() {
			for n, err := 0, error(nil); err == nil; written[i] += int64(n) {
				n, err = near.Write(make([]byte, writeBytes))
			}
		})
	}
	var slowest time.Duration
	for range 5 {
		time.Sleep(aWhile)
		sent := time.Now()
		quietNear.Write([]byte("x"))
		expect(t, quietFar, "bytes")
		slowest = max(slowest, time.Since(sent))
	}
	busy.Wait()
	total := received[0] + received[1]
	if float64(total) > bytesPerSecond*max(readFor[0], readFor[1]).Seconds() || total < bytesPerSecond*seconds/2 || min(received[0], received[1]) < total/3 {
		t.Errorf("received %d bytes, want about %d each", received, bytesPerSecond*seconds/2)
	}
	if unsent := written[0] + written[1] - total; unsent > 2<<20 {
		t.Errorf("the senders got %d bytes ahead of the link", unsent)
	}
	if slowest < queueLimit/2 {
		t.Errorf("a quiet connection waited at most %s, as if the full link had no queue", slowest)
	}
	if sent := b.Sent(Sites(0), Elsewhere(0)); sent < total || sent > total+bytesPerSecond || b.Sent(Sites(4), Sites(0)) != 0 {
		t.Errorf("counted %d bytes, and %d were received", sent, total)
	}
}
