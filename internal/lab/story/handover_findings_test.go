//go:build long && findings

package story

import (
	"testing"
	"time"
)

// See journal/bugs/101-slow-hand-over.md.
func TestPlannedHandOverDelaysNoPaymentByMuch(t *testing.T) {
	handOverUnderLoad(t, 250*time.Millisecond)
}
