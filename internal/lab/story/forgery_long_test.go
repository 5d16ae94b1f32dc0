//go:build long || race

package story

import (
	"fmt"
	"math"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestNoFrameWithExtremeNumbersStopsPaymentsOrAudits(t *testing.T) {
	tried := map[protocol.Kind]bool{}
	for i, m := range extremeFrames(0, protocol.Hash{}, protocol.Hash{}) {
		for _, frame := range encodings(m) {
			tried[protocol.Kind(frame[0])] = true
		}
		t.Run(fmt.Sprintf("%d %T", i, m), func(t *testing.T) {
			t.Parallel()
			r := newCluster(t)
			coin := r.coins[1]
			for _, node := range layout.AllNodes() {
				if node.Site == thiefSite {
					r.Host(node).Crash()
				}
			}
			for _, n := range []uint64{0, 1, 2, protocol.MaxStep, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64} {
				r.forge(extremeFrames(n, coin, r.coin(1))[i])
				coin = r.expectRecovery(n, coin)
			}
		})
	}
	for kind := protocol.KindRelay; protocol.KindOf([]byte{byte(kind)}) != 0; kind++ {
		if !tried[kind] {
			t.Errorf("no frame of kind %d is tried", kind)
		}
	}
}
