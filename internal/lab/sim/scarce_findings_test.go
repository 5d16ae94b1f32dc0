//go:build long && findings

package sim

import "testing"

// Bug 75. The stops leave the busiest leader hardly more processor time than the load needs, so in about one run in five a payment
// waits for over two seconds. Any change shifts which. So seeds are tried until one fails.
func TestNoisyHostsWithScarceProcessorsCostNoLeader(t *testing.T) {
	for seed := range hardestSeeds(60) {
		if requirePass(t, Run(seed, noisyAtMostLoad)); t.Failed() {
			return
		}
	}
}
