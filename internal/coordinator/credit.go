package coordinator

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// Credit bounds the payments that validators have let in and the leader has yet to start: those that are being verified, on their way,
// or in the queue. The windows bound those that have started (package window). Whatever else is offered waits at the validators, unverified.
//
// No delay shrinks the total. After a stall it has room for the backlog too, or the oldest payments, which come late from lost sites, would find the entrance shut.
// A payment returns its credit when it starts. Validators whose payments are not waiting
// hold none, so a lost site's share passes to the others at once. While nothing waits, each may use the whole total.
// That lets them verify the backlog of a failover while the leader is being replaced.

const (
	// creditTime is the total, as a time at the rated load. About a quarter is on its way, and the rest is the longest wait in the queue.
	creditTime = timing.Failover / 2
	// creditWindows is the least total, in [Limits.LeastWindowBytes]. A group with no rating begins with it.
	creditWindows = 8
)

// noteSent takes a validator's count of the bytes that it has sent. A trial, or a Submit of an earlier release, has none.
func (in *intake) noteSent(w waiter, m *protocol.Submit) {
	if m.Sent != 0 {
		in.grants[w].sent = m.Sent
	}
	if len(m.Uses) > 0 {
		g := &in.grants[w]
		g.uses, g.usesAt, g.awaitsSums = m.Uses, in.now, true
	}
}

// A grant is one validator's credit, in bytes.
type grant struct {
	sent  int64 // see [protocol.Submit.Sent]
	limit int64 // see [protocol.Answers.Credit]

	uses       []protocol.Use
	usesAt     time.Duration
	awaitsSums bool
}

// grantCredit renews every validator's limit. While the windows hold payments back, that is done as each batch leaves.
func (in *intake) grantCredit() {
	total := max(int(float64(in.queue.Expected())*timing.Stretch(creditTime, 2, in.idleTrip).Seconds()), creditWindows*in.Limits.LeastWindowBytes) + in.queue.Arrears()
	queued := in.queue.Waiting(in.now, len(in.grants))
	waiting := slices.Clone(queued)
	if in.lineTime() > timing.Tick { // those that wait for the processor are unread, so we go by who has been sending
		in.arrivals.apportion(in.crowded, waiting)
	}
	share := shareOf(total, waiting)
	for w := range in.grants {
		if g := &in.grants[w]; g.sent != 0 {
			g.limit = max(g.sent+int64(share-queued[w]), 1)
		}
	}
}

// tellCredit puts a validator's limit in its answers. Each time that it has told of its providers' uses, it also hears the sums.
func (in *intake) tellCredit(w waiter, m *protocol.Answers) {
	own := &in.grants[w]
	if m.Credit = min(max(own.limit, 0), protocol.MaxSent); !own.awaitsSums {
		return
	}
	for _, g := range in.grants {
		if in.now-g.usesAt < creditTime {
			m.Uses = append(m.Uses, g.uses...)
		}
	}
	m.Uses, own.awaitsSums = protocol.Busiest(m.Uses), false
}

// shareOf returns how many bytes any validator may have waiting. Those that have about the most share what the others leave of the total.
func shareOf(total int, waiting []int) int {
	if len(waiting) == 0 {
		return total
	}
	most, busy, left := slices.Max(waiting), 0, total
	for _, bytes := range waiting {
		if 2*bytes > most {
			busy++
		} else {
			left -= bytes
		}
	}
	return max(left/max(busy, 1), total/len(waiting))
}
