//go:build long || tooling

package replica

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Each silence sends e to another peer, but no peer has failed to supply the blob.
func TestAFillOutlastsALinkThatKeepsStalling(t *testing.T) {
	t.Parallel()
	const silence, spell = 2 * time.Second, blobTime / 8
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	g.drop(func(_, _ *node, m message) bool {
		_, isPiece := asPiece(m)
		return isPiece && g.Now()%(silence+spell) < silence
	})
	g.awaitOwedBlob(time.Minute, g.e)
	g.awaitFill(20*fillTime, g.e)
}

func TestAFillEndsThoughItsRateAllowsOnePieceInSeconds(t *testing.T) {
	t.Parallel()
	g := longHistory(t)
	g.limits.ChunkBytes = g.archiveBytes / 8
	g.limits.TransferBytesPerSecond = g.limits.ChunkBytes / 2
	g.wipe(g.e)
	g.await(time.Minute, "e to load", func() bool { return g.e.toy != nil })
	deadline := g.Now() + 10*fillTime
	g.awaitOwedBlob(time.Minute, g.e)
	g.awaitFill(deadline-g.Now(), g.e)
}

func TestABlobThatNoPeerSuppliesStaysOwedAndHoldsUpNoOther(t *testing.T) {
	g := longHistory(t)
	g.wipeAndRejoin(g.e)
	withheld := g.e.absentArchive()[1]
	g.drop(func(_, _ *node, m message) bool {
		p, isPiece := asPiece(m)
		return isPiece && p.Blob == withheld
	})
	g.Run(fillTime)
	g.require(g.e.fills() && slices.Equal(g.e.absentArchive(), []storage.Blob{withheld}), "e lacks %v", g.e.absentArchive())
	g.Filter = nil
	g.awaitFill(fillTime/4, g.e)
}

func TestWipingEachSiteAsSoonAsTheLastVotesLosesNothing(t *testing.T) {
	g := longHistory(t)
	for _, n := range g.nodes {
		g.wipe(n)
		g.awaitHealth(fillTime, n)
	}
	for _, n := range g.nodes {
		g.awaitFill(fillTime, n)
	}
}

func TestAFillOutlastsRefusalsBetweenItsPieces(t *testing.T) {
	const piecesInATurn = 4
	g := longHistory(t)
	g.wipeAndRejoin(g.d, g.e)
	sent := 0
	g.drop(func(from, to *node, m message) bool {
		_, isPiece := asPiece(m)
		if frame, _ := m.(fileFrame); from == g.e && to != g.a && protocol.KindOf(frame) == protocol.KindRaftBulk {
			sent = 0 // e has turned to another peer
		} else if isPiece && from == g.a && to == g.e {
			sent++
			return sent > piecesInATurn
		}
		return isPiece // so d refuses, and b and c are silent
	})
	g.awaitOwedBlob(2*time.Minute, g.e)
}
