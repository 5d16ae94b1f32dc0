package wallet

import (
	"context"
	"slices"
	"sync"

	"kestrel.example/kestrel/money"
)

// watchers are the calls that wait for a coin at an address.
type watchers struct {
	mu sync.Mutex
	at map[money.Owner][]chan struct{}
}

// watch returns a channel that gets a token whenever a coin for the address may have been taken.
func (ws *watchers) watch(address money.Owner) (_ <-chan struct{}, stop func()) {
	woken := make(chan struct{}, 1)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.at == nil {
		ws.at = make(map[money.Owner][]chan struct{})
	}
	ws.at[address] = append(ws.at[address], woken)
	return woken, func() {
		ws.mu.Lock()
		defer ws.mu.Unlock()
		if ws.at[address] = slices.DeleteFunc(ws.at[address], func(c chan struct{}) bool { return c == woken }); len(ws.at[address]) == 0 {
			delete(ws.at, address)
		}
	}
}

func (ws *watchers) wake(address money.Owner) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, woken := range ws.at[address] {
		select {
		case woken <- struct{}{}:
		default:
		}
	}
}

// awaitPaid returns an unpaid request as it stands once it is paid or pending, or once ctx has ended.
func (w *Wallet) awaitPaid(ctx context.Context, r Request) (Request, error) {
	woken, stop := w.store.watchers.watch(r.To)
	defer stop()
	for {
		now, err := read(w, func(a account) Request { now, _ := a.request(r.To); return a.asShown(now) })
		if err != nil || now.Paid() || now.Pending || ctx.Err() != nil {
			return now, err
		}
		select {
		case <-woken:
		case <-ctx.Done():
		}
	}
}
