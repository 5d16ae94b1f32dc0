package wallet

import (
	"hash/maphash"
	"maps"
	"slices"
	"sync"

	"kestrel.example/kestrel/money"
)

// activity is what a store's goroutines are doing at the moment. None of it is saved.
type activity struct {
	owners [256]ownersActivity // so many that few payments meet at one lock

	mu      sync.Mutex
	touched map[string]bool // the owners that [Store.Maintain] has yet to look at; nil unless it runs
}

// An ownersActivity is that of some of the owners.
type ownersActivity struct {
	mu      sync.Mutex
	paying  map[string]int      // for each owner, the calls of Pay that are under way
	sending map[string]*sending // for each owner that has payments in flight
}

var activitySeed = maphash.MakeSeed()

// lock locks the part that has an owner, and returns it.
func (all *activity) lock(owner string) *ownersActivity {
	a := &all.owners[maphash.String(activitySeed, owner)%uint64(len(all.owners))]
	if a.mu.Lock(); a.paying == nil {
		a.paying, a.sending = make(map[string]int), make(map[string]*sending)
	}
	return a
}

type sending struct {
	calls map[money.Ref]int
	ended chan struct{} // closed and replaced whenever a call ends
}

// pay notes a call of Pay, until done is called.
func (all *activity) pay(owner string) (done func()) {
	a := all.lock(owner)
	defer a.mu.Unlock()
	a.paying[owner]++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		decrement(a.paying, owner)
	}
}

// send notes that a payment is in flight, until done is called.
func (all *activity) send(owner string, ref money.Ref) (done func()) {
	a := all.lock(owner)
	defer a.mu.Unlock()
	s := a.sending[owner]
	if s == nil {
		s = &sending{make(map[money.Ref]int), make(chan struct{})}
		a.sending[owner] = s
	}
	s.calls[ref]++
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		close(s.ended)
		s.ended = make(chan struct{})
		if decrement(s.calls, ref); len(s.calls) == 0 {
			delete(a.sending, owner)
		}
	}
}

func decrement[K comparable](counts map[K]int, key K) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (all *activity) isSending(owner string, ref money.Ref) bool {
	a := all.lock(owner)
	defer a.mu.Unlock()
	return a.sending[owner] != nil && a.sending[owner].calls[ref] > 0
}

// nextEnd returns a channel that is closed when one of an owner's payments stops
// being in flight, or nil if none is.
func (all *activity) nextEnd(owner string) <-chan struct{} {
	a := all.lock(owner)
	defer a.mu.Unlock()
	if s := a.sending[owner]; s != nil {
		return s.ended
	}
	return nil
}

func (all *activity) payers(owner string) int {
	a := all.lock(owner)
	defer a.mu.Unlock()
	return a.paying[owner]
}

func (a *activity) touch(owner string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.touched != nil {
		a.touched[owner] = true
	}
}

// takeTouched returns the owners that have had a payment left pending, a sale left open, or too many coins, since its last call.
func (a *activity) takeTouched() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	owners := slices.Collect(maps.Keys(a.touched))
	a.touched = make(map[string]bool)
	return owners
}
