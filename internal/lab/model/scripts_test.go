package model

import (
	"slices"
	"strings"
	"testing"
)

const siteA, siteB, siteC, siteD, siteE = 0, 1, 2, 3, 4

// at makes the same step at each of some sites.
func (p step) at(sites ...uint8) (run []step) {
	for _, p.site = range sites {
		run = append(run, p)
	}
	return run
}

// requireClause replays a run that must do harm in a world, and none once that has its clause back.
func requireClause(t *testing.T, w world, parts ...[]step) {
	t.Helper()
	run := slices.Concat(parts...)
	if story, done := w.replay(run); done == safe {
		t.Errorf("without the clause, %d of %d steps are possible, and do no harm:\n%s", len(story), len(run), strings.Join(story, "\n"))
	}
	w.without = nothing
	if story, done := w.replay(run); done != safe {
		t.Errorf("with the whole rule, %s:\n%s", done, strings.Join(story, "\n"))
	}
}

// The three holders of a payment go back one after another, and each then votes for a candidate that stood before.
func TestFiveVotersMustHaveBeenAliveAtOneMoment(t *testing.T) {
	payment, nonceOfA := entryOf(0, 1), entryOf(2, 1)
	requireClause(t, world{budget{elections: 2, entries: 2, reverts: 3}, 2, knownVoters},
		step{kind: pay}.at(siteA), step{kind: receive, log: payment}.at(siteB, siteC),
		step{kind: stand, term: 2}.at(siteD), step{kind: revert}.at(siteA), step{kind: vote, ballot: 1}.at(siteE, siteA),
		step{kind: stand, term: 3, log: payment}.at(siteB), step{kind: vote, ballot: 2}.at(siteC, siteE),
		step{kind: nonce, ballot: 2, of: siteA, incarnation: 1}.at(siteB), step{kind: receive, ballot: 2, log: nonceOfA}.at(siteC, siteE, siteA),
		step{kind: revert}.at(siteB, siteC), step{kind: vote, ballot: 1}.at(siteB, siteC),
	)
}

// A true word is dated by an entry of term 2 that never commits. A later clone's nonce is of term 1, and commits in term 3.
func TestAWordMustNotOutrankALaterNonceOfAnOlderTerm(t *testing.T) {
	dating, clonesNonce, third, payment := entryOf(1, 0), entryOf(0, 1), entryOf(2, 0), entryOf(2, 1)
	requireClause(t, world{budget{elections: 3, entries: 2, reboots: 1, words: 1, clones: 1}, 1, fenceByEquality},
		step{kind: stand, term: 2}.at(siteB), step{kind: vote, ballot: 1}.at(siteD, siteE),
		step{kind: reboot}.at(siteA), step{kind: vouch, log: dating}.at(siteA), step{kind: clone}.at(siteA),
		step{kind: nonce, of: siteA, incarnation: 2}.at(siteC),
		step{kind: stand, term: 3, log: clonesNonce}.at(siteC), step{kind: vote, ballot: 2}.at(siteD, siteE),
		step{kind: receive, ballot: 2, log: third}.at(siteC, siteD, siteE),
		step{kind: pay, ballot: 2}.at(siteC), step{kind: receive, ballot: 2, log: payment}.at(siteD),
		step{kind: receive, copy: 1, ballot: 2, log: payment}.at(siteA),
		step{kind: stand, term: 4, log: third}.at(siteE), step{kind: vote, ballot: 3}.at(siteB, siteA),
	)
}

// Three sites in turn start on old directories, which are proven and then commit alone. Their true disks come back together.
func TestATrueDiskMustBeBarredOnceItsStandInWasProven(t *testing.T) {
	var proving []step
	for site := range uint8(majority) {
		proving = slices.Concat(proving, step{kind: mountOld}.at(site), step{kind: nonce, of: site, incarnation: 1}.at(siteE),
			step{kind: receive, log: entryOf(0, site+1)}.at(siteA, siteB, siteC, siteD))
	}
	nonces := entryOf(0, majority)
	requireClause(t, world{budget{elections: 2, entries: 3, oldMounts: 3}, sites, anchorMovesOn}, proving,
		step{kind: stand, term: 2, log: nonces}.at(siteA), step{kind: vote, ballot: 1}.at(siteB, siteC),
		step{kind: receive, ballot: 1, log: entryOf(1, 0)}.at(siteA, siteB, siteC), step{kind: mountTrue}.at(siteA, siteB, siteC),
		step{kind: stand, term: 3, log: nonces}.at(siteD), step{kind: vote, ballot: 2}.at(siteE, siteA, siteB, siteC),
	)
}
