package model

import "fmt"

type kind uint8

const (
	stand   kind = iota // a candidate with some log stands in some term, and the replica casts the first vote
	vote                // in a ballot
	receive             // the log of a ballot's leader, up to some entry
	pay                 // a ballot's leader makes an entry, and the replica is the first to receive it
	nonce               // likewise, for an incarnation of some site
	offer               // the replica takes a newer log from a peer, and acknowledges it to nobody
	vouch               // when the replica has heard of some log
	reboot
	durableBoot
	powerCut
	revert
	restore
	clone
	mountEmpty
	mountOld
	mountTrue
)

var faultTexts = map[kind]string{
	vouch: "is vouched for", reboot: "reboots", durableBoot: "reboots with a durable anchor", powerCut: "reboots with all the others",
	revert: "goes back without a trace", restore: "goes back, and is barred", clone: "is cloned",
	mountEmpty: "starts on an empty directory", mountOld: "starts on an old directory, and is barred", mountTrue: "gets its true disk back",
}

// A step is one thing that happens to one replica.
type step struct {
	kind            kind
	site, copy      uint8
	ballot, term    uint8
	log             entry
	of, incarnation uint8
	forgetful       bool // the replica then dies before its anchor is written, and its disk goes back one step
}

func spend(used *uint8, limit uint8) bool { *used++; return *used <= limit }

// take makes a step. If that is not possible it says so, and the state is spoilt.
func (w *world) take(s *state, p step) (possible bool) {
	t := &s.sites[p.site]
	r := &t.copies[p.copy]
	before := *r
	if p.kind < vouch {
		possible = w.follow(s, t, r, p)
	} else {
		possible = w.strike(s, t, r, p)
	}
	if p.forgetful {
		*r, possible = before, possible && spend(&s.used.reverts, w.reverts)
	}
	if !before.runs || !possible || s.staleSites() > w.stale {
		return false
	}
	for i := range s.sites {
		t := &s.sites[i]
		w.stepProof(s, t, &t.copies[0])
		w.stepProof(s, t, &t.copies[1])
		if s.used.entries == w.entries { // no request can be granted any more
			clear(t.asked[:])
		}
	}
	return true
}

// follow makes a step of the protocol.
func (w *world) follow(s *state, t *site, r *replica, p step) bool {
	if r.proven && w.has(anchorMovesOn) { // it may have learnt of its proof only now
		r.standsIn = false
	}
	switch b := &s.ballots[p.ballot]; p.kind {
	case stand:
		if !s.exists(p.log) || s.termOf(p.log) >= p.term || !spend(&s.used.elections, w.elections) {
			return false
		}
		s.ballots[s.used.elections] = ballot{term: p.term, base: p.log}
		for i := range s.sites {
			s.sites[i].known[s.used.elections] = s.sites[i].newest
		}
		return w.vote(s, t, r, s.used.elections)
	case vote:
		return w.vote(s, t, r, p.ballot)
	case receive:
		return b.won() && s.entriesOf(s.tip(p.ballot)).has(p.log) && w.receive(s, t, r, p.ballot, p.log)
	case offer:
		newer := s.exists(p.log) && s.older(r.log, p.log)
		r.log = p.log
		return newer && s.termOf(p.log) < r.term
	default:
		if !b.won() || b.length == entriesPerTerm || !spend(&s.used.entries, w.entries) {
			return false
		}
		if of := &s.sites[p.of]; p.kind == nonce {
			if !w.mayLogNonce(s, of, p.ballot, p.incarnation) {
				return false
			}
			of.named[s.tip(p.ballot)+1] = p.incarnation
		}
		b.length++
		return w.receive(s, t, r, p.ballot, s.tip(p.ballot))
	}
}

// strike makes a step that is a fault, or the operator's doing.
func (w *world) strike(s *state, t *site, r *replica, p step) bool {
	used, first := &s.used, replica{runs: true, term: 1}
	switch p.kind {
	case vouch:
		wanted, truthful := !r.proven && !r.barred, !r.forgot && !t.cloned
		w.takeWord(s, t, r, p.log)
		return wanted && (truthful || !w.has(trueWord)) && spend(&used.words, w.words)
	case reboot:
		t.loseProof(r)
		return spend(&used.reboots, w.reboots)
	case durableBoot:
		t.bootOnDurableAnchor(r)
		return spend(&used.durableBoots, w.durableBoots)
	case powerCut:
		for i := range s.sites {
			s.sites[i].loseProof(&s.sites[i].copies[0])
		}
		return spend(&used.powerCuts, w.powerCuts)
	case revert:
		w.goBack(t, r, false)
		return spend(&used.reverts, w.reverts)
	case restore:
		w.goBack(t, r, true)
		return spend(&used.restores, w.restores)
	case clone:
		again := t.cloned
		if t.cloned, t.copies[1] = true, *r; w.has(anchorNotCloned) {
			t.copies[1] = first
		}
		t.bootOnDurableAnchor(&t.copies[1])
		return !again && spend(&used.clones, w.clones)
	case mountEmpty:
		t.unmounted, *r = *r, first
		r.empty, r.barred = true, true
		t.loseProof(r)
		return spend(&used.emptyMounts, w.emptyMounts)
	case mountOld:
		t.unmounted = *r
		w.goBack(t, r, true)
		r.standsIn = true
		return spend(&used.oldMounts, w.oldMounts)
	}
	standIn := *r
	if *r, t.unmounted = t.unmounted, (replica{}); !standIn.empty { // which has an anchor of its own
		t.loseProof(r)
		r.barred, r.forgot = r.barred || !standIn.standsIn, true
	}
	return r.runs
}

// goBack goes to the very beginning. Old messages can then bring the replica to any later state that it had.
func (w *world) goBack(t *site, r *replica, evident bool) {
	r.term, r.vote, r.log = 1, 0, origin
	r.forgot, r.barred, r.empty = true, evident, false
	if !w.has(freshIncarnation) && r.incarnation > 0 {
		r.proven, r.since = false, origin
	} else if w.has(anchorCheck) {
		t.loseProof(r)
	}
}

// steps appends those that may be possible. Of sites that are alike, only the first takes any.
func (w *world) steps(s *state, list []step) []step {
next:
	for i := range uint8(sites) {
		for earlier := range i {
			if s.sites[earlier] == s.sites[i] {
				continue next
			}
		}
		for j, r := range s.sites[i].copies {
			if !r.runs {
				continue
			}
			add := func(wanted bool, p step) {
				if p.site, p.copy = i, uint8(j); wanted {
					list = append(list, p)
				}
				if p.forgetful = true; wanted && p.kind <= pay && !w.has(anchorFirst) {
					list = append(list, p)
				}
			}
			for number := range s.used.elections + 1 {
				w.stepsOfBallot(s, &r, number, add)
			}
			u, mounted := &s.used, !s.sites[i].unmounted.runs
			add(u.reboots < w.reboots, step{kind: reboot})
			add(u.durableBoots < w.durableBoots, step{kind: durableBoot})
			add(u.reverts < w.reverts, step{kind: revert})
			add(u.restores < w.restores, step{kind: restore})
			if j == 0 {
				add(u.powerCuts < w.powerCuts && i == 0, step{kind: powerCut})
				add(u.clones < w.clones, step{kind: clone})
				add(u.emptyMounts < w.emptyMounts && mounted, step{kind: mountEmpty})
				add(u.oldMounts < w.oldMounts && mounted, step{kind: mountOld})
				add(!mounted, step{kind: mountTrue})
			}
		}
	}
	return list
}

// stepsOfBallot leaves out some steps in the last term. A replica that has voted in it, or follows its leader, can harm nobody.
// What it then saves matters only if that can prove it, and so make room for another fault. This makes a search several times smaller.
func (w *world) stepsOfBallot(s *state, r *replica, number uint8, add func(wanted bool, p step)) {
	b, u, lastTerm := s.ballots[number], &s.used, w.elections+1
	roomMatters := w.staleFaults() > w.stale && u.staleFaults() < w.staleFaults()
	for e := entryOf(number, 0); e < entryOf(number, b.length); e++ {
		for term := max(b.term+1, r.term); term <= lastTerm && u.elections < w.elections; term++ {
			add(!s.older(e, r.log), step{kind: stand, term: term, log: e})
		}
		mayVote := r.term < lastTerm || r.vote == 0
		add(s.older(r.log, e) && b.term < r.term && (roomMatters || mayVote), step{kind: offer, log: e})
		add(u.words < w.words && !r.proven, step{kind: vouch, log: e})
	}
	if r.term > b.term || !b.won() {
		add(r.term <= b.term, step{kind: vote, ballot: number})
		return
	}
	matters := roomMatters || b.term < lastTerm
	for e := s.tip(number); e != origin; e = s.parent(e) {
		mayVoteForRival := r.term < lastTerm && w.elections > 1
		add(matters || e.ballot() == number || mayVoteForRival, step{kind: receive, ballot: number, log: e})
	}
	if u.entries == w.entries || !matters {
		return
	}
	add(b.term < lastTerm, step{kind: pay, ballot: number})
	for of := range uint8(sites) {
		for incarnation := uint8(1); incarnation <= s.sites[of].newest; incarnation++ {
			add(w.mayLogNonce(s, &s.sites[of], number, incarnation), step{kind: nonce, ballot: number, of: of, incarnation: incarnation})
		}
	}
}

// replay makes the steps of a run, as far as they are possible, and tells each in words.
func (w *world) replay(run []step) (story []string, done harm) {
	s := founded()
	for _, p := range run {
		before := s
		if !w.take(&s, p) {
			return story, before.harm()
		}
		story = append(story, p.describe(&s)+decisions(&before, &s))
	}
	return story, s.harm()
}

func (s *state) name(e entry) string { return fmt.Sprintf("%d.%d", s.termOf(e), e.place()) }

// describe is given the state after the step.
func (p step) describe(s *state) string {
	text, number := faultTexts[p.kind], p.ballot
	if p.kind == stand {
		number = s.used.elections
	}
	switch b := s.ballots[number]; p.kind {
	case stand, vote:
		text = fmt.Sprintf("votes in term %d for candidate %d, whose log ends at %s", b.term, number, s.name(b.base))
	case receive:
		text = fmt.Sprintf("saves up to %s for the leader of term %d", s.name(p.log), b.term)
	case pay:
		text = fmt.Sprintf("saves %s, a payment", s.name(s.tip(number)))
	case nonce:
		text = fmt.Sprintf("saves %s, the nonce of %c's incarnation %d", s.name(s.tip(number)), 'a'+p.of, p.incarnation)
	case offer:
		text = fmt.Sprintf("takes the log up to %s from a peer", s.name(p.log))
	}
	if p.forgetful {
		text += ", dies before its anchor is written, and goes back"
	}
	return fmt.Sprintf("%c%s %s", 'a'+p.site, [...]string{"", "'s clone"}[p.copy], text)
}

func decisions(before, after *state) (text string) {
	for i, b := range after.ballots {
		if b.won() && !before.ballots[i].won() {
			text += ": elected"
		} else if b.committed > before.ballots[i].committed {
			text += ": committed " + after.name(entryOf(uint8(i), b.committed-1))
		}
	}
	return text
}
