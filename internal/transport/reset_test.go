package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Bug 196. Whatever broke the link to b may have broken a handshake with c too.
func TestALinkThatOpensEarlyInAPollRenewsTheOtherContacts(t *testing.T) {
	b := newTestbed(t)
	shardC := shardA.At(2)
	var up atomic.Bool
	from := b.start(shardA, dialsAhead(shardB, shardC), func(t *Transport) {
		dial := t.dial
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if !up.Load() || address == b.listeners[shardC].Addr().String() {
				return nil, context.DeadlineExceeded
			}
			return dial(ctx, network, address)
		}
	})
	b.start(shardB)
	silent := from.contacts[route{shardC, protocol.Urgent}]
	silent.mu.Lock()
	silent.until = time.Now()
	silent.mu.Unlock()
	upAt := time.Now()
	early := upAt.Add(time.Hour) // however slow this machine is
	from.outOfTouchAt.Store(&early)
	up.Store(true)
	from.awaitLink(shardB, protocol.Urgent, true)
	if !silent.lasts(upAt.Add(patientTimeout - time.Millisecond)) {
		t.Error("the silent peer was given no time to connect")
	}
}
