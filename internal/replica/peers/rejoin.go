package peers

import (
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Rejoin is the section that package rejoin fills in.
type Rejoin struct {
	Recovering bool // it is unproven
	Barred     bool // and its disk is a copy, or is known to be old
	Asks       bool // for a nonce, as every replica does that is not proven by a committed one of its own

	// These two are sent only while it asks.
	Incarnation uint64
	LastNonce   storage.Position // for its identity, in its own log

	Since storage.Position // see [storage.Proof]; zero while it is unproven, and sent only in votes
}

// Progress is how far a replica's disk has been seen to be. On a disk that keeps its
// promises, neither the term nor the index ever goes back.
type Progress struct {
	ID          ID
	Life        uint64
	Term, Index uint64
}

// Exceeds reports whether p is further along than other in either respect.
func (p Progress) Exceeds(other Progress) bool { return p.Term > other.Term || p.Index > other.Index }

// Everyone reports whether all the other voters meet a condition, and a quorum of the voters, who may include us, is not barred.
// No other identity stands in for a voter: an empty directory says no more of what that voter holds than silence does.
func (t *Table) Everyone(own Rejoin, meets func(*Peer) bool) bool {
	for _, roster := range [...]Roster{t.Members.Voters, t.Members.Outgoing} {
		for _, id := range roster {
			if p := t.Find(id); id != 0 && id != t.Self && (p.ID != id || !meets(p)) {
				return false
			}
		}
	}
	return t.Quorum(!own.Barred, func(p *Peer) bool { return !p.Barred })
}

// ProvenQuorum reports whether the voters that last said that they are proven, counting us, are a quorum.
func (t *Table) ProvenQuorum(own Rejoin) bool {
	return t.Quorum(!own.Recovering, func(p *Peer) bool { return !p.Recovering })
}

// AllFive reports whether the group has too few proven voters for a quorum, but all five sites have lately answered.
func (t *Table) AllFive(own Rejoin) bool {
	return !t.ProvenQuorum(own) && t.Everyone(own, func(p *Peer) bool { return t.Now-p.AnsweredAt < timing.Recover })
}
