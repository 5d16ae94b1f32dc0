//go:build findings

package coordinator

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// Release 1bac1a95 stopped the clock of pruning while the retention was for ever. See journal/bugs/1724-leads-in-the-operators-tools.md.
func TestAClockOfPruningThatAnEarlierReleaseStoppedCatchesUp(t *testing.T) {
	const day, now = 86400, 1_800_000_000
	e := entry{time: now}
	new(pruner).advance(&e, &ledger{pruneClock: now - 100*day}, protocol.Retention{Seconds: 7 * day, From: now}, time.Second, sinceEpoch(now))
	if kept := (now - e.pruneBefore) / day; kept > 7 {
		t.Errorf("outcomes are kept for %d days, and not 7", kept)
	}
}
