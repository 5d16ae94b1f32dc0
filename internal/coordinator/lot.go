package coordinator

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/stamp"
)

// requestsInBlock are allocated together. One that is long in doubt keeps the others' memory, so they are few.
const requestsInBlock = 32

// A lot is the payments of one validator's frame, with all the work done on them that needs no state of the leader's.
// That work goes by keys and owners which may be replaced while the lot waits, so it says which those were.
type lot struct {
	payments []queuedPayment  // each with a sealed request
	refs     []protocol.Ref   // of those. They have no sum, since an Admit refuses a payment whose outcome the leader has overlooked.
	goodBy   *stamp.Keys      // if those found every stamp good
	pathsBy  *protocol.Owners // nil if the payments have no paths yet
}

// Read does the first part of [Coordinator.Receive] for a Submit, and leaves the result in it. Any goroutine
// may call it, at any time. It is optional, and changes nothing but the time that the leader's goroutine spends.
func (c *Coordinator) Read(m *protocol.Submit) { m.Lot = c.readLot(m.Swaps) }

func (c *common) readLot(swaps []protocol.Swap) *lot {
	l := &lot{payments: make([]queuedPayment, 0, len(swaps)), refs: make([]protocol.Ref, 0, len(swaps))}
	for some := range slices.Chunk(swaps, requestsInBlock) {
		block := make([]request, len(some))
		for i := range block {
			req := &block[i]
			req.init(&some[i])
			l.payments, l.refs = append(l.payments, queuedPayment{Item: req, Bytes: req.load()}), append(l.refs, req.swap.Ref)
		}
	}
	if keys := c.Keys.Current(); keys.AllGood(swaps) {
		l.goodBy = keys
	}
	l.findPaths(c.guessedOwners.Load())
	return l
}

func (l *lot) findPaths(owners *protocol.Owners) {
	if owners == l.pathsBy {
		return
	}
	for i := range l.payments {
		l.payments[i].Paths = pathsOf(owners, &l.payments[i].Item.swap)
	}
	l.pathsBy = owners
}

// takeLot returns a Submit's lot, brought up to date, and the verdicts on its stamps if any are needed.
func (c *common) takeLot(m *protocol.Submit) (*lot, []stamp.Verdict) {
	l, read := m.Lot.(*lot)
	if m.Lot = nil; !read {
		l = c.readLot(m.Swaps)
	}
	l.findPaths(c.guessedOwners.Load())
	return l, c.judgeStamps(m.Swaps, l.goodBy)
}
