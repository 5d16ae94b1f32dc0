package sim

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// checks counts how often each payment is verified and stamped. If it is nil, it counts nothing.
//
// It leaves out the payments with which clients time validators, by sending them to all at once. Those are
// as many as at the real peak, and so would add a tenth to a load that has shrunk.
type checks map[uint64]*checkCount

type checkCount struct {
	verified, stamped int
	sentAt            time.Duration
	probe             bool
}

func (all checks) of(payment []byte) *checkCount {
	if all == nil {
		return new(checkCount)
	}
	key := xxhash.Sum64(payment)
	if all[key] == nil {
		all[key] = new(checkCount)
	}
	return all[key]
}

func (c *checkCount) noteSent(now time.Duration) { c.probe, c.sentAt = c.probe || c.sentAt == now, now }

// means is over the payments that were stamped at all.
func (all checks) means() (verified, stamped float64) {
	payments := 0.0
	for _, c := range all {
		if !c.probe && c.stamped > 0 {
			payments, verified, stamped = payments+1, verified+float64(c.verified), stamped+float64(c.stamped)
		}
	}
	return verified / max(payments, 1), stamped / max(payments, 1)
}
