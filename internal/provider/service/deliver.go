package service

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// The store is the record of what must be delivered. Each provider, and each of the [Hosts], has a queue in memory, which shares nothing
// with the others, so what waits for one costs the others no time. See journal/receipt-queues.md and journal/delivery.md.

const (
	// scanInterval is how often the store is searched for receipts that no queue has.
	scanInterval = time.Minute
	// maxQueued bounds the parcels in one queue, and maxBanks the providers that have one. The rest wait in the store.
	maxQueued, maxBanks = 500_000, maxListings
	// One of the Hosts gets one receipt in a post, and takes about a second over it, so the posts under way set the rate.
	fewestPosts, mostPosts = 256, 2048
	// A receipt that is not taken is posted again after a wait that doubles between these.
	firstWait, longestWait = time.Second, 10 * time.Minute
	failuresBeforeWarning  = 4
	// probeInterval is the time between posts to a host that has stopped answering.
	probeInterval = time.Second
)

// A deliverer posts each saved receipt until it has been taken.
type deliverer struct {
	Options
	client   *http.Client
	listings *listings
	queues   map[string]*hostQueue // for each of the Hosts
	unqueued atomic.Int64          // the receipts that the last scan left in the store
	waiting  prometheus.GaugeFunc
	posts    *prometheus.CounterVec
	serving  sync.WaitGroup

	mu    sync.Mutex
	banks map[string]*hostQueue // nil once the deliverer is stopping
}

func newDeliverer(o Options) *deliverer {
	d := &deliverer{Options: o, client: newPostingClient(), listings: &listings{source: o.Directory}, queues: make(map[string]*hostQueue), banks: make(map[string]*hostQueue)}
	for host := range o.Hosts {
		d.queues[host] = newHostQueue(pace{fewestPosts, mostPosts, 1})
	}
	d.waiting = prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_wallet_receipts_waiting", Help: "Receipts that their hosts have yet to take."}, func() float64 {
		d.mu.Lock()
		defer d.mu.Unlock()
		count := int(d.unqueued.Load())
		for _, queues := range []map[string]*hostQueue{d.queues, d.banks} {
			for _, q := range queues {
				count += q.size()
			}
		}
		return float64(count)
	})
	d.posts = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_wallet_receipt_posts_total", Help: "Tries to deliver a receipt to a host, or some to a provider."}, []string{"host", "taken"})
	return d
}

func (d *deliverer) run(ctx context.Context) {
	for host, q := range d.queues {
		d.serving.Go(func() { serveQueue(ctx, q, func(one []parcel) { d.deliver(ctx, host, q, one[0]) }) })
	}
	d.Store.OnDelivery(d.enqueue)
	d.Store.OnParcel(func(p wallet.Parcel, receipts int, isEarly bool) {
		if d.Credential != nil && (!isEarly || p.Provider != d.Credential.Name) { // or a cut-off would find the money with two of the bank's owners
			d.enqueueParcel(ctx, p, receipts)
		}
	})
	for d.scan(ctx); sleep.For(ctx, scanInterval); {
		d.scan(ctx)
	}
	d.mu.Lock()
	d.banks = nil
	d.mu.Unlock()
	d.serving.Wait()
	d.client.CloseIdleConnections()
}

func (d *deliverer) enqueue(due wallet.Delivery) {
	if q := d.queues[hostOf(due.URL)]; q != nil {
		q.add(parcel{due.Owner, due.URL, due.Receipt.Ref}, 1)
	}
}

// enqueueParcel reports whether there is room for it. It starts a provider's queue when that is first needed.
func (d *deliverer) enqueueParcel(ctx context.Context, p wallet.Parcel, receipts int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	q := d.banks[p.Provider]
	if q == nil && d.Directory != nil && d.banks != nil && len(d.banks) < maxBanks {
		link := newBankLink(p.Provider, d.Credential, d.listings)
		q = newHostQueue(pace{postsToBank, postsToBank, receiptsInPost})
		d.banks[p.Provider] = q
		d.serving.Go(func() {
			defer link.transport.CloseIdleConnections()
			serveQueue(ctx, q, func(some []parcel) { d.deliverToBank(ctx, link, q, some) })
		})
	}
	return q != nil && q.add(parcel{p.Owner, p.Provider, p.Ref}, receipts)
}

// scan leaves it to [Run] to report a store that fails.
func (d *deliverer) scan(ctx context.Context) {
	found, unqueued := make(map[*hostQueue]int), 0
	d.Store.Parcels(func(p wallet.Parcel, receipts int) {
		if !d.enqueueParcel(ctx, p, receipts) {
			unqueued += receipts
		}
	})
	all, _ := d.Store.Deliveries(func(address string, _ money.Ref) bool {
		q := d.queues[hostOf(address)]
		if found[q]++; q == nil || found[q] > maxQueued {
			unqueued++
			return false
		}
		return true
	}, math.MaxInt)
	d.unqueued.Store(int64(unqueued))
	for _, due := range all {
		d.enqueue(due)
	}
}

func serveQueue(ctx context.Context, q *hostQueue, post func([]parcel)) {
	var posts sync.WaitGroup
	defer posts.Wait()
	for ctx.Err() == nil {
		some, isProbe := q.take()
		if some == nil {
			select {
			case <-q.changed:
			case <-ctx.Done():
			}
			continue
		}
		posts.Go(func() {
			defer q.endPost()
			post(some)
		})
		if isProbe {
			sleep.For(ctx, probeInterval)
		}
	}
}

func (d *deliverer) deliver(ctx context.Context, host string, q *hostQueue, p parcel) {
	due, isDue, err := d.Store.DeliveryOf(p.owner, p.ref)
	if err == nil && (!isDue || due.URL != p.address) { // it has been taken, undone or sent elsewhere since it was queued
		q.remove(p)
		return
	}
	if err == nil {
		began := time.Now()
		err = d.post(ctx, due)
		q.notePost(began, err)
		d.posts.WithLabelValues(host, fmt.Sprint(err == nil)).Inc()
	}
	if err == nil {
		err = d.Store.Delivered(due)
	}
	if err == nil {
		q.remove(p)
	} else if q.putOff(p, 1) == failuresBeforeWarning {
		d.Log.Warn("a receipt is not being taken", "host", host, "payment", due.Receipt.Coin.Payment, "error", err)
	}
}
