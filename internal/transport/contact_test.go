package transport

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAContactLastsForAsLongAsItsPeerMayNeed(t *testing.T) {
	const ms = time.Millisecond
	var start time.Time
	type step func(*contact)
	dial := func(at, roundTrip time.Duration, err error) step {
		return func(c *contact) { c.dial(start.Add(at), roundTrip, err) }
	}
	shake := func(at, took time.Duration, err error) step {
		return func(c *contact) { c.handshake(start.Add(at), took, err) }
	}
	refused := &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	for name, test := range map[string]struct {
		steps []step
		lasts time.Duration
	}{
		"vanished":             {[]step{dial(1000*ms, 0, context.DeadlineExceeded)}, 5000 * ms},
		"not running":          {[]step{dial(50*ms, 0, refused)}, 0},
		"started after us":     {[]step{dial(50*ms, 0, refused), dial(900*ms, 50*ms, nil)}, 5000 * ms},
		"nothing behind relay": {[]step{dial(0, 0, nil), shake(50*ms, 50*ms, io.EOF), dial(100*ms, 0, nil)}, 0},
		"frozen":               {[]step{dial(50*ms, 50*ms, nil), shake(4900*ms, 4850*ms, os.ErrDeadlineExceeded), dial(4950*ms, 50*ms, nil)}, 5000 * ms},
		"near":                 {[]step{dial(50*ms, 50*ms, nil), shake(100*ms, 50*ms, nil)}, 5000 * ms},
		"far, dialled":         {[]step{dial(4000*ms, 4000*ms, nil)}, 13000 * ms},
		"far, shaken":          {[]step{dial(4000*ms, 4000*ms, nil), shake(8000*ms, 4000*ms, nil)}, 17000 * ms},
		"thin or lossy":        {[]step{dial(300*ms, 300*ms, nil), shake(4300*ms, 4000*ms, nil)}, 7500 * ms},
		"only the first":       {[]step{dial(0, 0, nil), shake(0, 0, nil), dial(4000*ms, 2000*ms, nil), shake(4900*ms, 900*ms, nil)}, 5000 * ms},
		"too late":             {[]step{dial(6000*ms, 2000*ms, nil), shake(8000*ms, 2000*ms, nil)}, 5000 * ms},
	} {
		c := newContact(start)
		for _, step := range test.steps {
			step(c)
		}
		if end := start.Add(test.lasts); c.lasts(end) || test.lasts > 0 && !c.lasts(end.Add(-ms)) {
			t.Errorf("%s: it does not last %v: %+v", name, test.lasts, c)
		}
	}
}

func TestAContactFollowsTheDialsToItsPeer(t *testing.T) {
	b := newTestbed(t)
	shardC := shardA.At(2)
	b.listeners[shardC].Close()
	from := b.start(shardA, dialsAhead(shardB, shardC))
	b.start(shardB)
	running, stopped := from.contacts[route{shardB, protocol.Urgent}], from.contacts[route{shardC, protocol.Urgent}]
	eventually(t, "a refusal ended the contact", func() bool { return !stopped.lasts(stopped.began) })
	from.awaitLink(shardB, protocol.Urgent, true)
	running.mu.Lock()
	defer running.mu.Unlock()
	if !running.dialled || !running.shaken || running.refused || running.hungUp {
		t.Errorf("the contact with a running peer is %+v", running)
	}
}

// The one dial that was patient has been refused, just before the peer returned.
func TestAFarPeerIsDialledPatientlyAgainSoonAfterARefusal(t *testing.T) {
	b := newTestbed(t)
	deadlines := make(chan time.Time, 1000)
	b.start(shardA, dialsAhead(shardB), func(t *Transport) {
		t.dial = func(ctx context.Context, _, _ string) (net.Conn, error) {
			deadline, _ := ctx.Deadline()
			select {
			case deadlines <- deadline:
			default:
			}
			return nil, syscall.ECONNREFUSED
		}
	})
	// With nothing to send, the dials of each lane are at least patientInterval apart, so all of them are patient.
	patient := 0
	for range 9 {
		if time.Until(<-deadlines) > connectTimeout {
			patient++
		}
	}
	if patient <= 3 {
		t.Errorf("%d of 9 dials in three lanes could have reached a far peer", patient)
	}
}

// Bug 163.
func TestAStandingLinkOpensItsSpareStripesOneAtATime(t *testing.T) {
	b := newTestbed(t)
	var dialling atomic.Int32
	var crowded atomic.Bool
	from := b.start(shardA, farPath(false, func() error { return nil }), func(t *Transport) {
		dial := t.dial
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialling.Add(1) > 2*int32(protocol.Lanes) { // a lane's first dials may overlap
				crowded.Store(true)
			}
			defer dialling.Add(-1)
			sleep.For(ctx, 20*time.Millisecond)
			return dial(ctx, network, address)
		}
	}, dialsAhead(shardB))
	b.start(shardB)
	eventually(t, "a few spare stripes were open", func() bool { return from.connections() >= 8 })
	if crowded.Load() {
		t.Error("many stripes were dialled at once")
	}
}

// Site c has vanished, and our own network comes up only after the first contacts have ended. Until then a firewall refused every dial.
func TestContactsBeginAgainWhenTheNodeComesIntoTouchWithAMajority(t *testing.T) {
	var start time.Time
	silent := newContact(start)
	silent.dial(start, 0, syscall.ECONNREFUSED)
	silent.handshake(start, 0, io.EOF)
	from := &Transport{contacts: map[route]*contact{{shardA.At(2), protocol.Urgent}: silent}}
	upAt := time.Now()
	if from.RenewContacts(); !silent.lasts(upAt.Add(patientTimeout - time.Millisecond)) {
		t.Error("the silent peer was given no time to connect")
	}
	if silent.dial(upAt, 0, syscall.ECONNREFUSED); silent.lasts(upAt) {
		t.Error("a new refusal did not end the contact")
	}
}

// Bug 184. Site c has vanished. The link to b may keep breaking, and if each opening renewed the contact with c, no poll would end.
func TestALinkThatOpensRenewsNoContact(t *testing.T) {
	b := newTestbed(t)
	shardC := shardA.At(2)
	var began time.Time
	from := b.start(shardA, dialsAhead(shardB, shardC), func(t *Transport) {
		dial := t.dial
		var once sync.Once
		t.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			once.Do(func() { began = t.contacts[route{shardC, protocol.Urgent}].began })
			if address == b.listeners[shardC].Addr().String() {
				return nil, context.DeadlineExceeded
			}
			return dial(ctx, network, address)
		}
	})
	b.start(shardB)
	from.awaitLink(shardB, protocol.Urgent, true)
	silent := from.contacts[route{shardC, protocol.Urgent}]
	silent.mu.Lock()
	defer silent.mu.Unlock()
	if !silent.began.Equal(began) {
		t.Error("the contact with the silent peer began again")
	}
}
