package dispatch

import (
	"encoding/binary"

	"kestrel.example/kestrel/internal/protocol"
)

// A Way is a coordinator and a shard, which a payment needs together.
type Way struct{ Coordinator, Shard uint16 }

// A TestPayment spends coins that do not exist. It takes every step of the two-phase commit, changes
// no coin, and is rejected. So any other answer than [protocol.InputAbsent] shows that its way is not open.
type TestPayment struct {
	Way
	protocol.Swap
}

// testInputs makes a test payment larger than a jumbo packet, so that it also finds a path which loses only large frames.
const testInputs = 300

// TestPayments returns one for each coordinator that is a home, and each of the first few shards that own a range.
func (d *Dispatcher) TestPayments(mostShards int, expiry int64) (payments []TestPayment) {
	const drawsForEachHome = 64 // a home is then all but never missed
	known := d.known.Load()
	shards, ways := map[uint16]bool{}, map[Way]bool{}
	for r, shard := range known.owners.Shards {
		if shards[shard] || len(shards) == mostShards {
			continue
		}
		shards[shard] = true
		for range drawsForEachHome * len(known.groups) {
			ref := protocol.Ref{Expiry: expiry}
			d.fillAtRandom(ref.Tag[:])
			way := Way{known.homes.Of(&ref), shard}
			if ways[way] {
				continue
			}
			coins := make([]protocol.Hash, testInputs)
			for i := range coins {
				d.fillAtRandom(coins[i][:])
				coins[i].PutInRange(r, len(known.owners.Shards))
			}
			ways[way], payments = true, append(payments, TestPayment{way, protocol.Swap{Ref: ref, Inputs: coins}})
		}
	}
	return payments
}

func (d *Dispatcher) fillAtRandom(b []byte) {
	for len(b) > 0 {
		b = b[copy(b, binary.LittleEndian.AppendUint64(nil, d.env.Random())):]
	}
}
