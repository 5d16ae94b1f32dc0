package coordinator

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// A former issuer's mint fails because its authority coin is gone. But followers take their leader's word for the shards' votes, and the
// first issuer's redeem spends no such coin. So each group's log also holds the last successions that are known to have settled, and its
// Admits refuse the orders of the issuers before. A group knows of one from its own orders, or from two sites of another group.

// holders are authorities that have existed, oldest first, each from after a later succession than the one before.
type holders authorities

func (h *holders) code(c *wire.Codec) {
	if c.Since(release.Guards) {
		(*authorities)(h).code(c)
	}
}

// last returns the latest, unless none is known.
func (h holders) last() (_ money.Authority, known bool) {
	if len(h) == 0 {
		return money.Authority{}, false
	}
	a, err := money.DecodeAuthority(h[len(h)-1])
	return a, err == nil
}

// leadsThrough reports whether an owner is among the issuers of a lineage. Lengths would not tell which issuer is the later,
// since one that has returned may use the lineage of its first turn.
func (i *Issuer) leadsThrough(lineage *money.Lineage, owner money.Owner) bool {
	return owner == i.Owner || lineage.Names(owner)
}

// lacks reports whether an authority shows a succession after the last that is known.
func (h holders) lacks(issuer *Issuer, a money.Authority) bool {
	last, known := h.last()
	return !last.Lineage.Extends(a.Lineage) && (!known || issuer.leadsThrough(a.Lineage, last.Coin.Owner))
}

// noteHolder takes an authority that has existed, and whose lineage has been verified.
func (l *ledger) noteHolder(issuer *Issuer, a money.Authority) {
	if l.record.Level() >= release.Guards && l.holders.lacks(issuer, a) {
		l.holders = holders(authorities(l.holders).with(a))
	}
}

func (i *Issuer) verifyAuthority(raw []byte) (money.Authority, error) {
	a, err := money.DecodeAuthority(raw)
	if err != nil || a.Verify(i.Network, i.Owner) != nil {
		return a, errors.New("it names an issuer to whom no signed successions lead")
	}
	return a, nil
}

// learnHolder takes an authority that another group has told of.
func (l *ledger) learnHolder(issuer *Issuer, raw []byte) error {
	a, err := issuer.verifyAuthority(raw)
	if err == nil {
		l.noteHolder(issuer, a)
	}
	return err
}

// byFormerIssuer reports whether an order is a mint or a redeem of an issuer that is known to have been replaced.
func (l *ledger) byFormerIssuer(issuer *Issuer, order []byte) bool {
	if len(order) == 0 {
		return false
	}
	var p money.Payment
	_, err := p.Decode(order)
	last, known := l.holders.last()
	return err == nil && known && p.Kind != money.Succession && !issuer.leadsThrough(p.Lineage, last.Coin.Owner)
}

// askHoldersAfter is the time between a leader's questions to the other groups.
const askHoldersAfter = timing.Failover

// inquiring is the leader's part in learning of other groups' successions.
type inquiring struct {
	*common
	proposer *proposer

	askAt time.Duration
	heard map[protocol.Node]authorities // each replica's latest answer
}

// watch asks every replica of the other groups, while the operator expects another issuer than the last that is known.
func (q *inquiring) watch() {
	if q.ledger.expected.version == 0 || q.now < q.askAt {
		return
	}
	q.askAt = q.now + askHoldersAfter
	if last, known := q.ledger.holders.last(); known && digestOf(last.Coin.Owner) == q.ledger.expected.issuer {
		return
	}
	for _, group := range q.topology.Coordinators {
		for site := protocol.Site(0); site < protocol.Sites && group != q.Self.Group; site++ {
			q.out.PostLocal(protocol.Node{Role: protocol.Coordinator, Group: group, Site: site}, new(protocol.AuthorityAsk))
		}
	}
}

// told proposes to log the first news on which two sites of a group agree.
func (q *inquiring) told(from protocol.Node, m *protocol.Authorities) {
	if q.proposer.changing() {
		return
	}
	q.heard[from] = m.Left
	for _, raw := range m.Left {
		sites := 0
		for site := range protocol.Site(protocol.Sites) {
			if slices.ContainsFunc(q.heard[from.At(site)], func(other []byte) bool { return bytes.Equal(other, raw) }) {
				sites++
			}
		}
		if sites < 2 {
			continue
		}
		if a, err := q.Issuer.verifyAuthority(raw); err == nil && q.ledger.holders.lacks(&q.Issuer, a) {
			q.proposer.change().holder = raw
			return
		}
	}
}
