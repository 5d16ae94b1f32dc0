package consensus

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/timing"
)

const (
	// These give the pieces that are asked of one peer in a round trip, at first and at the most. The last bounds what waits in the lane of the heartbeats.
	firstPiecesAsked, maxPiecesAsked = 8, 512
	// askInterval is the least time between two requests to one peer.
	askInterval = peers.HeartbeatInterval / 2
	// pieceQueue is how long we let pieces wait in a queue, and so the heartbeats behind them.
	pieceQueue = timing.Repeat
	// maxScatter bounds the time by which an answer is put off.
	maxScatter = peers.TouchTimeout
)

// An asker decides which pieces to ask of one peer, and when.
//
// It asks by the clock, as heartbeats are sent, and not in reply to anything. So whatever share of the heartbeats a link
// lets through, it lets through as many requests. Losses do not slow it. Only a queue does, which the pieces' round trips show.
type asker struct {
	window      float64       // pieces in a round trip
	trip, least time.Duration // the latest round trip, and the shortest
	resizedAt   time.Duration
	got         int // pieces since then
	latestAt    time.Duration

	credit   float64 // pieces that may be asked for now
	askedAt  time.Duration
	requests int

	order   order
	todo    []uint32 // in that order
	awaited []awaited
}

// An order is the one in which a site asks a holder for the pieces of a span. Every replica can work it out.
type order struct {
	site  protocol.Site
	span  span
	count uint32
}

func (o order) numbers() []uint32 {
	numbers := make([]uint32, max(o.count, 1))
	for i := range numbers {
		numbers[i] = uint32(i)
	}
	// Spans of different lengths must agree on the order of the pieces that they share.
	key := func(i uint32) uint64 { return peers.Scramble(uint64(o.site)<<32 | uint64(i)) }
	slices.SortFunc(numbers, func(i, j uint32) int { return cmp.Compare(key(i), key(j)) })
	return numbers
}

type awaited struct {
	number uint32
	dueAt  time.Duration
}

func newAsker(now time.Duration, p *peers.Peer) *asker {
	return &asker{window: firstPiecesAsked, trip: p.RoundTrip, least: p.LeastTrip(), resizedAt: now, latestAt: now, credit: 1, askedAt: now - askInterval}
}

// arrived notes a piece whose request had a stamp. The window changes once in each round trip.
func (k *asker) arrived(now, stamp time.Duration, from *peers.Peer) {
	k.trip, k.latestAt = max(now-stamp, 1), now
	k.least = min(k.least, k.trip, from.LeastTrip())
	if k.got++; stamp < k.resizedAt {
		return
	}
	factor := math.Sqrt(float64(k.least+pieceQueue) / float64(k.trip))
	if k.trip < k.least+askInterval {
		factor = 4 - 2*float64(k.trip-k.least)/float64(askInterval)
	}
	if factor > 1 && float64(k.got*firstPiecesAsked) < k.window { // a window that is hardly used has shown nothing
		return
	}
	if k.window = min(k.window*factor, maxPiecesAsked); k.window < 1 {
		if k.window = 1; !from.Lossy() { // so that queue is not ours
			k.least = k.trip
		}
	}
	k.resizedAt, k.got = now, 0
}

// next returns the pieces to ask for now, if any, and by how much the answer is to be put off.
func (k *asker) next(now time.Duration, a *assembly, p *peers.Peer, orderOf protocol.Site) (numbers []uint32, wait time.Duration) {
	if now < k.askedAt+askInterval {
		return nil, 0
	}
	if o := (order{orderOf, a.span, a.count}); o != k.order {
		k.order, k.todo = o, o.numbers()
		k.todo = slices.DeleteFunc(k.todo, func(i uint32) bool {
			return slices.ContainsFunc(k.awaited, func(w awaited) bool { return w.number == i })
		})
	}
	trip, silence := max(k.trip, askInterval), now-k.latestAt
	k.credit = min(k.credit+k.window*float64(now-k.askedAt)/float64(trip), k.window/2+1)
	k.askedAt = now
	silent := silence > trip+timing.Repeat && a.holds(p)
	// A piece is asked for again once it is overdue. The last few cannot wait for that on a link that loses most frames.
	k.awaited = slices.DeleteFunc(k.awaited, func(w awaited) bool { return a.have[w.number] != nil || w.number >= max(a.count, 1) })
	for float64(len(numbers)+1) <= k.credit {
		if len(k.todo) > 0 && a.have[k.todo[0]] != nil {
			k.todo = k.todo[1:]
		} else if len(k.awaited) > 0 && (now >= k.awaited[0].dueAt || len(k.todo) == 0 && a.holds(p) && (silent || p.Lossy())) {
			numbers, k.awaited = append(numbers, k.awaited[0].number), k.awaited[1:]
		} else if len(k.todo) > 0 {
			numbers, k.todo = append(numbers, k.todo[0]), k.todo[1:]
		} else {
			break
		}
	}
	// A link that goes up and down may always be down when a request that has passed is answered at once.
	// The delay moves by an irrational step, so that no period keeps pace with it.
	if silent && len(numbers) > 0 {
		k.requests++
		_, share := math.Modf(float64(k.requests) * math.Phi)
		wait = time.Duration(share * float64(min(silence-trip, maxScatter)))
	}
	k.credit -= float64(len(numbers))
	for _, i := range numbers {
		k.awaited = append(k.awaited, awaited{i, now + wait + trip + trip/2 + askInterval})
	}
	slices.Sort(numbers)
	return numbers, wait
}
