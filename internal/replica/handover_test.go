//go:build long || tooling

package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/consensus"
)

// No disk loses anything. Two leaders fail in turn, so d waits longer before it stands than e, which restarts. e is moving, and so would hand
// over to d as soon as it has won. But d stands with no pre-vote, so b, which is recovering and behind, may not vote for it. Then e would win again.
func TestALeaderDoesNotHandOverBeforeItsMajorityHasRecovered(t *testing.T) {
	withDurableAnchors(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { winAsAnOldHost(t, seed, false) })
		// Without offers nobody else gets e's log before the election, so e is sure to win.
		t.Run(fmt.Sprint(seed, " without offers"), func(t *testing.T) { winAsAnOldHost(t, seed, true) })
	}
}

func winAsAnOldHost(t *testing.T, seed uint64, loseOffers bool) {
	m := newMove(t, seed, 4)
	g := m.g
	m.knows[g.e] = swapping // the new host is restarting, so the step lasts
	g.crash(g.b)
	g.Run(4 * time.Second)
	g.restart(g.a)
	g.await(5*time.Second, "c to lead", g.c.leads)
	g.awaitHealth(time.Second, g.a)
	g.drop(func(_, to *node, m message) bool { return to == g.d && isEntries(m) }) // so that e has the newest log
	g.Run(300 * time.Millisecond)
	g.crash(g.a, g.c)
	g.drop(func(_, _ *node, m message) bool { return loseOffers && is[*consensus.LogOffer](m) })
	g.restart(g.e)
	g.start(g.b)
	g.Run(time.Second)
	g.awaitProgress(2 * time.Minute)
}

// c alone has the newest log, and nobody can get it before the election.
func TestAnOutvotedReplicaThatHasToWinDoesNotLead(t *testing.T) {
	g := newGroup(t)
	heal, condemned, won := g.isolate(g.d, g.e), g.c.toy, false
	g.c.host.Do(func() { g.c.Condemn(errors.New("a sum is wrong")) })
	g.Run(2 * time.Second)
	g.crash(g.a, g.b)
	g.drop(func(_, _ *node, m message) bool { return !won && (isEntries(m) || is[*consensus.LogOffer](m)) })
	heal()
	before := len(g.history)
	g.await(10*time.Second, "progress", func() bool {
		won = won || g.c.own().Leads
		g.require(g.c.toy != condemned || !g.c.leads() && g.c.Candidacy() == 0, "c's machine leads, or c says that it will")
		return len(g.history) > before+20
	})
	g.require(won, "c did not have to win")
}
