//go:build long || tooling

package replica

import (
	"testing"
	"time"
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
