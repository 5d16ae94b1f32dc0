package dispatch

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// An advance is a store's request for a turn, on its way to a shard. Its signature guards it, so only its id needs a sum.
type advance struct {
	id             guard.Value[uint64]
	signed         turn.Signed
	shard          uint16
	reply          func(turn.Answer)
	madeAt, sentAt time.Duration
	putOff         bool // its range is moving
}

// Advance has the shard that holds a store's turn decide an advance. The verdict is unknown if that does not answer in time.
func (d *Dispatcher) Advance(signed turn.Signed, reply func(turn.Answer)) {
	d.nextLookup.Set(d.nextLookup.Get() + 1)
	a := &advance{id: guard.Keep(d.nextLookup.Get()), signed: signed, reply: reply, madeAt: d.env.Now()}
	d.advances = append(d.advances, a)
	d.sendAdvance(a)
}

func (d *Dispatcher) sendAdvance(a *advance) {
	a.shard, a.sentAt, a.putOff = d.shardOfTurn(a), d.env.Now(), false
	d.request(d.shards, a.shard, &protocol.Advance{ID: a.id.Get(), Signed: a.signed})
}

func (d *Dispatcher) shardOfTurn(a *advance) uint16 {
	return d.locator.ShardOf(protocol.PlaceOfTurn(a.signed.Key))
}

func (d *Dispatcher) takeAdvanced(shard uint16, m *protocol.Advanced) {
	if d.locator.Learn(d.env.Now(), shard, m.Forwards, d.known.Load().Shards) {
		d.relocate()
	}
	at := slices.IndexFunc(d.advances, func(a *advance) bool { return a.id.Get() == m.ID && a.shard == shard })
	if at < 0 {
		return
	}
	if a := d.advances[at]; m.Answer.Verdict == turn.Unknown {
		a.putOff = true
	} else {
		d.advances = slices.Delete(d.advances, at, at+1)
		a.reply(m.Answer)
	}
}

func (d *Dispatcher) resendAdvances(shard uint16) {
	for _, a := range d.advances {
		if a.shard == shard {
			d.sendAdvance(a)
		}
	}
}

// watchAdvances repeats or gives up those that are late, and notes the shards that the rest wait for.
func (d *Dispatcher) watchAdvances(now time.Duration, waiting map[uint16]bool) {
	d.advances = slices.DeleteFunc(d.advances, func(a *advance) bool {
		switch {
		case now-a.madeAt >= timing.Stretch(giveUpAfter, giveUpTrips, d.shards.RoundTrip(a.shard)):
			d.doubtPlacement()
			a.reply(turn.Answer{})
			return true
		case a.putOff || a.shard != d.shardOfTurn(a):
			d.sendAdvance(a)
		case now-a.sentAt >= resendAfter:
			d.shards.Overdue(now, a.shard)
			d.sendAdvance(a)
		}
		waiting[a.shard] = true
		return false
	})
}
