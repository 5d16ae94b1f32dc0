package model

import "math"

// A clause is one part of the rule, which a world may lack.
type clause uint8

const (
	nothing            clause = iota
	anchorCheck               // a disk that is behind its anchor loses its proof
	anchorFirst               // the anchor is written before the promise leaves
	provenVotes               // only proven votes count among three
	provenAcks                // likewise for acknowledgements
	fifthVote                 // four sites do not elect
	fifthAck                  // nor commit
	nonceCommitted            // holding the nonce proves nothing until it commits
	commitsTerm               // a replica first saves the term in which its nonce committed
	knownVoters               // the five votes are from incarnations that began before the candidacy
	namedHolders              // the five acknowledgements are from incarnations that the log names
	freshIncarnation          // the incarnation is not kept on the disk, so it does not come back with it
	voteFence                 // a candidate counts a vote as proven only by its own log's last nonce for that voter
	ackFence                  // another incarnation's nonce ends a replica's proof
	fenceByEquality           // a proof is by one nonce, and not as of any later position
	voteForOneLife            // a vote is not repeated for another life of the same candidate
	evidence                  // five sites decide only if three are not barred
	noStandIns                // an empty disk counts as away
	limitedClaims             // a replica adopts only the nonces of incarnations that it has claimed
	requestFollowsLast        // a nonce is logged only for an incarnation that has seen the one before
	anchorMovesOn             // once an old directory is proven, the anchor gives up the true disk's record

	// These two are the operator's part.
	trueWord
	anchorNotCloned
)

// A world is a rule, and the bounds of what can happen to it.
type world struct {
	budget
	stale   uint8 // sites that may be reverted and not yet proven again, or cloned, at one time
	without clause
}

func (w *world) has(c clause) bool { return w.without != c }

// weigh is the heart of the rule: a replica counts as proven only in a log whose last nonce for its site is the one that proves it.
func (w *world) weigh(s *state, t *site, r *replica, log entry, fence clause) weight {
	switch {
	case r.proven && (!w.has(fence) || !w.fences(s, s.lastNonce(t, log), r)):
		return proven
	case r.empty && w.has(noStandIns):
		return absent
	case r.barred:
		return barred
	}
	return unproven
}

func (w *world) fences(s *state, nonce entry, r *replica) bool {
	if w.has(fenceByEquality) {
		return r.since != nonce
	}
	return s.older(r.since, nonce)
}

// decides is the quorum: three proven sites, or all five of which three are not barred.
func (w *world) decides(count [proven + 1]int, fifth clause) bool {
	all := count[absent] == 0 || count[absent] == 1 && !w.has(fifth)
	return count[proven] >= majority || all && (count[unproven]+count[proven] >= majority || !w.has(evidence))
}

// vote reports whether the replica grants its vote, which it then sends.
func (w *world) vote(s *state, t *site, r *replica, number uint8) bool {
	b := &s.ballots[number]
	if b.won() || r.term > b.term || s.older(b.base, r.log) {
		return false
	}
	if votedForAnother := r.term == b.term && r.vote != 0 && r.vote != number; votedForAnother && w.has(voteForOneLife) {
		return false
	}
	r.term, r.vote = b.term, number
	sent := w.weigh(s, t, r, b.base, voteFence)
	if sent == unproven && !w.has(provenVotes) {
		sent = proven
	}
	if sent == proven || r.incarnation <= t.known[number] || !w.has(knownVoters) {
		t.votes[number] = max(t.votes[number], sent)
	}
	var count [proven + 1]int
	for i := range s.sites {
		count[s.sites[i].votes[number]]++
	}
	if w.decides(count, fifthVote) {
		b.length = 1
		for i := range s.sites { // what no longer matters must not tell states apart
			s.sites[i].votes[number], s.sites[i].known[number] = absent, 0
		}
	}
	return true
}

// receive reports whether the replica saves a leader's log up to an entry, which it then acknowledges.
func (w *world) receive(s *state, t *site, r *replica, number uint8, last entry) bool {
	b := &s.ballots[number]
	if r.term > b.term {
		return false
	}
	if r.term < b.term {
		r.term, r.vote = b.term, 0
	}
	held := s.entriesOf(r.log).has(last)
	if !held {
		r.log = last
	}
	if last.ballot() != number {
		return !held // or it would only raise the term, which takes choices away
	}
	w.stepProof(s, t, r)
	sent := w.weigh(s, t, r, r.log, ackFence)
	if sent == unproven && !w.has(provenAcks) {
		sent = proven
	}
	for e := entryOf(number, b.committed); e <= last; e++ {
		if sent == proven || t.named[s.lastNonce(t, e)] == r.incarnation || !w.has(namedHolders) {
			t.acks[e] = max(t.acks[e], sent)
		}
		w.countAcks(s, e)
	}
	return true
}

func (w *world) countAcks(s *state, e entry) {
	var count [proven + 1]int
	for i := range s.sites {
		count[s.sites[i].acks[e]]++
	}
	if w.decides(count, fifthAck) {
		s.ballots[e.ballot()].committed = e.place() + 1
		for i := range s.sites {
			clear(s.sites[i].acks[entryOf(e.ballot(), 0) : e+1])
		}
	}
}

// mayLogNonce reports whether a leader has a request for which it would log a nonce. The request may be of an incarnation that is long dead.
func (w *world) mayLogNonce(s *state, t *site, number, incarnation uint8) bool {
	last, asked := s.lastNonce(t, s.tip(number)), t.asked[incarnation]
	return t.named[last] != incarnation && (asked.has(last) || asked != 0 && !w.has(requestFollowsLast))
}

// stepProof brings a replica's proof up to date with its log, as rejoin's Step does. The replica learns of each commit at once.
func (w *world) stepProof(s *state, t *site, r *replica) {
	if !r.runs || r.empty || t.newest == 0 {
		return
	}
	last := s.lastNonce(t, r.log)
	switch named := t.named[last]; {
	case named == r.incarnation && w.provesNonce(s, r, last):
		r.proven, r.since, r.claims, r.barred, r.forgot = true, last, 0, false, false
	case !r.proven || !w.fences(s, last, r):
	case r.claims>>named&1 == 1 || r.claims != 0 && !w.has(limitedClaims):
		r.since = last
	case w.has(ackFence):
		t.loseProof(r)
	}
	if !r.proven || r.claims != 0 {
		t.asked[r.incarnation] |= 1 << last
	}
}

func (w *world) provesNonce(s *state, r *replica, nonce entry) bool {
	term := r.term
	if !w.has(commitsTerm) {
		term = math.MaxUint8
	}
	return s.committedBy(term).has(nonce) || !w.has(nonceCommitted)
}

func (t *site) beginIncarnation(r *replica) {
	t.newest++
	r.incarnation = t.newest
}

func (t *site) loseProof(r *replica) {
	t.beginIncarnation(r)
	r.proven, r.since, r.claims = false, origin, 0
}

// bootOnDurableAnchor begins an incarnation that continues the last. It relies on the anchor at once, which allows more than waiting does.
func (t *site) bootOnDurableAnchor(r *replica) {
	if t.beginIncarnation(r); r.proven {
		r.claims |= 1<<t.named[r.since] | 1<<r.incarnation
	}
}

// takeWord is the operator's word, for a replica that has heard of a peer's log.
func (w *world) takeWord(s *state, t *site, r *replica, peers entry) {
	r.proven, r.since = true, s.lastNonce(t, r.log)
	r.claims = 1<<t.named[r.since] | 1<<t.named[s.lastNonce(t, peers)] | 1<<r.incarnation
	if !w.has(fenceByEquality) {
		r.since = peers
	}
}
