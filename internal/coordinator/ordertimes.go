package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// maxOrderTimes is how many orders a group can date. A wallet keeps each time that it has been told.
const maxOrderTimes = 1024

// orderTimes say when the group's latest orders were confirmed, oldest first, so that every wallet books each on the same day.
type orderTimes []orderTime

type orderTime struct {
	tag     protocol.Tag
	expiry  int64
	logTime int64
}

func (t *orderTimes) code(c *wire.Codec) {
	if !c.Since(release.Columns) {
		return
	}
	wire.Slice(c, (*[]orderTime)(t), len(protocol.Tag{}), func(o *orderTime, c *wire.Codec) {
		c.Fixed(o.tag[:])
		wire.Numbers(c, &o.expiry, &o.logTime)
	})
	c.Require(len(*t) <= maxOrderTimes)
}

// dateOrder takes an attempt that a Decide confirms. One that a restore redoes gets no time.
func (l *ledger) dateOrder(b *batch, attempt uint32) {
	if b.order(attempt) != nil && l.record.Level() >= release.Columns {
		ref := &b.refs[attempt]
		l.orderTimes = append(l.orderTimes[len(l.orderTimes)/maxOrderTimes:], orderTime{ref.Tag, ref.Expiry, l.time})
	}
}

// of returns zero for a payment that is not among them.
func (t orderTimes) of(ref protocol.Ref) int64 {
	if at := slices.IndexFunc(t, func(o orderTime) bool { return o.expiry == ref.Expiry && o.tag == ref.Tag }); at >= 0 {
		return t[at].logTime
	}
	return 0
}
