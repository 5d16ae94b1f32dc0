package bench

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/health"
)

func TestStampsAreCountedFromTheFirstReportAndAcrossARestart(t *testing.T) {
	var count checkCount
	for _, stamped := range []uint64{1000, 1200, 30, 50} {
		count.add([]health.Report{{Checker: &health.Checker{Stamped: stamped}}})
	}
	if count.total.Stamped != 250 {
		t.Errorf("counted %+v, want 250 stamps", count.total)
	}
}
