//go:build long

package story

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// The windows allow for a delay that all followers share. Here all links have lately become longer, and two sites' longer
// still. Neither may let a burst build a queue on the leaders' link for which they are replaced.
func TestLongerLinksLetNoBurstReplaceALeader(t *testing.T) {
	for _, extra := range []time.Duration{0, 15 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(fmt.Sprint(extra), func(t *testing.T) {
			t.Parallel()
			r, bursting := newGatheredCluster(t), false
			r.Latency = func(from, to protocol.Node) time.Duration {
				switch {
				case from.Site == to.Site:
					return time.Millisecond
				case bursting && (from.Site%4 == 0 || to.Site%4 == 0):
					return 25*time.Millisecond + extra
				}
				return 25 * time.Millisecond
			}
			r.Limit(func(from, to protocol.Node) bool {
				return from.Role != protocol.Validator && from.Site == leadingSite && to.Site != leadingSite
			}, 16<<20)
			submit := func(v *dispatch.Dispatcher, n int) {
				swaps := make([]protocol.Swap, n)
				for i := range swaps {
					var in, out protocol.Hash
					binary.LittleEndian.PutUint64(in[:], r.Rand.Uint64())
					binary.LittleEndian.PutUint64(in[8:], r.Rand.Uint64())
					binary.LittleEndian.PutUint64(out[:], r.Rand.Uint64())
					swaps[i] = r.swap(coins{in}, coins{out})
				}
				v.Submit(swaps, func(int, protocol.Answer) {}, nil)
			}
			trickle := func(v *dispatch.Dispatcher) { submit(v, 4) }
			r.atEachSiteFor(5*time.Second, 40*time.Millisecond, trickle)
			r.expectNoElection(append([]protocol.Node{shardNumber(left)}, bothCoordinators...), func() {
				bursting = true
				host := r.Host(validator.At(leadingSite))
				host.Do(func() { submit(host.Process().(*dispatch.Dispatcher), 200_000) })
				r.atEachSiteFor(8*time.Second, 40*time.Millisecond, trickle)
			})
		})
	}
}
