package replica

import (
	"slices"

	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Remains are what a retired replica could have said in an election.
type Remains struct {
	ID        peers.ID         `json:"id"`
	Since     storage.Position `json:"since"` // the nonce by which it was proven, or zero
	Barred    bool             `json:"barred"`
	Committed uint64           `json:"committed"`
	Last      storage.Position `json:"last"`
	// Members has each configuration that may be in force at the end of its log. It is empty if damage has hidden them.
	Members []peers.Members `json:"members"`
	Nonces  peers.Nonces    `json:"nonces"`
}

// Retire bars a stopped replica's directory for good, and returns what it holds. The caller closes the log.
func Retire(dir storage.FS, cfg Config) (Remains, *storage.Log, error) {
	cfg.Limits = cfg.Limits.orDefaults()
	c, err := newDirectory(&Replica{env: stoppedClock{}, cfg: cfg}, dir).Retire()
	if err != nil {
		return Remains{}, nil, err
	}
	proof := c.Log.Proof()
	r := Remains{ID: peers.ID(c.ID), Since: proof.Since, Barred: proof.Barred, Committed: c.Hard.Commit, Last: c.Tail.Last()}
	saved, _ := parseMembers(c.Members)
	if r.Members, r.Nonces = consensus.AtRest(saved.Members, saved.nonces, c.Tail, r.Committed); c.Lost(c.Tail.After.Index) {
		r.Members = nil
	}
	// No nonce can commit now, so it adopts its last one, if a durable anchor claims that or the operator has vouched; see package rejoin.
	if last := r.Nonces.Last(r.ID); proof.Vouched || r.Since != (storage.Position{}) && slices.Contains(proof.Claims[:], last.Incarnation) {
		r.Since = last.At
	}
	return r, c.Log, nil
}

// CouldBeElected reports whether some retired replicas could have elected this one, whose log then has every entry that was
// ever committed. That takes three proven voters, or all five with three not barred. The operator's word proves those that are not barred.
func (r *Remains) CouldBeElected(retired []*Remains, vouched func(peers.ID) bool) bool {
	votes := func(counts func(*Remains) bool) func(peers.ID) bool {
		return func(id peers.ID) bool {
			return slices.ContainsFunc(retired, func(voter *Remains) bool { return voter.ID == id && !r.Last.Before(voter.Last) && counts(voter) })
		}
	}
	present, unbarred := votes(func(*Remains) bool { return true }), votes(func(v *Remains) bool { return !v.Barred })
	proven := votes(func(v *Remains) bool { return !v.Barred && (v.Since == r.Nonces.Last(v.ID).At || vouched(v.ID)) })
	return len(r.Members) > 0 && !slices.ContainsFunc(r.Members, func(m peers.Members) bool {
		absent := slices.ContainsFunc(slices.Concat(m.Voters[:], m.Outgoing[:]), func(id peers.ID) bool { return id != 0 && !present(id) })
		return !m.HasQuorum(proven) && (absent || !m.HasQuorum(unbarred))
	})
}
