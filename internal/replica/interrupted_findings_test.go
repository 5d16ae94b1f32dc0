//go:build findings

package replica

import (
	"testing"

	"kestrel.example/kestrel/internal/timing"
)

// This is what is left of bug 197.
func TestAPollThatKeepsBeingInterruptedEndsWithinTenSeconds(t *testing.T) {
	interruptPoll(t, timing.Recover)
}
