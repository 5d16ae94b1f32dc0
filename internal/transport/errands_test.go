package transport

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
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

func wantNoPileOfPings(t *testing.T, b *testbed) {
	goOn := make(chan struct{})
	coordinator := b.start(coordinatorA)
	shard := b.start(shardA, func(t *Transport) {
		deliver := t.config.Deliver
		t.config.Deliver = func(from protocol.Node, frame []byte) {
			deliver(from, frame)
			<-goOn
		}
	})
	release := sync.OnceFunc(func() { close(goOn) })
	defer release()
	there, back := []byte{byte(protocol.KindOrders)}, []byte{byte(protocol.KindVotes)} // in the pings' lane
	coordinator.Send(shardA, there)
	shard.expect(coordinatorA, there)

	for range 3 {
		ctx, cancel := context.WithTimeout(t.Context(), 2*timing.Repeat)
		coordinator.Unreached(ctx, []protocol.Node{shardA})
		cancel()
	}
	release()
	coordinator.Send(shardA, there)
	shard.expect(coordinatorA, there)
	shard.Send(coordinatorA, back)
	coordinator.expect(shardA, back)
	if pongs := coordinator.sender(route{shardA, protocol.Loose}).pongs.Load(); pongs > 1 {
		t.Errorf("%d large pings waited for the peer", pongs)
	}
}

func TestAPeerThatWasSilentIsReachedOnlyOnceItAnswersALargePing(t *testing.T) {
	b := newTestbed(t)
	coordinator := b.start(coordinatorA)
	unreached := func(peer protocol.Node, within time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return len(coordinator.Unreached(ctx, []protocol.Node{peer})) > 0
	}
	defer time.AfterFunc(timing.Repeat, func() { coordinator.deliver(shardA, knockHeard) }).Stop()
	if !unreached(shardA, 2*timing.Repeat) {
		t.Error("the answer to a knock counted as that to a ping")
	}

	b.start(shardB)
	coordinator.nextPing(coordinator.sender(route{shardB, protocol.Loose})) // which is lost
	if unreached(shardB, patience) {
		t.Error("a peer that missed a ping was never reached again")
	}
}
