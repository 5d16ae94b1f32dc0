//go:build long && findings

package story

import (
	"testing"
	"time"
)

func TestAShardThatGetsNoOrdersMovesNoCoordinator(t *testing.T) {
	payBesideASiteThatGetsNoOrders(t, 2500*time.Millisecond, 0)
}
