package wallet

import (
	"context"
	"slices"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// datingTimeout bounds the questions about orders' times, without which a book can still be listed.
const datingTimeout = 5 * time.Second

// A dater is a [Cluster] that can say when orders settled, as a [client.Client] can. One that wraps a client should pass the call on.
type dater interface {
	SettledAt(ctx context.Context, refs ...money.Ref) ([]time.Time, error)
}

// An orderDate is the cluster's word for when one copy of an order settled. A restore may lose that copy, and another then settle.
type orderDate struct {
	Payment money.ID  `json:"payment"`
	Time    time.Time `json:"time"`
}

// date gives the settled orders of a book the cluster's times. It asks about the newest first, for as long as the cluster knows any.
func (w *Wallet) date(ctx context.Context, c Cluster, book []bookedOrder) error {
	var undated []*bookedOrder
	for i := range book {
		if o := &book[i]; o.State == OrderSettled && !o.takeDate() && o.Expiry != 0 {
			undated = append(undated, o)
		}
	}
	cluster, dates := c.(dater)
	if !dates {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, datingTimeout)
	defer cancel()
	slices.SortFunc(undated, func(a, b *bookedOrder) int { return b.Time.Compare(a.Time) })
	for chunk := range slices.Chunk(undated, api.MaxProofs) {
		refs := make([]money.Ref, len(chunk))
		for i, o := range chunk {
			refs[i] = money.Ref{Expiry: o.Expiry, Digest: o.Digest}
		}
		times, _ := cluster.SettledAt(ctx, refs...) // if that fails, the records say that their times are not exact
		if !slices.ContainsFunc(times, func(t time.Time) bool { return !t.IsZero() }) {
			return nil
		}
		if err := w.update(func(a account) error {
			for i, o := range chunk {
				if !times[i].IsZero() {
					a.noteDate(o, times[i])
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// noteDate takes the time as it was logged. How far the cluster is ahead now says nothing of how far it was then.
func (a account) noteDate(o *bookedOrder, at time.Time) {
	o.Date = orderDate{o.Payment, at.UTC()}
	o.takeDate()
	var row bookedOrder
	if load(a.tx, a.orderKey(o.Digest), &row) {
		row.Date = o.Date
		save(a.tx, a.orderKey(o.Digest), row)
	}
}

// takeDate makes the record's time the cluster's, if that is known.
func (o *bookedOrder) takeDate() (exact bool) {
	if o.Exact = o.Date.Payment == o.Payment; o.Exact {
		o.Time = o.Date.Time
	}
	return o.Exact
}
