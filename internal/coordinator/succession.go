package coordinator

import (
	"bytes"
	"cmp"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/money"
)

// The issuer is whoever owns the authority coin. There is one such coin, so its shard puts all mints and
// successions in order, whatever their homes. No coordinator need know who the issuer is: a former one's coin is gone.

// orderMustWait reports whether a new order would leave another issuer than the operator expects, or is in a format that the log
// has yet to reach. It depends on the map, so no order that has been admitted may be judged by it: that could then never end.
func (c *common) orderMustWait(order []byte) bool {
	var p money.Payment
	if _, err := p.Decode(order); err != nil {
		return false // [ledger.checkOrder] refuses it
	}
	leaves := c.Issuer.Owner
	if p.Format != money.Format1 && len(p.Outputs) > 0 {
		leaves = p.Outputs[0].Owner
	}
	return c.ledger.record.Level().LacksFormatOf(order) || leaves != cmp.Or(c.topology.Issuer, c.Issuer.Owner)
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

// noteAuthority takes a confirmed order that has passed its check.
func (l *ledger) noteAuthority(order []byte) {
	var p money.Payment
	ref, err := p.Decode(order)
	require(err == nil, "an order that was checked does not decode")
	if left, passes := p.Leaves(ref.ID(p.Network)); passes && l.record.Level() >= release.Stamps {
		l.authorities = append(slices.Clone(l.authorities[len(l.authorities)/protocol.KeptAuthorities:]), left.Append(nil))
	}
}
