package intake

import (
	"container/heap"
	"slices"
)

// turns chooses the flows from which one part's jobs come, in the order of [Flow.compare]. Thousands may wait, so it is
// a heap of providers. A job changes the place of only its own provider, whose few flows are searched.
type turns struct {
	providers providerHeap
	served    bool // the first has had a job taken since it was placed
}

// A providersFlows has the waiting flows of one provider.
type providersFlows struct {
	flows []*Flow
	best  *Flow
	order int // breaks ties
}

func newTurns(waiting []*Flow) *turns {
	t, all := new(turns), make([]providersFlows, 0, len(waiting))
	byAccount := make(map[*Account]*providersFlows, len(waiting))
	for i, f := range waiting {
		if p := byAccount[f.account]; p != nil {
			p.flows = append(p.flows, f)
			continue
		}
		all = append(all, providersFlows{flows: waiting[i : i+1 : i+1], order: i})
		byAccount[f.account], t.providers = &all[len(all)-1], append(t.providers, &all[len(all)-1])
	}
	for _, p := range t.providers {
		p.best = slices.MinFunc(p.flows, (*Flow).compare)
	}
	heap.Init(&t.providers)
	return t
}

// next returns the flow whose job is to be taken now, or nil. A flow of payments that meets no credit has no further turn.
func (t *turns) next(hasCredit bool) *Flow {
	done := func(f *Flow) bool { return f.waits(hasCredit) }
	for len(t.providers) > 0 {
		p := t.providers[0]
		if !t.served && !done(p.best) {
			t.served = true
			return p.best
		}
		if t.served, p.flows = false, slices.DeleteFunc(p.flows, done); len(p.flows) == 0 {
			heap.Pop(&t.providers)
		} else {
			p.best = slices.MinFunc(p.flows, (*Flow).compare)
			heap.Fix(&t.providers, 0)
		}
	}
	return nil
}

type providerHeap []*providersFlows

func (h providerHeap) Len() int      { return len(h) }
func (h providerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *providerHeap) Push(p any)   { *h = append(*h, p.(*providersFlows)) }

func (h providerHeap) Less(i, j int) bool {
	order := h[i].best.compare(h[j].best)
	return order < 0 || order == 0 && h[i].order < h[j].order
}

func (h *providerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
