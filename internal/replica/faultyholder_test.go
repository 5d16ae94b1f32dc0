package replica

import (
	"testing"
	"time"
)

// Bug 118. The holder's link needs 21 s to carry its log even once.
func TestThreeSoundSitesDoNotWaitLongForAFaultyHoldersLog(t *testing.T) {
	withDurableAnchors(t)
	waitForAFaultyHolder(t, "thin", 250, 10*time.Second)
}
