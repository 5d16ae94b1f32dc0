package dispatch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A lookup is the coins of one call that belong to one shard.
type lookup struct {
	protocol.Lookup
	shard          uint16
	indexes        []int // in the call; -1 once answered
	left           int
	reply          func(int, protocol.CoinState)
	madeAt, sentAt time.Duration
}

// Lookup finds whether coins are unspent. Each answer was true at some moment
// between the call and its reply.
func (r *Dispatcher) Lookup(hashes []protocol.Hash, reply func(i int, s protocol.CoinState)) {
	first := len(r.lookups)
	filling := make([]*lookup, r.layout.Shards)
	for i := range hashes {
		shard := r.layout.ShardOf(&hashes[i])
		q := filling[shard]
		if q == nil || len(q.Hashes) == protocol.MaxHashes {
			r.nextLookup++
			q = &lookup{Lookup: protocol.Lookup{ID: r.nextLookup}, shard: shard, reply: reply, madeAt: r.env.Now()}
			filling[shard], r.lookups = q, append(r.lookups, q)
		}
		q.Hashes, q.indexes, q.left = append(q.Hashes, hashes[i]), append(q.indexes, i), q.left+1
	}
	for _, q := range r.lookups[first:] {
		r.sendLookup(q)
	}
}

func (r *Dispatcher) sendLookup(q *lookup) {
	q.sentAt = r.env.Now()
	r.send(r.shards.To(q.shard), &q.Lookup)
}

func (r *Dispatcher) takeCoins(m *protocol.Coins) error {
	at, found := slices.BinarySearchFunc(r.lookups, m.ID, func(q *lookup, id uint64) int { return cmp.Compare(q.ID, id) })
	if !found {
		return nil
	}
	q := r.lookups[at]
	if len(m.States) != len(q.Hashes) {
		return errors.New("the answer to a look-up does not fit the question")
	}
	for i, state := range m.States {
		if state != protocol.CoinUnknown {
			r.tell(q, i, state)
		}
	}
	return nil
}

func (r *Dispatcher) tell(q *lookup, i int, state protocol.CoinState) {
	if index := q.indexes[i]; index >= 0 {
		q.indexes[i], q.left = -1, q.left-1
		q.reply(index, state)
	}
}

func (r *Dispatcher) resendLookups(shard uint16) {
	for _, q := range r.lookups {
		if q.shard == shard && q.left > 0 {
			r.sendLookup(q)
		}
	}
}

func (r *Dispatcher) watchLookups(now time.Duration) {
	waiting := make([]bool, r.layout.Shards)
	r.lookups = slices.DeleteFunc(r.lookups, func(q *lookup) bool {
		if now-q.madeAt >= giveUpAfter {
			for i := range q.indexes {
				r.tell(q, i, protocol.CoinUnknown)
			}
		}
		if q.left > 0 && now-q.sentAt >= resendAfter {
			r.sendLookup(q)
		}
		waiting[q.shard] = waiting[q.shard] || q.left > 0
		return q.left == 0
	})
	for shard := range waiting {
		r.shards.Watch(now, uint16(shard), waiting[shard], r.send)
	}
}
