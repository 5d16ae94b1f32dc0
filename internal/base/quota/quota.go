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

// Allows reports whether a caller may hold so much, given the total of which that is a part.
func (q Quota) Allows(own, total int64) bool {
	return total <= q.All && own <= min(max(q.All/2-total, q.Sure), q.Most)
}

// A Pool counts what all callers hold. Any goroutine may use it.
type Pool struct {
	Quota
	total atomic.Int64
}

// Take adds to a caller's count if the quota allows that, and reports whether it has. A negative amount is always given back.
func (p *Pool) Take(own *atomic.Int64, amount int64) bool {
	if p.Allows(own.Add(amount), p.total.Add(amount)) || amount <= 0 {
		return true
	}
	own.Add(-amount)
	p.total.Add(-amount)
	return false
}
