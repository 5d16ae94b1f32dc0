package gateway

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
)

// This file is the cost model. Whatever a provider makes the cluster do has a price,
// counted in ordinary payments. Each price is charged, as soon as it is known, both
// to the provider's rate limit (an [allowance]) and to its fair share (a [record]).

// The prices of traffic, which are charged before anything is decoded.
const (
	// bytePrice is for each byte read from a connection. It is what JSON costs to decode, and
	// lets a provider send eight times its limit and still have the excess refused promptly.
	bytePrice       = 1.0 / 4096
	callPrice       = 1.0 / 8
	connectionPrice = 4 // for the handshake, and for what was read before the caller was known
)

// messagePrice is the price of reading one message of a stream, even if all its items are refused.
func messagePrice(items int) float64 { return 1.0/16 + float64(items)/256 }

// ordinaryBytes is the size of a purchase with three inputs, a payee and change.
const ordinaryBytes = 512

// itemPrice is the price of a payment or question, which is charged before it is
// queued. Size is a fair measure of the signatures and coins that a payment holds.
func itemPrice(bytes int) float64 { return max(float64(bytes)/ordinaryBytes, 1) }

// The surcharges, which are charged when the answer is known. Besides these, each
// retry that the coordinator made costs the payment's price again.
const (
	// wasteSurcharge multiplies the price of a payment that moved no money: one
	// that was badly signed, was rejected, or had been answered here before.
	wasteSurcharge = 2
	// oldOutcomeSurcharge is for a payment past its expiry, whose outcome is read from a disk.
	oldOutcomeSurcharge = 4
)

func ageSurcharge(ref protocol.Ref, arrived time.Time) float64 {
	if ref.Expiry < arrived.Unix() {
		return oldOutcomeSurcharge
	}
	return 0
}

const (
	// leastTraffic lets a provider with a very low limit still keep streams open and be refused.
	leastTraffic = 64
	// trafficPerCore is the limit on the traffic of a caller that has no other. It is
	// about twice the bytes of the payments that a core can verify in a second.
	trafficPerCore = 8000
	// trafficBurst lets any provider send a message of the largest size at once.
	trafficBurst = 2 * api.MaxRequestBytes * bytePrice
	// longestPause is how soon a connection that is not being read notices a new limit.
	longestPause = time.Second
)

// An allowance is what one provider may still spend at this validator. Its limit
// applies to work and to traffic separately, so that a provider who sends too much
// still gets as many payments settled as its limit says.
type allowance struct {
	mu      sync.Mutex
	limited bool
	work    bucket // items and surcharges; when it is empty, items are refused
	traffic bucket // when it is empty, the provider's connections are not read, and new ones are turned away
}

// set applies a provider's limits. A rate of 0 is no limit.
func (a *allowance) set(perSecond float64, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.limited = perSecond > 0
	a.work.set(perSecond, perSecond, now)
	traffic := max(cmp.Or(perSecond, float64(runtime.GOMAXPROCS(0)*trafficPerCore)), leastTraffic)
	a.traffic.set(traffic, traffic/4+trafficBurst, now)
}

// takeItems pays for as many of n items as it can, and returns their number. An item
// needs only the price of an ordinary payment in hand, and the rest becomes a debt.
// Otherwise a provider with a low limit could never send a large payment.
func (a *allowance) takeItems(n int, bytes func(i int) int, now time.Time) (taken int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.limited {
		return n
	}
	for ; taken < n && a.work.balance(now) >= 1; taken++ {
		a.work.spent += itemPrice(bytes(taken))
	}
	return taken
}

func (a *allowance) chargeWork(price float64, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limited {
		a.work.spend(price, now)
	}
}

// chargeTraffic returns how long to wait before reading more, or 0.
func (a *allowance) chargeTraffic(price float64, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.traffic.spend(price, now)
	seconds := max(-a.traffic.balance(now), 0) / a.traffic.perSecond
	return min(time.Duration(seconds*float64(time.Second)), longestPause)
}

// A bucket is a token bucket that can go into debt. The zero value is full.
type bucket struct {
	perSecond, size float64
	spent           float64 // and not refilled by the time below
	refilled        time.Time
}

func (b *bucket) set(perSecond, size float64, now time.Time) {
	b.balance(now)
	b.perSecond, b.size = perSecond, size
}

func (b *bucket) balance(now time.Time) float64 {
	if now.After(b.refilled) {
		b.spent = max(b.spent-now.Sub(b.refilled).Seconds()*b.perSecond, 0)
		b.refilled = now
	}
	return b.size - b.spent
}

func (b *bucket) spend(price float64, now time.Time) {
	b.spent = max(b.size-b.balance(now)+price, 0)
}

// chargeTraffic charges a caller for what it has sent, and returns how long to wait before reading more.
func (g *Gateway) chargeTraffic(a *account, price float64) time.Duration {
	a.charging.Lock()
	defer a.charging.Unlock()
	now := time.Now()
	g.queue.use(a, price, now)
	return a.allowance.chargeTraffic(price, now)
}

// chargeExtra charges a job's provider a surcharge.
func (g *Gateway) chargeExtra(j *job, price float64) {
	if price > 0 {
		now := time.Now()
		g.queue.surcharge(j.flow, price, now)
		j.flow.account.allowance.chargeWork(price, now)
	}
}
