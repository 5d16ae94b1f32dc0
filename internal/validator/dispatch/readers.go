package dispatch

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// This file finds the second replica that a named look-up needs, and compares its word with the leader's; see [protocol.Named].
// Nothing here is guarded against a flipped bit: that could spoil only one of the two words.

const (
	// backingPatience is how long the leader's word waits for the chosen replica's, before the others are asked too.
	backingPatience = timing.RoundTrip / 2
	// contestInterval is how often one look-up is sent to all of a shard's replicas, to find which answers first.
	contestInterval = timing.Failover
)

// A backer is the replica of one shard that is asked beside its leader.
type backer struct {
	site      protocol.Site
	contestAt time.Duration
}

// words is what the replicas have said of a named look-up.
type words struct {
	asked   protocol.SiteSet // beside the leader
	contest bool             // whoever is heard first becomes the shard's backer
	leader  *protocol.Coins
	backing [protocol.Sites]*protocol.Coins
	ledAt   time.Duration // since when some of the leader's word has lacked backing, or zero
}

// askBacker sends a named look-up to its shard's backer, or now and then to all who could be that.
func (d *Dispatcher) askBacker(q *lookup) {
	b, known := d.backers[q.shard]
	if q.words.asked = 0; !known || q.sentAt >= b.contestAt || b.site == d.shards.Leader(q.shard) {
		d.askAll(q)
		return
	}
	q.words.asked = protocol.SetOf(b.site)
	d.send(d.shards.To(q.shard).At(b.site), &protocol.Lookup{ID: q.ID, Hashes: q.Hashes, Way: protocol.Backing})
}

// askAll sends a named look-up to the replicas that have not had it.
func (d *Dispatcher) askAll(q *lookup) {
	leader, b := d.shards.Leader(q.shard), d.backers[q.shard]
	if q.words.leader != nil && q.words.ledAt > 0 {
		leader = q.words.leader.Reader.Site
	}
	if b.site == leader {
		b.site = (leader + 1) % protocol.Sites
	}
	d.backers[q.shard], q.words.contest = backer{b.site, d.env.Now() + contestInterval}, true
	frame := d.env.Encode(&protocol.Lookup{ID: q.ID, Hashes: q.Hashes, Way: protocol.Backing})
	for site := range protocol.Site(protocol.Sites) {
		if site != leader && !q.words.asked.Has(site) {
			q.words.asked |= protocol.SetOf(site)
			d.env.Send(d.shards.To(q.shard).At(site), frame)
		}
	}
}

// takeWord tells the states on which the leader and a replica at another site now agree. If two differ, the log decides.
func (d *Dispatcher) takeWord(q *lookup, m *protocol.Coins) {
	w, site := &q.words, m.Reader.Site
	if m.Reader.Leads {
		w.leader = merge(w.leader, m)
	} else {
		if w.contest || site == d.self.Site && q.left > 0 { // our own site's is quick enough then, and costs no bytes between sites
			d.backers[q.shard], w.contest = backer{site, d.backers[q.shard].contestAt}, false
		}
		w.backing[site] = merge(w.backing[site], m)
	}
	if w.leader == nil {
		return
	}
	differ := false
	for _, b := range w.backing {
		if b == nil || b.Reader.Term != w.leader.Reader.Term || b.Reader.Site == w.leader.Reader.Site {
			continue
		}
		for i, state := range w.leader.States {
			switch {
			case state == protocol.CoinUnknown || b.States[i] == protocol.CoinUnknown:
			case state == b.States[i]:
				d.tell(q, i, state)
			default:
				differ = true
			}
		}
	}
	if !q.lacksBacking() {
		w.ledAt = 0
	} else if differ {
		d.list(q)
	} else if w.ledAt == 0 && q.Way == protocol.Named {
		w.ledAt = d.env.Now()
	}
}

// merge adds to a reply what the same reader has said before, since replies may overtake one another.
func merge(old, m *protocol.Coins) *protocol.Coins {
	if old == nil || old.Reader != m.Reader {
		return m
	}
	merged := &protocol.Coins{States: slices.Clone(m.States), Reader: m.Reader}
	for i, state := range merged.States {
		if state == protocol.CoinUnknown {
			merged.States[i] = old.States[i]
		}
	}
	return merged
}

// lacksBacking reports whether the leader has given a state that is still untold.
func (q *lookup) lacksBacking() bool {
	for i, state := range q.words.leader.States {
		if state != protocol.CoinUnknown && q.indexes[i].Get() >= 0 {
			return true
		}
	}
	return false
}

// list has a named look-up's coins put in the log, where every replica looks for them.
func (d *Dispatcher) list(q *lookup) {
	if q.Way == protocol.Named {
		q.Way = protocol.Listed
		d.sendLookup(q)
	}
}

// watchBacking asks more replicas if the leader's word has long lacked another's, and at last the log.
func (d *Dispatcher) watchBacking(now time.Duration, q *lookup) {
	switch since := q.words.ledAt; {
	case since == 0 || q.left == 0 || q.Way != protocol.Named:
	case now-since >= resendAfter/2:
		d.list(q)
	case now-since >= backingPatience && q.words.asked.Len() < protocol.Sites-1:
		d.askAll(q)
	}
}
