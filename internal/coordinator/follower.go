package coordinator

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/witness/guard"
)

// maxUnmatchedReceipts bounds the votes that a follower keeps for Admits which it has yet to apply.
const maxUnmatchedReceipts = 1 << 10

// If a batch has more than two shards, its answers wait a little for the votes of the
// rest. Otherwise each shard's votes would cost a frame to every validator.
const (
	answerWaitPerShard = time.Millisecond
	maxAnswerWait      = 10 * answerWaitPerShard
)

// A follower tells its own site's validators "confirmed", sooner than a distant leader can.
// It goes by the same facts: an Admit that it has applied and that accepted the attempt,
// and the votes that this site's shard replicas have applied. It says nothing else. The
// leader answers too, so a follower may forget anything at any time.
//
// The leader does the same only just after a change of leader, here or at a shard, when the leaders' votes are late. At other times
// its Resolve is as far behind as the leaders' votes, and change that is spent at once would need a second attempt.
type follower struct {
	*common
	tallies   []*tally       // in log order
	unmatched []shardReceipt // oldest first

	answersUntil time.Duration // even if this replica leads
}

type shardReceipt struct {
	shard uint16
	*protocol.Receipt
	sum guard.Sum // of that, while it is unmatched
}

// A tally counts the votes on a batch that has payments from this site.
type tally struct {
	*batch
	uncounted []part
	// For each attempt, the sum of the keys of the votes of yes that it lacks. A flipped bit
	// could take a count to zero. It can only keep this from getting there.
	missing []guard.Sum

	complete []uint32      // attempts that lack none, and have not been answered
	answerAt time.Duration // for those
}

// admitted follows up an entry that the ledger has applied, given the batch that it admits, if any.
func (f *follower) admitted(id protocol.BatchID) {
	f.tallies = slices.DeleteFunc(f.tallies, func(t *tally) bool { return t.open == 0 })
	b := f.ledger.batch(id)
	if b == nil || f.tally(id) != nil {
		return
	}
	if b.sites().Has(f.Self.Site) {
		f.tallies, f.out.WantEarlyCommits = append(f.tallies, f.newTally(b)), true
	}
	f.unmatched = slices.DeleteFunc(f.unmatched, func(r shardReceipt) bool {
		r.sum.Check(r.freshSum())
		return f.count(r) || r.Batch.Compare(id) <= 0
	})
}

// inherit goes on counting for this site when this replica stops leading. The payments whose votes
// are already on their way then need not wait until a successor has asked for those again.
func (f *follower) inherit(runs []*run) {
	for _, r := range runs {
		f.admitted(r.id)
		for _, p := range r.participants {
			if p.receipt != nil {
				p.check()
				f.receiveVotes(p.shard, []protocol.Receipt{*p.receipt})
			}
		}
	}
}

// tally returns a batch's tally, or nil.
func (f *follower) tally(id protocol.BatchID) *tally {
	at := slices.IndexFunc(f.tallies, func(t *tally) bool { return t.admit.batch == id })
	if at < 0 {
		return nil
	}
	return f.tallies[at]
}

func (f *follower) newTally(b *batch) *tally {
	b.check()
	t := &tally{batch: b, uncounted: slices.Clone(b.parts), missing: make([]guard.Sum, len(b.fates))}
	for _, p := range t.uncounted {
		for share, i := range p.attempts {
			t.missing[i] += voteKey(b.batch, p.shard, share)
		}
	}
	for i, fate := range b.fates {
		if fate.verdict == refused {
			t.missing[i] = ^t.missing[i] // which no votes make up
		}
	}
	return t
}

// voteKey names the vote on one share.
func voteKey(batch protocol.BatchID, shard uint16, share int) guard.Sum {
	return guard.Shallow(&[...]uint64{batch.Term, batch.Sequence, uint64(shard), uint64(share)})
}

func (r shardReceipt) freshSum() guard.Sum { return guard.Deep(r.Receipt).And(guard.Sum(r.shard)) }

func (f *follower) receiveVotes(shard uint16, receipts []protocol.Receipt) {
	for i := range receipts {
		if r := (shardReceipt{shard: shard, Receipt: &receipts[i]}); !f.count(r) {
			r.sum = r.freshSum()
			f.unmatched = append(f.unmatched[max(len(f.unmatched)+1-maxUnmatchedReceipts, 0):], r)
		}
	}
}

// count takes one shard's votes, and reports whether their batch has a tally.
func (f *follower) count(r shardReceipt) (known bool) {
	t := f.tally(r.Batch)
	if t == nil {
		return false
	}
	at := slices.IndexFunc(t.uncounted, func(p part) bool { return p.shard == r.shard && len(p.attempts) == len(r.Votes) })
	if at < 0 {
		return true
	}
	attemptOf := t.uncounted[at].attempts
	t.uncounted = slices.Delete(t.uncounted, at, at+1)
	if len(t.complete) == 0 {
		t.answerAt = f.now + pace.Scale(len(t.parts)-2, answerWaitPerShard, 0, maxAnswerWait)
	}
	for share, i := range attemptOf {
		if r.Votes[share] != protocol.Yes {
			continue
		}
		t.missing[i] -= voteKey(r.Batch, r.shard, share)
		if t.missing[i] == 0 && t.fates[i].verdict == undecided {
			t.complete = append(t.complete, i)
		}
	}
	return true
}

// step sends the answers that are due, and returns when more will be.
func (f *follower) step() time.Duration {
	wake := env.Never
	for _, t := range f.tallies {
		switch {
		case len(t.complete) == 0:
		case len(t.uncounted) > 0 && f.now < t.answerAt:
			wake = min(wake, t.answerAt)
		default:
			slices.Sort(t.complete)
			guard.Check(!slices.ContainsFunc(t.complete, func(i uint32) bool { return t.missing[i] != 0 }))
			f.confirm(t.batch, t.complete)
			t.complete = t.complete[:0]
		}
	}
	return wake
}

// confirm answers for those of some attempts, in ascending order, that came from this site.
func (f *follower) confirm(b *batch, attempts []uint32) {
	for _, o := range b.origins {
		from, _ := slices.BinarySearch(attempts, o.first)
		to, _ := slices.BinarySearch(attempts, o.first+o.count)
		if validator := o.waiter.node(); validator.Site == f.Self.Site && f.topology.Has(validator) && from < to {
			replies := make([]protocol.Reply, to-from)
			for j, i := range attempts[from:to] {
				replies[j] = protocol.Reply{Tag: b.refs[i].Tag, Answer: protocol.Confirmed}
			}
			f.Log.Debug("confirmed by a follower")
			f.out.PostLocal(validator, &protocol.Answers{Replies: replies})
		}
	}
}
