//go:build long && findings

package sim

import "testing"

func TestABacklogForTheProcessorCostsNoLeader(t *testing.T) {
	requirePass(t, Run(257152286418299, Options{}))
}
