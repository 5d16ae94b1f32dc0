// Package quota shares a bounded thing, such as memory, among callers who may be hostile.
//
// What a caller holds is never taken from it. So each gets less as less is left, and half of
// the whole is kept for those who hold little. It takes many callers to use that half up.
package quota

import "sync/atomic"

// A Quota bounds what each caller holds of one thing, and what all hold together.
type Quota struct {
	Sure int64 // what a caller may hold, until All is used up
	Most int64 // what a caller may hold when it is alone; at most a quarter of All
	All  int64
}

// Excess returns by how much a caller's holding is too large, given the total of which it is a part. It is not positive if the holding is allowed.
func (q Quota) Excess(own, total int64) int64 {
	allowed := min(max(q.All/2-total, q.Sure), q.Most)
	return max(own-allowed, min(own, total-q.All))
}

// A Pool counts what all callers hold. Any goroutine may use it.
type Pool struct {
	Quota
	total atomic.Int64
}

// Add adds to a caller's count, or takes from it, and returns [Quota.Excess]. The caller must take back what it does not keep.
func (p *Pool) Add(own *atomic.Int64, amount int64) (excess int64) {
	return p.Excess(own.Add(amount), p.total.Add(amount))
}
