//go:build long || race

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The leader votes absent, and its followers vote yes, so their sites confirm. If the coordinator logged
// a rejection, its horizon would swap the coin back, and the coin could be spent again.
func TestFlippedBitAtAShardsLeaderConfirmsNothingThatIsUndone(t *testing.T) {
	defer func() { clusterSeed = 1 }()
	const seeds, tries = 20, 10
	lost, repeated, silent, most := 0, 0, 0, 0
	for clusterSeed = 1; clusterSeed <= seeds; clusterSeed++ {
		r := onReferenceNetwork(t, gathered)
		coin := r.coins[1]
		odd := protocol.Node{Role: protocol.Shard, Group: layout.ShardOf(&coin), Site: leadingSite}
		if !r.member(odd).Report().Leads() {
			t.Fatal("it does not lead")
		}
		r.flipBit(odd, coin)
		r.World.Run(10*time.Second + r.Between(0, time.Second))

		undone, confirmed := 0, 0
		for try := 0; try < tries && !r.alarmed(odd.Group); try++ {
			swap, site := r.spend(coin, false), []protocol.Site{0, 1, 3, 4}[try%4]
			first := r.submitAt(site, swap)
			r.World.Run(r.Between(500*time.Millisecond, 1500*time.Millisecond))
			if first == protocol.Confirmed {
				if confirmed++; r.submitAt(site, swap) == protocol.InputAbsent {
					undone++
				}
			}
			if try == 0 && undone == 1 && !r.alarmed(odd.Group) {
				silent++
			}
		}
		lost, most = lost+min(undone, 1), max(most, confirmed)
		if confirmed > 1 {
			repeated++
		}
		r.Close()
	}
	if lost > 0 {
		t.Errorf("in %d of %d seeds a confirmed payment was later rejected, and in %d its first spend raised no alarm; "+
			"in %d the coin paid for several confirmed payments, at most %d", lost, seeds, silent, repeated, most)
	}
}
