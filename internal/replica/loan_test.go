package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica/directory"
)

func TestTrapB15ALentCheckpointOutlivesLaterOnes(t *testing.T) {
	g := newGroup(t)
	borrow := func(least uint64) (loan directory.Loan) {
		g.await(10*time.Second, "a loan", func() bool {
			var err error
			loan, err = g.a.Lender().Lend("backup", least)
			return err == nil
		})
		g.Run(2 * pastTheLog)
		return loan
	}
	g.Run(time.Second)
	first := borrow(10)
	head := first.Blobs[len(first.Blobs)-1]
	g.require(g.a.head() != head, "no later checkpoint was saved")
	for _, blob := range first.Blobs {
		g.require(g.a.sound(blob) && g.a.Lender().Renew("backup", blob) == nil, "%v is not kept", blob)
	}
	borrow(first.At.Index + 1)
	g.require(!g.a.sound(head), "a loan that has been replaced is kept still")
}

func TestAnyThreeReplicasTellABackupOfEveryCommittedEntry(t *testing.T) {
	g := newGroup(t)
	for range 200 {
		g.Run(7 * time.Millisecond)
		var applied, saved []uint64
		for _, n := range g.nodes {
			span, err := n.Lender().KeepLog("backup", 0)
			g.require(err == nil, "%s answers %v", n, err)
			applied, saved = append(applied, span.Applied), append(saved, span.Saved)
		}
		slices.Sort(saved)
		g.require(saved[2] >= slices.Max(applied), "they have applied %v, and say that they have saved %v", applied, saved)
	}
}

// Bug 2320. The checkpoint of d is older than the swap, so it learns again from its log that c has another identity.
func TestAReplicaTellsABackupNotToCountItWhileItReplays(t *testing.T) {
	g := newGroup(t)
	g.Run(time.Second)
	g.wipe(g.c)
	g.awaitHealth(10*time.Second, g.c)
	g.await(10*time.Second, "the swap", func() bool { return g.d.members().Voters.Has(g.c.id()) })
	g.Run(100 * time.Millisecond)
	g.crash(g.d)
	g.start(g.d)
	g.d.applyAt = math.MaxInt64 // its machine is slow
	g.Run(time.Second)
	span, err := g.d.Lender().KeepLog("backup", 0)
	g.require(err == nil && !span.Voters.Has(g.c.id()) && span.Unproven, "d answers %+v, %v while it replays", span, err)
	g.d.host.Do(func() { g.d.applyAt = 0 })
	g.Run(time.Second)
	span, err = g.d.Lender().KeepLog("backup", 0)
	g.require(err == nil && span.Voters.Has(g.c.id()) && !span.Unproven, "d answers %+v, %v", span, err)
}
