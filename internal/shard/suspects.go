package shard

import (
	"slices"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/witness/guard"
)

// maxSuspectHashes bounds the suspect hashes. Beyond it, all are suspect until the replica's record is borne out.
const maxSuspectHashes = 1 << 18

// suspects keeps a follower that has lost a coin from confirming a wrong payment at its site.
//
// Such a follower votes Absent on a share that the others hold. It thereby leaves the share's other
// inputs free, and would vote Yes for a rival that wants one of them. So the hashes of a share that is
// voted Absent are suspect, and so are all those of a share that touches a suspect hash. No vote on such
// a share is passed on to the site, whose payment then waits for the leaders. A hash is suspect only
// until a later entry shows that the leader and its witness had the same votes. A replica that
// comes to lead meanwhile needs a witness to call such a hash unspent.
//
// Every other share meets only hashes that are as they are at a sound replica, or else is voted Absent.
type suspects struct {
	since    hot.Map[uint64] // the last entry that made each hash suspect
	queue    []suspect       // oldest first
	allSince uint64          // an entry up to which it is not known what was suspect
}

type suspect struct {
	key   hot.Key
	entry uint64
}

// note takes a share and its vote, and reports whether the vote must not be passed on.
func (s *suspects) note(share *protocol.Share, vote protocol.Vote, entry uint64) (withheld bool) {
	if vote != protocol.Absent && (len(s.queue) == 0 || !s.anyOf(share.Inputs) && !s.anyOf(share.Outputs)) {
		return false
	}
	if len(s.queue) > maxSuspectHashes {
		*s = suspects{allSince: entry}
	}
	for _, h := range slices.Concat(share.Inputs, share.Outputs) {
		s.since.Put(hot.KeyOf(h[:]), entry)
		s.queue = append(s.queue, suspect{hot.KeyOf(h[:]), entry})
	}
	return true
}

func (s *suspects) anyOf(hashes []protocol.Hash) bool {
	for i := range hashes {
		if _, found := s.since.Get(hot.KeyOf(hashes[i][:])); found {
			return true
		}
	}
	return false
}

// cover reports whether any of some hashes is suspect, or may be.
func (s *suspects) cover(hashes []protocol.Hash, borneOut uint64) bool {
	return s.allSince > borneOut || s.anyOf(hashes)
}

// clear forgets what became suspect up to an entry at which the replica's record has been borne out.
func (s *suspects) clear(borneOut uint64) {
	for ; len(s.queue) > 0 && s.queue[0].entry <= borneOut; s.queue = s.queue[1:] {
		if last, _ := s.since.Get(s.queue[0].key); last == s.queue[0].entry {
			s.since.Delete(s.queue[0].key)
		}
	}
}

// tellOwnSite passes the votes among some receipts to this site's replica of their coordinator.
func (s *Shard) tellOwnSite(coordinator protocol.Node, receipts []protocol.Receipt) {
	to := coordinator.At(s.Self.Site)
	m := &protocol.LocalVotes{Receipts: slices.DeleteFunc(slices.Clone(receipts), func(r protocol.Receipt) bool { return len(r.Votes) == 0 })}
	if s.leader != nil {
		sum := guard.Deep(m)
		s.whenWitnessed(func() {
			sum.Check(guard.Deep(m))
			s.out.PostLocal(to, m)
		})
		return
	}
	s.out.WantEarlyCommits = true
	if s.suspects.allSince > s.record.BorneOut() {
		return
	}
	g := s.group(coordinator.Group)
	for i := range m.Receipts {
		at, _ := g.find(m.Receipts[i].Batch)
		m.Receipts[i].Votes = g.batches[at].votesToPassOn()
	}
	s.out.PostLocal(to, m)
}

// votesToPassOn returns the batch's votes, with Busy in the place of each that is withheld.
func (b *batch) votesToPassOn() []protocol.Vote {
	if len(b.withheld) == 0 {
		return b.votes
	}
	votes := slices.Clone(b.votes)
	for _, share := range b.withheld {
		votes[share] = protocol.Busy
	}
	return votes
}
