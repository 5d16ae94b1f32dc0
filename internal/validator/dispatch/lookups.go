package dispatch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// A lookup is the coins of one call that belong to one shard.
type lookup struct {
	protocol.Lookup
	sum            guard.Sum // of that
	shard          uint16
	indexes        []guard.Value[int] // in the call; -1 once answered or redirected
	left           int
	reply          func(int, protocol.CoinState)
	madeAt, sentAt time.Duration
	nextAt         time.Duration // when its shard answered the look-up before it
	words          words
}

func (q *lookup) freshSum() guard.Sum { return guard.Sum(q.ID).And(guard.Items(q.Hashes)) }

// Lookup finds whether coins are unspent. Each answer was true at some moment
// between the call and its reply.
func (d *Dispatcher) Lookup(hashes []protocol.Hash, reply func(i int, s protocol.CoinState)) {
	indexes := make([]int, len(hashes))
	for i := range indexes {
		indexes[i] = i
	}
	d.startLookups(hashes, indexes, reply, d.env.Now())
}

// startLookups asks each shard about those of some hashes that it is thought to own.
func (d *Dispatcher) startLookups(hashes []protocol.Hash, indexes []int, reply func(int, protocol.CoinState), madeAt time.Duration) {
	first := len(d.lookups)
	filling := map[uint16]*lookup{}
	for i := range hashes {
		shard := d.locator.ShardOf(&hashes[i])
		q := filling[shard]
		if q == nil || len(q.Hashes) == protocol.MaxHashes {
			d.nextLookup.Set(d.nextLookup.Get() + 1)
			q = &lookup{Lookup: protocol.Lookup{ID: d.nextLookup.Get()}, shard: shard, reply: reply, madeAt: madeAt}
			filling[shard], d.lookups = q, append(d.lookups, q)
		}
		q.Hashes, q.indexes, q.left = append(q.Hashes, hashes[i]), append(q.indexes, guard.Keep(indexes[i])), q.left+1
	}
	for _, q := range d.lookups[first:] {
		if q.sum = q.freshSum(); d.env.Level() >= release.Columns {
			q.Way = protocol.Named
		}
		d.sendLookup(q)
	}
}

// redirectLookups asks again for the unanswered coins that are now thought to be elsewhere.
func (d *Dispatcher) redirectLookups() {
	for _, q := range d.lookups {
		var hashes []protocol.Hash
		var indexes []int
		q.sum.Check(q.freshSum())
		for i := range q.indexes {
			if index := q.indexes[i].Get(); index >= 0 && d.locator.ShardOf(&q.Hashes[i]) != q.shard {
				hashes, indexes = append(hashes, q.Hashes[i]), append(indexes, index)
				q.indexes[i], q.left = guard.Keep(-1), q.left-1
			}
		}
		d.startLookups(hashes, indexes, q.reply, q.madeAt)
	}
}

func (d *Dispatcher) sendLookup(q *lookup) {
	q.sentAt = d.env.Now()
	d.request(d.shards, q.shard, &q.Lookup)
	if q.words.ledAt = 0; q.Way == protocol.Named {
		d.askBacker(q)
	}
}

func (d *Dispatcher) takeCoins(shard uint16, m *protocol.Coins) error {
	if d.locator.Learn(d.env.Now(), shard, m.Forwards, d.known.Load().Shards) {
		defer d.relocate()
	}
	at, found := slices.BinarySearchFunc(d.lookups, m.ID, func(q *lookup, id uint64) int { return cmp.Compare(q.ID, id) })
	if !found {
		return nil
	}
	q := d.lookups[at]
	q.sum.Check(q.freshSum()) // a flipped bit stays flipped, so every copy that was sent was right too
	if len(m.States) != len(q.Hashes) {
		return errors.New("the answer to a look-up does not fit the question")
	}
	witnessed := m.Reader == protocol.Reader{}
	if witnessed || m.Reader.Leads {
		d.noteTurn(shard, d.lookups[at+1:])
	}
	if !witnessed {
		d.takeWord(q, m)
		return nil
	}
	for i, state := range m.States {
		if state != protocol.CoinUnknown {
			d.tell(q, i, state)
		}
	}
	return nil
}

// noteTurn follows a leader's reply, given the look-ups that were made after that one.
func (d *Dispatcher) noteTurn(shard uint16, after []*lookup) {
	for _, later := range after {
		if later.shard == shard && later.left > 0 { // its turn has yet to come, and so has that of any after it
			later.nextAt = d.env.Now()
			return
		}
	}
}

func (d *Dispatcher) tell(q *lookup, i int, state protocol.CoinState) {
	if index := q.indexes[i].Get(); index >= 0 {
		q.indexes[i], q.left = guard.Keep(-1), q.left-1
		q.reply(index, state)
	}
}

func (d *Dispatcher) resendLookups(shard uint16) {
	for _, q := range d.lookups {
		if q.shard == shard && q.left > 0 {
			d.sendLookup(q)
		}
	}
}

func (d *Dispatcher) watchLookups(now time.Duration) {
	waiting, movedAt := map[uint16]bool{}, map[uint16]time.Duration{}
	d.lookups = slices.DeleteFunc(d.lookups, func(q *lookup) bool {
		if now-q.madeAt >= timing.Stretch(giveUpAfter, giveUpTrips, d.shards.RoundTrip(q.shard)) && q.left > 0 {
			d.doubtPlacement()
			for i := range q.indexes {
				d.tell(q, i, protocol.CoinUnknown)
			}
		}
		d.watchBacking(now, q)
		// While a shard works through earlier look-ups, a copy would only lengthen its queue.
		if q.left > 0 {
			movedAt[q.shard] = max(movedAt[q.shard], q.nextAt)
		}
		if q.left > 0 && now-max(q.sentAt, movedAt[q.shard]) >= resendAfter {
			d.shards.Overdue(now, q.shard)
			d.sendLookup(q)
		}
		waiting[q.shard] = waiting[q.shard] || q.left > 0 && q.words.ledAt == 0 // or it is not the leader that we wait for
		return q.left == 0
	})
	d.watchAdvances(now, waiting)
	for _, shard := range d.known.Load().Shards {
		d.watch(d.shards, now, shard, waiting[shard])
	}
}
