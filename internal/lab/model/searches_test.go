//go:build long

package model

import (
	"flag"
	"maps"
	"strings"
	"testing"
)

var large = flag.Bool("large", false, "also make the searches that are too large for CI")

// expect searches each world, and requires that harm is possible in all or in none.
func expect(t *testing.T, harmful bool, worlds map[string]world) {
	t.Parallel()
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run, states := w.explore()
			story, done := w.replay(run)
			t.Logf("%d states\n%s\n%s", states, strings.Join(story, "\n"), done)
			if harmful != (done != safe) {
				t.Errorf("harm is possible: %t, want %t", !harmful, harmful)
			}
		})
	}
}

func TestTheRuleIsSafe(t *testing.T) {
	worlds := map[string]world{
		"two reverts":                          {budget{elections: 1, entries: 2, reverts: 2}, 2, nothing},
		"two reverts and a clone":              {budget{elections: 1, entries: 1, reverts: 2, clones: 1}, 2, nothing},
		"two reverts, a clone, two elections":  {budget{elections: 2, reverts: 2, clones: 1}, 2, nothing},
		"three barred directories":             {budget{elections: 1, entries: 2, restores: 3}, sites, nothing},
		"a power cut and two reverts":          {budget{elections: 1, entries: 1, powerCuts: 1, reverts: 2}, 2, nothing},
		"a reboot and a revert":                {budget{elections: 1, entries: 2, reboots: 1, reverts: 1}, 1, nothing},
		"a word and a clone":                   {budget{elections: 1, entries: 2, reboots: 1, words: 1, clones: 1}, 1, nothing},
		"a durable anchor and a clone":         {budget{elections: 1, entries: 2, durableBoots: 1, clones: 1}, 1, nothing},
		"a clone and three entries":            {budget{elections: 1, entries: 3, clones: 1}, 1, nothing},
		"a revert and two empty directories":   {budget{elections: 1, entries: 1, reverts: 1, emptyMounts: 2}, 1, nothing},
		"three old directories and true disks": {budget{elections: 1, entries: 1, oldMounts: 3}, sites, nothing},
	}
	if *large {
		maps.Copy(worlds, map[string]world{
			"large/two reverts, a clone, two entries":        {budget{elections: 1, entries: 2, reverts: 2, clones: 1}, 2, nothing},
			"large/three reverts, two at a time":             {budget{elections: 1, entries: 2, reverts: 3}, 2, nothing},
			"large/a clone and two elections":                {budget{elections: 2, entries: 1, clones: 1}, 1, nothing},
			"large/two reverts and two elections":            {budget{elections: 2, entries: 1, reverts: 2}, 2, nothing},
			"large/a power cut, three words, two reverts":    {budget{elections: 1, entries: 1, powerCuts: 1, words: 3, reverts: 2}, 2, nothing},
			"large/two clones":                               {budget{elections: 1, entries: 2, clones: 2}, 2, nothing},
			"large/a durable anchor, a clone, three entries": {budget{elections: 1, entries: 3, durableBoots: 1, clones: 1}, 1, nothing},
		})
	}
	expect(t, false, worlds)
}

// The clauses that need larger bounds than can be searched are in scripts_test.go.
func TestEachClauseIsNeeded(t *testing.T) {
	expect(t, true, map[string]world{
		"the anchor's check":               {budget{elections: 1, entries: 1, reverts: 1}, 1, anchorCheck},
		"the anchor before the promise":    {budget{elections: 1, entries: 1, reverts: 1}, 1, anchorFirst},
		"only proven votes":                {budget{elections: 1, entries: 1, reverts: 1}, 1, provenVotes},
		"only proven acknowledgements":     {budget{elections: 1, entries: 1, reverts: 1}, 1, provenAcks},
		"the fifth vote":                   {budget{elections: 1, entries: 1, reverts: 2}, 2, fifthVote},
		"the fifth acknowledgement":        {budget{elections: 1, entries: 2, reverts: 2}, 2, fifthAck},
		"the nonce's commit":               {budget{elections: 1, entries: 2, reverts: 1}, 1, nonceCommitted},
		"the term of the nonce's commit":   {budget{elections: 2, entries: 1, reverts: 1}, 1, commitsTerm},
		"five named holders":               {budget{elections: 1, entries: 2, reverts: 3}, 2, namedHolders},
		"a fresh incarnation":              {budget{elections: 1, entries: 2, reboots: 1, reverts: 1}, 1, freshIncarnation},
		"the fence on votes":               {budget{elections: 1, entries: 2, clones: 1}, 1, voteFence},
		"the fence on acknowledgements":    {budget{elections: 1, entries: 2, clones: 1}, 1, ackFence},
		"a vote for one life":              {budget{elections: 2}, 0, voteForOneLife},
		"heeding evidence":                 {budget{elections: 1, entries: 1, restores: 3}, sites, evidence},
		"an empty disk is away":            {budget{elections: 1, entries: 1, reverts: 1, emptyMounts: 2}, 1, noStandIns},
		"a word's claims are limited":      {budget{elections: 1, entries: 2, reboots: 1, words: 1, clones: 1}, 1, limitedClaims},
		"an anchor's claims are limited":   {budget{elections: 1, entries: 2, durableBoots: 1, clones: 1}, 1, limitedClaims},
		"a request follows the last nonce": {budget{elections: 1, entries: 2, durableBoots: 1, clones: 1}, 1, requestFollowsLast},
	})
}

// These are the limits that the documents state.
func TestWhatTheRuleDoesNotSurvive(t *testing.T) {
	expect(t, true, map[string]world{
		"a false word":                        {budget{elections: 1, entries: 1, reverts: 1, words: 1}, 1, trueWord},
		"a clone that relies on its anchor":   {budget{elections: 1, entries: 1, clones: 1}, 1, anchorNotCloned},
		"three reverts at once":               {budget{elections: 1, entries: 1, reverts: 3}, 3, nothing},
		"two reverts and a clone at once":     {budget{elections: 1, entries: 1, reverts: 2, clones: 1}, 3, nothing},
		"a revert and two barred directories": {budget{elections: 1, entries: 1, reverts: 1, restores: 2}, 3, nothing},
	})
}
