package coordinator

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// The issuer is whoever owns the authority coin. There is one such coin, so its shard puts all mints and
// successions in order, whatever their homes. A former issuer's coin is gone; see also holders.go.

// An expectation is the issuer that the operator expects. A node's copy of the map may be old, so the
// log has it too, and binds every later leader. `kestrel issuer expect` waits until each group's log does.
type expectation struct {
	issuer  [sha256.Size]byte // see [digestOf]
	version uint64            // of the map that named it; zero if that map's level had no such dates
	changed bool              // see [protocol.IssuerDate]
}

func (e *expectation) code(c *wire.Codec) {
	if !c.Since(release.Guards) {
		return
	}
	if wire.Number(c, &e.version); e.version != 0 {
		c.Fixed(e.issuer[:])
		c.Bools(&e.changed)
	}
}

// expectation returns the map's or the log's, whichever is newer.
func (c *common) expectation() expectation {
	logged, date := c.ledger.expected, c.topology.IssuerDate
	if logged.version > date.Version && logged.version != date.Overrules {
		return logged
	}
	return expectation{digestOf(cmp.Or(c.topology.Issuer, c.Issuer.Owner)), date.Version, date.Changed}
}

func digestOf(issuer money.Owner) [sha256.Size]byte { return sha256.Sum256(issuer.Append(nil)) }

func (l *leader) logExpectation() {
	if l.topology.IssuerDate.Version == 0 || l.ledger.record.Level() < release.Guards || l.proposer.changing() {
		return
	}
	if e := l.expectation(); e != l.ledger.expected {
		l.proposer.change().expected = e
	}
}

// orderMustWait reports whether a new order would leave another issuer than the operator expects, or is in a format that the log
// has yet to reach. It depends on the map, so no order that has been admitted may be judged by it: that could then never end.
func (c *common) orderMustWait(order []byte) bool {
	var p money.Payment
	if _, err := p.Decode(order); err != nil {
		return false // [ledger.checkOrder] refuses it
	}
	if !p.PassesAuthority() && (c.expectation().changed || c.ledger.issuerChanged()) {
		return true // a redeem by the first issuer, which no missing coin would stop
	}
	if c.ledger.byFormerIssuer(&c.Issuer, order) {
		return true // it may have returned, and this group have yet to hear of that
	}
	leaves := c.Issuer.Owner
	if p.Format != money.Format1 && len(p.Outputs) > 0 {
		leaves = p.Outputs[0].Owner
	}
	return c.ledger.record.Level().LacksFormatOf(order) || digestOf(leaves) != c.expectation().issuer
}

func isSuccession(order []byte) bool {
	var p money.Payment
	_, err := p.Decode(order)
	return err == nil && p.Kind == money.Succession
}

// authorities are what a group's last orders have left, oldest first, for an issuer that has lost its wallet.
// Each is the bytes of a [money.Authority]. The list is replaced, and never changed.
type authorities [][]byte

func (a *authorities) code(c *wire.Codec) {
	if !c.Since(release.Stamps) {
		return
	}
	if protocol.CodeAuthorities(c, (*[][]byte)(a)); c.Reading() {
		for i, raw := range *a {
			(*a)[i] = bytes.Clone(raw)
		}
	}
}

// with returns a list that has one more, and lacks the oldest if it was full.
func (a authorities) with(next money.Authority) authorities {
	return append(slices.Clone(a[len(a)/protocol.KeptAuthorities:]), next.Append(nil))
}

// issuerChanged reports whether any succession is known to have settled.
func (l *ledger) issuerChanged() bool { return len(l.holders) > 0 || l.authorities.showSuccession() }

// showSuccession reports whether the issuer of genesis is known to have been replaced.
func (a authorities) showSuccession() bool {
	return slices.ContainsFunc(a, func(raw []byte) bool {
		left, err := money.DecodeAuthority(raw)
		return err == nil && left.Lineage.Len() > 0
	})
}

// noteAuthority takes a confirmed order that has passed its check.
func (l *ledger) noteAuthority(issuer *Issuer, order []byte) {
	var p money.Payment
	ref, err := p.Decode(order)
	require(err == nil, "an order that was checked does not decode")
	if left, passes := p.Leaves(ref.ID(p.Network)); passes && l.record.Level() >= release.Stamps {
		l.authorities = l.authorities.with(left)
		l.noteHolder(issuer, left)
	}
}
