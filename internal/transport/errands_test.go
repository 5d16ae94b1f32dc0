package transport

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyAPeerThatAnswersNoPingIsUnreached(t *testing.T) {
	b := newTestbed(t)
	coordinator := b.start(coordinatorA)
	b.start(shardA)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if got := coordinator.Unreached(ctx, []protocol.Node{shardA}); len(got) > 0 {
		t.Errorf("%v is running", got)
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Second/2)
	defer cancel()
	if got := coordinator.Unreached(ctx, []protocol.Node{shardB}); !slices.Equal(got, []protocol.Node{shardB}) {
		t.Errorf("got %v, but %v is not running", got, shardB)
	}
}

func TestOnlyACopyOfTheMapThatWasAskedForIsRead(t *testing.T) {
	b, taken := newTestbed(t), make(chan []byte, 2)
	newer := must(cluster.Load(b.cluster.Path()))
	m := b.cluster.Map().Next()
	m.Revoked = slices.Repeat([]string{"abcdef"}, maxPieceBytes/4) // so that it takes several pieces
	newer.Adopt(m)
	asker := b.start(shardA, func(t *Transport) { t.config.TakeMap = func(_ protocol.Node, signed []byte) { taken <- signed } })
	holder := b.start(shardB, func(t *Transport) { t.config.Cluster = newer })

	last := []byte{byte(protocol.KindRaftBulk)}
	holder.sender(route{shardA, protocol.Bulk}).queue.push(slices.Concat(mapCopy, []byte("unasked")), time.Now())
	holder.Send(shardA, last)
	asker.expect(shardB, last)
	asker.AskForMap(shardB)
	select {
	case signed := <-taken:
		if !bytes.Equal(signed, cluster.EncodeCopy(m)) {
			t.Errorf("took %.20q", signed)
		}
	case <-time.After(patience):
		t.Error("no copy came")
	}
}

// An admin port admits 256 callers.
func TestManyCallersShareTheirPings(t *testing.T) {
	b := newTestbed(t)
	coordinator := b.start(coordinatorA)
	b.start(shardA)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	var callers sync.WaitGroup
	for range 256 {
		callers.Go(func() {
			for ctx.Err() == nil {
				coordinator.Unreached(ctx, []protocol.Node{shardA})
			}
		})
	}
	callers.Wait()
	if pings := coordinator.sender(route{shardA, protocol.Loose}).pongs.Load(); pings > 50 {
		t.Errorf("one peer was pinged %d times in two seconds", pings)
	}
}
