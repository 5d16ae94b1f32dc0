package transport

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/timing"
)

// thinLimit is the latest that a handshake which is slower than its path can make a [contact] end. A site that loses most packets
// has slow handshakes too, and the other three must settle payments within [timing.Recover] beside it.
const thinLimit = 3 * timing.Recover / 4

// resetLimit is how long after we were last out of touch a reset can still renew the contact of a peer that is on its way.
const resetLimit = 2 * timing.Recover

// A contact is the time after this node's start in which a replica of its group may be up and yet
// unheard, because connections take up to three round trips to open. See [Transport.Connecting].
//
// It lasts for as long as the slowest dial may take, since until then a far peer looks like one that has
// vanished, and one behind a full link like one that is frozen. The first dial and the first
// handshake that succeed each lengthen it, if they were slow. No later one does, so it always ends.
// It begins again for as long as we ourselves are out of touch with a majority; see [Transport.RenewContacts].
//
// The methods that report a step do nothing to a nil contact.
type contact struct {
	mu              sync.Mutex
	began, until    time.Time
	expected        time.Time     // by when the peer should be heard, to judge by its dial and handshake
	roundTrip       time.Duration // of the path, at the last dial
	dialled, shaken bool          // a dial, and a handshake, has succeeded
	refused         bool          // nothing listened at the last dial that was answered
	hungUp          bool          // the last handshake was broken off at once, as by a relay with nothing behind it
}

func newContact(now time.Time) *contact {
	return &contact{began: now, until: now.Add(patientTimeout)}
}

// dial takes the end of a dial, and the path's round trip if it succeeded.
func (c *contact) dial(now time.Time, roundTrip time.Duration, err error) {
	if c == nil || err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.roundTrip = roundTrip
	if c.refused = err != nil; !c.refused && !c.dialled {
		c.dialled = true
		c.lengthen(now, now.Add(restAfter(roundTrip)))
	}
}

// handshake takes the end of a handshake, and how long it took.
func (c *contact) handshake(now time.Time, took time.Duration, err error) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.hungUp = err != nil && took < connectTimeout; err == nil && !c.shaken {
		c.shaken = true
		c.lengthen(now, now.Add(restAfter(c.roundTrip)))
		c.lengthen(now, c.began.Add(min(now.Sub(c.began)+restAfter(took), thinLimit)))
	}
}

// renew begins the contact again, though not sooner to end. An earlier refusal may have come from a firewall
// that had cut us off, so it is forgotten. A machine whose process is not running refuses the next dial too.
func (c *contact) renew(now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.began, c.dialled, c.shaken, c.refused, c.hungUp = now, false, false, false, false
	if until := now.Add(patientTimeout); until.After(c.until) {
		c.until = until
	}
}

// RenewContacts says that this node is out of touch with a majority of its group. The fault may be in its own
// host or network, so the time until now does not count as time in which its connections could have opened.
func (t *Transport) RenewContacts() {
	now := time.Now()
	t.outOfTouchAt.Store(&now)
	for _, c := range t.contacts {
		c.renew(now)
	}
}

// linkOpened is called when a link for heartbeats opens. If we had too few for a majority until now, then whatever broke them may
// have broken our handshakes with the other peers too.
func (t *Transport) linkOpened(opened route) {
	now, outOfTouchAt := time.Now(), t.outOfTouchAt.Load()
	if outOfTouchAt == nil {
		return
	}
	var open protocol.SiteSet
	var closed []*contact
	for r, c := range t.contacts {
		switch {
		case r == opened:
		case t.sender(r).link.Load() == nil:
			closed = append(closed, c)
		case r.peer.Site != t.config.Self.Site:
			open |= protocol.SetOf(r.peer.Site)
		}
	}
	if open.Len() < protocol.Majority-1 {
		for _, c := range closed {
			if c.outlivesReset(now, *outOfTouchAt) {
				c.renew(now)
			}
		}
	}
}

// outlivesReset reports whether a reset begins the contact again. It does so only early in a poll, or while
// the peer is on its way. Otherwise a link that keeps breaking would let no poll end.
func (c *contact) outlivesReset(now, outOfTouchAt time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	since := now.Sub(outOfTouchAt)
	return since <= patientTimeout || since <= resetLimit && now.Before(c.expected)
}

// restAfter returns how long the peer may take to be heard, after a step that took some time.
// It has to dial us and shake hands too, and its dials may be some way apart.
func restAfter(step time.Duration) time.Duration { return 2*step + connectTimeout }

func (c *contact) lengthen(now, until time.Time) {
	if until.After(c.expected) {
		c.expected = until
	}
	if now.Before(c.until) && until.After(c.until) {
		c.until = until
	}
}

// lasts reports whether the peer may still be up and unheard.
func (c *contact) lasts(now time.Time) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Before(c.until) && !c.refused && !c.hungUp
}

// Connecting reports whether it is too soon after this node's start, or its return to the network, to take the silence of another
// replica of its group for absence. It is false for one whose machine says that it is not running.
func (t *Transport) Connecting(peer protocol.Node) bool {
	return t.contacts[route{peer, protocol.Urgent}].lasts(time.Now()) && t.knows(peer)
}

// beginContacts makes a contact for each peer, and for the other host of each replica that is moving.
func (t *Transport) beginContacts() {
	for host := range protocol.Host(protocol.Hosts) {
		peer := t.config.Self.AtHost(host)
		if r := (route{peer, protocol.Urgent}); t.stands(r) || peer.OtherHost && len(t.config.Peers) > 0 && t.knows(peer) {
			t.contacts[r] = newContact(time.Now())
		}
	}
	for r := range t.contacts {
		t.sender(r)
	}
}
