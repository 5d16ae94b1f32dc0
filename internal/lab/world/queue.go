package world

import "time"

// A queue is a binary heap of events, earliest first, and first come first
// served among equals. The actions lie outside the heap, so that sifting moves
// few bytes and no pointers.
type queue struct {
	heap    []event
	actions []action
	free    []int32 // unused slots of actions
	pushed  uint32
}

type event struct {
	at    time.Duration
	order uint32
	slot  int32
}

func (e event) before(f event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

func (q *queue) push(at time.Duration, a action) {
	q.pushed++
	e := event{at: at, order: q.pushed, slot: int32(len(q.actions))}
	if n := len(q.free); n > 0 {
		e.slot, q.free = q.free[n-1], q.free[:n-1]
		q.actions[e.slot] = a
	} else {
		q.actions = append(q.actions, a)
	}
	i := len(q.heap)
	q.heap = append(q.heap, e)
	for i > 0 && e.before(q.heap[(i-1)/2]) {
		q.heap[i] = q.heap[(i-1)/2]
		i = (i - 1) / 2
	}
	q.heap[i] = e
}

// popBy removes the first event, unless it is later than end.
func (q *queue) popBy(end time.Duration) (time.Duration, action, bool) {
	if len(q.heap) == 0 || q.heap[0].at > end {
		return 0, action{}, false
	}
	first, n := q.heap[0], len(q.heap)-1
	last, i := q.heap[n], 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && q.heap[child+1].before(q.heap[child]) {
			child++
		}
		if !q.heap[child].before(last) {
			break
		}
		q.heap[i], i = q.heap[child], child
	}
	q.heap[i] = last
	q.heap = q.heap[:n]
	q.free = append(q.free, first.slot)
	return first.at, q.actions[first.slot], true
}
