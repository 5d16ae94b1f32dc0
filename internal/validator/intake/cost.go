package intake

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
//
// One table serves every processor, since a provider cannot know which it will meet.
// journal/validator-cpu.md compares each price with its cost with AVX-512 IFMA, and journal/avx2.md without.

// The prices of traffic, which are charged before anything is decoded. A call costs about four payments, but a provider
// must be able to reach its limit with a call for each. So a unit of traffic buys about 250 µs of a validator's time, at most.
const (
	// BytePrice is for each byte read from a connection. It is more than JSON costs to decode, and
	// lets a provider send eight times its limit and still have the excess refused promptly.
	BytePrice = 1.0 / 4096
	// CallPrice is for a call of any method but Info.
	CallPrice = 1.0 / 2
	// InfoPrice is for a call of Info, whose answer is large.
	InfoPrice = 1
	// ConnectionPrice is for the handshake, and for what was read before the caller was known.
	ConnectionPrice = 12
)

// MessagePrice is the price of reading one message of a stream, even if all its items are refused.
func MessagePrice(items int) float64 { return 1.0/16 + float64(items)/256 }

// ordinaryBytes is the size of a purchase with three inputs, a payee and change.
const ordinaryBytes = 512

// ProofBytes is what the proof of a payment counts for. Five replicas each look the payment up, perhaps on a disk, and sign.
const ProofBytes = 16 * ordinaryBytes

// itemPrice is the price of a payment or question, which is charged before it is
// queued. A payment counts for its weight: see money.Weight.
func itemPrice(bytes int) float64 { return max(float64(bytes)/ordinaryBytes, 1) }

// The surcharges, which are charged when the answer is known. Besides these, each
// retry that the coordinator made costs the payment's price again.
const (
	// WasteSurcharge multiplies the price of a payment that moved no money: one
	// that was badly signed, was rejected, or had been answered here before. The
	// dearest cost the cluster under twice what a good payment does, and a validator four times.
	WasteSurcharge = 2
	// oldOutcomeSurcharge is for a payment past its expiry, whose outcome is read from a disk.
	oldOutcomeSurcharge = 4
)

// AgeSurcharge returns the surcharge for a payment or a question that came after its expiry.
func (q *Queue) AgeSurcharge(ref protocol.Ref, arrived time.Time) float64 {
	if q.ClockLead != nil {
		arrived = arrived.Add(q.ClockLead())
	}
	if ref.Expiry < arrived.Unix() {
		return oldOutcomeSurcharge
	}
	return 0
}

const (
	// leastTraffic lets a provider with a very low limit still keep streams open and be refused.
	leastTraffic = 64
	// trafficPerCore is the limit on the traffic of a caller that has no other. It is the bytes of about
	// 120,000 purchases a second, which is about what a core can take with AVX-512 IFMA.
	trafficPerCore = 12_000
	// TrafficBurst lets any provider send a message of the largest size at once.
	TrafficBurst = 2 * api.MaxRequestBytes * BytePrice
	// LongestPause is how soon a connection that is not being read notices a new limit.
	LongestPause = time.Second
)

// Cores is how many the process may use. It is read at the start, since a node keeps to one thread while that is enough.
var Cores = runtime.GOMAXPROCS(0)

// An allowance is what one provider may still spend at this validator. Its limit
// applies to work and to traffic separately, so that a provider who sends too much
// still gets as many payments settled as its limit says.
type allowance struct {
	mu      sync.Mutex
	limited bool
	work    Bucket // items and surcharges; when it is empty, items are refused
	traffic Bucket // when it is empty, the provider's connections are not read, and new ones are turned away
}

// set applies a provider's limits. A rate of 0 is no limit.
func (a *allowance) set(perSecond float64, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.limited = perSecond > 0
	a.work.Set(perSecond, perSecond, now)
	traffic := max(cmp.Or(perSecond, float64(Cores*trafficPerCore)), leastTraffic)
	a.traffic.Set(traffic, traffic/4+TrafficBurst, now)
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
	for ; taken < n && a.work.Balance(now) >= 1; taken++ {
		a.work.spent += itemPrice(bytes(taken))
	}
	return taken
}

func (a *allowance) chargeWork(price float64, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.limited {
		a.work.Spend(price, now)
	}
}

// chargeTraffic returns how long to wait before reading more, or 0.
func (a *allowance) chargeTraffic(price float64, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.traffic.Spend(price, now)
	seconds := max(-a.traffic.Balance(now), 0) / a.traffic.perSecond
	return min(time.Duration(seconds*float64(time.Second)), LongestPause)
}

// A Bucket is a token bucket that can go into debt. The zero value is full.
type Bucket struct {
	perSecond, size float64
	spent           float64 // and not refilled by the time below
	refilled        time.Time
}

// Set changes the rate at which the bucket is refilled, and its size.
func (b *Bucket) Set(perSecond, size float64, now time.Time) {
	b.Balance(now)
	b.perSecond, b.size = perSecond, size
}

// Balance returns what is left, which is negative in debt.
func (b *Bucket) Balance(now time.Time) float64 {
	if now.After(b.refilled) {
		b.spent = max(b.spent-now.Sub(b.refilled).Seconds()*b.perSecond, 0)
		b.refilled = now
	}
	return b.size - b.spent
}

// Spend takes a price from the bucket, or gives a negative one back.
func (b *Bucket) Spend(price float64, now time.Time) {
	b.spent = max(b.size-b.Balance(now)+price, 0)
}

// SetLimit limits an account to so many ordinary payments a second. 0 is no limit.
func (a *Account) SetLimit(perSecond float64, now time.Time) { a.allowance.set(perSecond, now) }

// ChargeTraffic charges a caller for what it has sent, and returns how long to wait before reading more.
func (q *Queue) ChargeTraffic(a *Account, price float64, now time.Time) time.Duration {
	a.charging.Lock()
	defer a.charging.Unlock()
	q.use(a, price, now)
	return a.allowance.chargeTraffic(price, now)
}

// ChargeExtra charges a job's provider a surcharge.
func (q *Queue) ChargeExtra(j *Job, price float64, now time.Time) {
	if price > 0 {
		q.surcharge(j.flow, price, now)
		j.flow.account.allowance.chargeWork(price, now)
	}
}

// Settled takes the answer to a job's payment that was awaited, and charges what the answer shows that it cost.
// It reads the clock only if there is something to charge.
func (q *Queue) Settled(j *Job, i int, ref protocol.Ref, a protocol.Answer, now func() time.Time) {
	price := j.Price(i)
	q.Await(j, -int(price))
	extra := q.AgeSurcharge(ref, j.Arrived)
	if a.Final() {
		extra += WasteSurcharge * float64(q.repeats.answered(&ref.Tag))
	}
	if a.Final() && a != protocol.Confirmed {
		extra += WasteSurcharge * price
	}
	if extra > 0 {
		q.ChargeExtra(j, extra, now())
	}
}

// Spent is for tests. It returns what an account owes to its limit for work and for traffic, and to its fair share, as last brought up to date.
func (q *Queue) Spent(a *Account) (work, traffic, share float64) {
	a.charging.Lock() // or a charge could be seen half made
	defer a.charging.Unlock()
	a.allowance.mu.Lock()
	defer a.allowance.mu.Unlock()
	q.mu.Lock()
	defer q.mu.Unlock()
	return a.allowance.work.spent, a.allowance.traffic.spent, a.record.debt()
}
