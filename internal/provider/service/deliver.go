package service

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// The store is the record of what must be delivered. Each host has a queue in memory, which shares nothing with the others,
// so what waits for one host costs the others no time. See journal/receipt-queues.md.

const (
	// scanInterval is how often the store is searched for receipts that no queue has.
	scanInterval = time.Minute
	// maxQueued bounds the receipts in one host's queue. The rest wait in the store for a scan.
	maxQueued = 500_000
	// A host takes about a second to verify a receipt, so the posts under way set the rate. Their bound
	// rises by one for each receipt that is taken, and falls by one for each that is not, between these.
	fewestPosts, mostPosts = 256, 2048
	// A receipt that is not taken is posted again after a wait that doubles between these.
	firstWait, longestWait = time.Second, 10 * time.Minute
	// probeInterval is the time between posts to a host that has stopped answering.
	probeInterval = time.Second
)

// A deliverer posts each saved receipt until its host answers with a status from 200 to 299.
type deliverer struct {
	Options
	client   *http.Client
	queues   map[string]*hostQueue // for each of the Hosts
	unqueued atomic.Int64          // the receipts that the last scan left in the store
	waiting  prometheus.GaugeFunc
	posts    *prometheus.CounterVec
}

func newDeliverer(o Options) *deliverer {
	d := &deliverer{Options: o, client: newPostingClient(), queues: make(map[string]*hostQueue)}
	for host := range o.Hosts {
		d.queues[host] = &hostQueue{failures: make(map[parcel]int), allowed: fewestPosts, changed: make(chan struct{}, 1)}
	}
	d.waiting = prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_wallet_receipts_waiting", Help: "Receipts that their hosts have yet to take."}, func() float64 {
		count := int(d.unqueued.Load())
		for _, q := range d.queues {
			count += q.size()
		}
		return float64(count)
	})
	d.posts = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_wallet_receipt_posts_total", Help: "Tries to deliver a receipt."}, []string{"host", "taken"})
	return d
}

func (d *deliverer) run(ctx context.Context) {
	var hosts sync.WaitGroup
	defer d.client.CloseIdleConnections()
	defer hosts.Wait()
	for host, q := range d.queues {
		hosts.Go(func() { d.serveHost(ctx, host, q) })
	}
	d.Store.OnDelivery(d.enqueue)
	for d.scan(); sleep.For(ctx, scanInterval); {
		d.scan()
	}
}

func (d *deliverer) enqueue(due wallet.Delivery) {
	if q := d.queues[hostOf(due.URL)]; q != nil {
		q.add(parcel{due.Owner, due.URL, due.Receipt.Ref})
	}
}

func (d *deliverer) scan() {
	found, unqueued := make(map[*hostQueue]int), 0
	all, _ := d.Store.Deliveries(func(address string, _ money.Ref) bool { // [Run] reports a store that fails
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

func (d *deliverer) serveHost(ctx context.Context, host string, q *hostQueue) {
	var posts sync.WaitGroup
	defer posts.Wait()
	for ctx.Err() == nil {
		p, found, isProbe := q.take()
		if !found {
			select {
			case <-q.changed:
			case <-ctx.Done():
			}
			continue
		}
		posts.Go(func() { d.deliver(ctx, host, q, p) })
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
	} else if q.putOff(p) == 4 {
		d.Log.Warn("a receipt is not being taken", "host", host, "payment", due.Receipt.Coin.Payment, "error", err)
	}
}

// A parcel names a receipt, and where it is to go.
type parcel struct {
	owner, address string
	ref            money.Ref
}

// A hostQueue has the receipts for one host. Each is ready, or is under way, or waits to be ready again.
type hostQueue struct {
	changed chan struct{} // has a token if take may find more

	mu                sync.Mutex
	failures          map[parcel]int // has them all
	ready             []parcel
	underWay, allowed int
	answered          time.Time
	isSilent          bool // a post has had no answer, and nor has any other since it began
}

func (q *hostQueue) change(do func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	do()
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *hostQueue) size() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.failures)
}

func (q *hostQueue) add(p parcel) {
	q.change(func() {
		if _, has := q.failures[p]; !has && len(q.failures) < maxQueued {
			q.failures[p], q.ready = 0, append(q.ready, p)
		}
	})
}

// take returns the next receipt to post, which must then be removed or put off.
func (q *hostQueue) take() (_ parcel, found, isProbe bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.ready) == 0 || q.underWay >= q.allowed {
		return parcel{}, false, false
	}
	p := q.ready[0]
	q.ready, q.underWay = q.ready[1:], q.underWay+1
	return p, true, q.isSilent
}

func (q *hostQueue) notePost(began time.Time, err error) {
	q.change(func() {
		if _, refused := errors.AsType[refusal](err); refused || err == nil {
			q.answered = time.Now()
		}
		if q.isSilent = q.answered.Before(began); err == nil {
			q.allowed = min(q.allowed+1, mostPosts)
		} else {
			q.allowed = max(q.allowed-1, fewestPosts)
		}
	})
}

func (q *hostQueue) remove(p parcel) {
	q.change(func() {
		q.underWay--
		delete(q.failures, p)
	})
}

// putOff returns how often a receipt has failed. If the queue is full the receipt leaves it, so that those which are never taken keep no others out.
func (q *hostQueue) putOff(p parcel) (failures int) {
	q.change(func() {
		if q.underWay--; len(q.failures) == maxQueued {
			delete(q.failures, p)
			return
		}
		time.AfterFunc(timing.Backoff(firstWait, longestWait, q.failures[p]), func() {
			q.change(func() { q.ready = append(q.ready, p) })
		})
		q.failures[p]++
		failures = q.failures[p]
	})
	return failures
}
