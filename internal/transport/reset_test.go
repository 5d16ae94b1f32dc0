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

// Bug 196. A far peer's handshakes take longer than the five seconds that a silent one has, so a later reset can break them.
func TestALinkThatOpensRenewsTheContactOfAPeerThatIsOnItsWay(t *testing.T) {
	const far = 3 * time.Second
	for name, c := range map[string]struct {
		roundTrip, dialled, opened time.Duration
		renewed                    bool
	}{
		"vanished, early":       {0, 0, 4 * time.Second, true},
		"vanished":              {0, 0, 6 * time.Second, false},
		"frozen":                {time.Millisecond, time.Millisecond, 6 * time.Second, false},
		"far":                   {far, far, 6 * time.Second, true},
		"far, and late by now":  {far, far, 15 * time.Second, false},
		"far, in a poll of old": {far, time.Minute, time.Minute + time.Second, false},
	} {
		outOfTouchAt := time.Now()
		contact := newContact(outOfTouchAt.Add(max(c.dialled-far, 0)))
		if c.dialled > 0 {
			contact.dial(outOfTouchAt.Add(c.dialled), c.roundTrip, nil)
		}
		if got := contact.outlivesReset(outOfTouchAt.Add(c.opened), outOfTouchAt); got != c.renewed {
			t.Errorf("%s: renewed is %v", name, got)
		}
	}
}
