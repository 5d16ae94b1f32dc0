package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/subtle"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel.example/kestrel/internal/protocol"
)

func randomEntry(bytes int) []byte {
	frame := make([]byte, bytes)
	rand.Read(frame)
	frame[0] = byte(protocol.KindRaftLog)
	return frame
}

func TestFramesPassAnyOneStripeThatIsHeldUp(t *testing.T) {
	for held := range maxParityPieces + 1 {
		b := newTestbed(t)
		from, to := b.start(shardA, dialsAhead(shardB), farPath(false, func() error { return nil })), b.start(shardB)
		from.awaitLink(shardB, protocol.Ordered, true)
		l := from.sender(route{shardB, protocol.Ordered}).link.Load()
		eventually(t, "the link had its stripes", func() bool { return len(l.openStripes()) > maxParityPieces })
		l.openStripes()[held].socket.Conn.(*stallable).stalled.Store(true)
		// The frames are handed to the link itself, so that a busy machine cannot make them look like a backlog.
		for _, bytes := range []int{leastParityBytes, 1, 100_003, 7_000, mostParityBytes} {
			frame := randomEntry(bytes)
			if sent, err := l.sendWithParity(queued{frame: frame, sum: sumOf(frame)}); !sent || err != nil {
				t.Fatalf("a frame of %d bytes had no parity: %v", bytes, err)
			}
			to.expect(shardA, frame)
		}
	}
}

func TestOnlyAQuickBeatHasParity(t *testing.T) {
	var c cadence
	now := time.Now()
	for _, step := range []struct {
		gap  time.Duration
		want bool
	}{{40 * time.Millisecond, false}, {10 * time.Millisecond, true}, {20 * time.Millisecond, true}, {40 * time.Millisecond, false}} {
		for range 20 {
			now = now.Add(step.gap)
			c.count(now)
			c.count(now.Add(time.Millisecond)) // a second frame of the same beat
		}
		if got := now.Before(c.until); got != step.want {
			t.Errorf("with frames every %v, parity is %t", step.gap, got)
		}
	}
}

func TestAReceiverRebuildsOnePieceOfEachFrameInAnyOrderAndKeepsNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var frames, delivered [][]byte
		var prompt, late []piece
		var sequence uint64
		for range rapid.IntRange(1, 4).Draw(t, "frames") {
			size := rapid.IntRange(1, 5).Draw(t, "size")
			frame := randomEntry(rapid.IntRange(size, size*maxParityPieces).Draw(t, "bytes"))
			pieces, left := []piece{{sequence, len(frame), make([]byte, size), true, sumOf(frame)}}, len(frame)
			for body := range slices.Chunk(frame, size) {
				subtle.XORBytes(pieces[0].body, pieces[0].body, body)
				left -= len(body)
				pieces, sequence = append(pieces, piece{sequence, left, body, false, sumOf(frame)}), sequence+1
			}
			held := rapid.IntRange(0, len(pieces)-1).Draw(t, "held")
			frames, late = append(frames, frame), append(late, pieces[held])
			prompt = append(prompt, slices.Delete(pieces, held, held+1)...)
		}
		r := newReceiver(0, shardB, shardA, func(_ protocol.Node, frame []byte) { delivered = append(delivered, frame) })
		for _, pieces := range [][]piece{prompt, late} {
			for _, p := range rapid.Permutation(pieces).Draw(t, "order") {
				if err := r.put(p); err != nil {
					t.Fatal(err)
				}
			}
			if !slices.EqualFunc(frames, delivered, bytes.Equal) || r.earlyBytes != 0 || len(r.parities) != 0 {
				t.Fatalf("sent %x, delivered %x, and kept %d bytes", frames, delivered, r.earlyBytes)
			}
		}
	})
}
