package replica

import (
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/rejoin"
)

// This file connects package rejoin to the log and to the anchor.

// stepProof keeps the anchor up to date with the proof.
func (r *Replica) stepProof() {
	r.rejoin.Step()
	if proof := r.rejoin.Proof(); proof != r.anchored {
		if err := r.raft.Log().SetProof(proof); err != nil {
			r.env.Fail(err)
		}
		r.anchored = proof
	}
	if own := r.rejoin.Status(); own.Asks {
		r.proposeNonce(&rejoin.NonceRequest{ID: r.self.ID, Incarnation: own.Incarnation, Seen: own.LastNonce})
	}
}

// proposeNonce waits until the nonce could commit, since it fences the earlier incarnation even before then.
func (r *Replica) proposeNonce(request *rejoin.NonceRequest) {
	v := &r.table
	without := func(p *peers.Peer) bool { return v.Heard(p, timing.GiveUp) && !p.Recovering && p.ID != request.ID }
	if r.self.Leads && !r.leadership.HandingOver() && (v.Quorum(!r.self.Recovering, without) || v.AllFive(r.self.Rejoin)) {
		r.raft.Quorum.ProposeNonce(request.ID, request.Incarnation, request.Seen)
	}
}

// Vouch takes the operator's word that this replica's disk has not gone back, and that no copy of it runs. It reports whether it is now proven.
func (r *Replica) Vouch() bool {
	if !r.suspended {
		r.refresh()
		r.rejoin.Vouch()
		r.stepProof()
	}
	return !r.suspended && !r.rejoin.Recovering()
}
