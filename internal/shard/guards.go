package shard

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// No witness can bear out what waits in the leader's memory: orders and steps before their entry,
// look-ups, and replies that have had their witness. Each is checked against a sum before it is used (package guard).
// So are a stored vote, a horizon, the open ranges and the latest move, on which any replica may act before the replicas next compare their states.
//
// The leader's timers and counters change only while the shard runs. So it sums them as it
// returns to its caller, and checks that sum when it is next called.

// enter checks that nothing has changed since [leading.leave]. Both do nothing on a follower.
func (l *leading) enter() *leading {
	if l != nil {
		was := l.restingSum
		l.leave()
		was.Check(l.restingSum)
	}
	return l
}

// leave must take no longer when there is more work in hand.
func (l *leading) leave() {
	if l == nil {
		return
	}
	l.restingSum = 0
	sum := guard.Shallow(l).And(l.record.Sum())
	if l.mover.sender != nil {
		sum = sum.And(guard.Shallow(l.mover.sender))
	}
	l.restingSum = sum
}

func sumOfNode(n protocol.Node) guard.Sum {
	return guard.Sum(n.Role).And(guard.Sum(n.Group)).And(guard.Sum(n.Site))
}

func (g *group) sumHorizon() guard.Sum {
	return guard.Shallow(&g.horizon.Last).And(guard.Items(g.horizon.Open))
}

// freshSum covers what a batch keeps until it is closed. The set checks the hashes that it holds.
func (b *batch) freshSum() guard.Sum {
	return guard.Shallow(&b.Batch).And(guard.Deep(&b.votes)).And(guard.Items(b.Ends)).And(guard.Sum(b.number))
}

// sumHashes is for an undo, which holds hashes again after the set has ceased to check them.
func (b *batch) sumHashes() guard.Sum { return guard.Items(b.Inputs).And(guard.Items(b.Outputs)) }

func (b *batch) intact() bool { return b.sum == b.freshSum() }

func (q *lookup) seal() { q.sum = guard.Deep(&q.search) }

func (q *lookup) check() { q.sum.Check(guard.Deep(&q.search)) }

func (st step) sum() guard.Sum {
	return guard.Deep(st.order).And(guard.Deep(st.chunk)).And(sumOfNode(st.from))
}

func (o *ownership) seal() {
	o.sum, o.openSum, o.placesSum = guard.Deep(&o.move), guard.Items(o.open), guard.Items(o.places)
}

// checkPlaces keeps a replica from showing an audit other ranges than its peers do.
func (o *ownership) checkPlaces() { o.placesSum.Check(guard.Items(o.places)) }

// checkOpen keeps a replica from voting yes where its peers vote moved.
func (o *ownership) checkOpen() { o.openSum.Check(guard.Items(o.open)) }

func (o *ownership) check() { o.sum.Check(guard.Deep(&o.move)) }
