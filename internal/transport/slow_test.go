//go:build long || tooling

package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
)

func TestALinkOpensThoughEveryDialTakesLongerThanAFailover(t *testing.T) {
	b := newTestbed(t)
	from, to := b.start(shardA, func(t *Transport) {
		dial := t.dial
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !sleep.For(ctx, connectTimeout*5/4) {
				return nil, ctx.Err()
			}
			return dial(ctx, network, address)
		}
	}), b.start(shardB)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		from.Send(shardB, numbered(protocol.KindRaftUrgent, 0, 100))
		select {
		case <-to.received:
			return
		case <-time.After(connectTimeout / 4):
		}
	}
	t.Fatal("no frame arrived")
}
