package gateway

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/base/quota"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/validator/intake"
)

// What one caller may hold at one validator, whatever its rate limit.
const (
	maxCalls     = 4096
	maxStreams   = 256
	maxCallBytes = 64 << 20 // the headers and bodies of its calls under way, its streams' largest messages, and their unread answers
	// maxMultiplexed bounds its connections of HTTP/2. Each may come to hold up to receiveWindowBytes that no call has read.
	maxMultiplexed = 512
	// maxRefusals is how many more calls may wait to be told that they are too many.
	// A caller who goes beyond that is not reading its answers, and loses the connection.
	maxRefusals = 1024
)

// pools bound what all callers hold together. Each call takes up to 64 KiB besides its bytes, and wide counts the connections that have a wide window.
type pools struct{ calls, streams, refusals, callBytes, multiplexed, wide quota.Pool }

func newPools() *pools {
	connections := quota.Quota{Sure: maxMultiplexed / 32, Most: maxMultiplexed, All: 4 * maxMultiplexed}
	return &pools{
		calls:       quota.Pool{Quota: quota.Quota{Sure: maxCalls / 32, Most: maxCalls, All: 4 * maxCalls}},
		streams:     quota.Pool{Quota: quota.Quota{Sure: maxStreams / 8, Most: maxStreams, All: 16 * maxStreams}},
		refusals:    quota.Pool{Quota: quota.Quota{Sure: maxRefusals / 32, Most: maxRefusals, All: 4 * maxRefusals}},
		callBytes:   quota.Pool{Quota: quota.Quota{Sure: maxCallBytes / 8, Most: maxCallBytes, All: 8 * maxCallBytes}},
		multiplexed: quota.Pool{Quota: connections},
		wide:        quota.Pool{Quota: connections},
	}
}

const (
	// ampleMemoryBytes is over twice what one caller can hold, once the collector has doubled that.
	ampleMemoryBytes = 4 << 30
	// bytesPerConnection is the memory that a validator needs for each connection that has a narrow window, and for its stream.
	// It is over what such a one can be made to hold, and about four times what a small provider's does.
	bytesPerConnection = 256 << 10
	// maxConnections bounds them however much memory there is.
	maxConnections = 1 << 15
)

// fit sizes the pools for the process's memory. With little, it lowers the two bounds that let one caller hold most. What a caller is sure of stays.
func (p *pools) fit(memoryBytes uint64) {
	memory := int64(min(cmp.Or(memoryBytes, ampleMemoryBytes), maxConnections*bytesPerConnection))
	for _, pool := range []*quota.Pool{&p.multiplexed, &p.streams} {
		pool.All = max(pool.All, memory/bytesPerConnection)
	}
	p.callBytes.All = max(p.callBytes.All, memory/8)
	for _, pool := range []*quota.Pool{&p.calls, &p.multiplexed} {
		pool.Most = max(pool.Most*min(memory, ampleMemoryBytes)/ampleMemoryBytes, pool.Sure)
	}
}

// portLimits returns the bounds on the connections of all callers together. A handshake
// takes under a millisecond, so strangers can use at most a quarter of the cores.
func (p *pools) portLimits(tickets listen.Tickets) listen.Limits {
	const singleCallConnections = 6144 // of HTTP/1
	return listen.Limits{Strangers: 512, Admitted: int(p.multiplexed.All) + singleCallConnections, HandshakesPerSecond: handshakesPerSecond, Tickets: tickets}
}

var handshakesPerSecond = 250 * runtime.GOMAXPROCS(0)

// refusalsPerCore is how many calls of Submit are refused in a second, for each core, before their connections have to wait. They then take a few percent of its time.
const refusalsPerCore = 2000

// A refusalPace keeps refusals from taking the time that payments need. A program that makes a call for each payment repeats
// every refused one, at every site, so its calls grow with its backlog. While its connection is not read, they wait at its own end.
type refusalPace struct {
	mu     sync.Mutex
	paidAt time.Time // when the refusals so far have been paid for
}

// pace counts a refusal. Those of the last second are free.
func (p *refusalPace) pace(conn *listen.Conn) {
	if until, waits := p.next(time.Now()); waits {
		conn.PauseUntil(until)
	}
}

func (p *refusalPace) next(now time.Time) (until time.Time, waits bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	debt := min(max(p.paidAt.Sub(now), -time.Second)+time.Second/time.Duration(refusalsPerCore*intake.Cores), timing.Settle)
	p.paidAt = now.Add(debt)
	return p.paidAt, debt > 0
}
