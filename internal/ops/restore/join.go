package restore

import (
	"kestrel.example/kestrel/internal/protocol"
)

// LacksAShare is the verdict on a proven payment of which a shard's log ends too soon, and that nobody has claimed.
const LacksAShare Verdict = "a shard's log lacks its share, and nobody has claimed it"

// joined is the payments that the logs hold.
type joined struct {
	// proven are those outside the cut, in the order of their logs. One that lacks a share has [LacksAShare], and the hashes that are known.
	proven          []*payment
	inCut, rejected map[protocol.Tag]bool
	// kept are the shares that a Resolve has confirmed, of batches whose Admits come after their logs' ends.
	kept []protocol.Share
}

// What the shards say of one attempt.
type standing struct {
	protocol.Swap
	incomplete bool // a share is not known
	doubted    bool // a vote is not known to be yes, or a Resolve has undone its share
	kept       bool
	voteNumber uint64
	keptNumber uint64
}

// join puts each Admit together with its Prepares.
//
// An attempt is proven if a Decide or a Resolve confirms it, whatever votes the replay has cast. It is also proven if its Admit
// accepted it and all its votes are yes, since the answer leaves before the Decide. Any other Decide outranks those votes.
func (e *evidence) join(audit uint64) joined {
	j := joined{inCut: map[protocol.Tag]bool{}, rejected: map[protocol.Tag]bool{}}
	claimed, admitted := map[protocol.Tag]bool{}, map[partName]bool{}
	for _, c := range e.claims {
		claimed[c.Tag] = true
	}
	for _, a := range e.admits {
		for i, s := range e.standings(a, admitted) {
			attempt, number := a.attempts[i], s.voteNumber
			switch {
			case attempt.Confirmed:
				number = attempt.Number
			case attempt.Undecided && s.kept:
				number = s.keptNumber
			case attempt.Rejected && claimed[attempt.Tag]:
				j.rejected[attempt.Tag] = true
				continue
			case !attempt.Undecided || s.doubted || len(s.Inputs)+len(s.Outputs) == 0:
				continue
			}
			if number < audit {
				j.inCut[attempt.Tag] = true
				continue
			}
			p := &payment{Swap: s.Swap, change: a.changes[uint32(i)]}
			if p.Ref, p.Order = attempt.Ref, attempt.Order; s.incomplete {
				p.verdict = LacksAShare
			}
			j.proven = append(j.proven, p)
		}
	}
	for name, p := range e.parts {
		for i, r := range p.resolutions {
			if r.keep && r.number >= audit && !admitted[name] {
				j.kept = append(j.kept, p.Shares[i])
			}
		}
	}
	return j
}

// standings requires every part that an Admit names, since a payment that lacks one may balance by chance.
func (e *evidence) standings(a admit, admitted map[partName]bool) []standing {
	standings := make([]standing, len(a.attempts))
	for _, of := range a.shards {
		name := partName{a.coordinator, of.shard, a.batch}
		p := e.parts[name]
		admitted[name] = true
		for share, attempt := range of.attempts {
			s := &standings[attempt]
			if p == nil || len(p.Votes) != len(of.attempts) {
				s.incomplete, s.doubted = true, true
				continue
			}
			hashes, r := p.Shares[share], p.resolutions[share]
			s.Inputs, s.Outputs = append(s.Inputs, hashes.Inputs...), append(s.Outputs, hashes.Outputs...)
			s.incomplete = s.incomplete || hashes.Len() == 0
			s.doubted = s.doubted || p.Votes[share] != protocol.Yes || hashes.Len() == 0 || r.made && !r.keep
			if s.voteNumber = max(s.voteNumber, p.Number); r.keep {
				s.kept, s.keptNumber = true, r.number
			}
		}
	}
	return standings
}
