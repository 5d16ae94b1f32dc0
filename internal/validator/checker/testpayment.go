package checker

import (
	"encoding/binary"
	"slices"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

// A TestPayment is an ordinary signed payment of coins that do not exist. It takes every step that a payment
// does, changes no coin, and is rejected. So any other answer than [protocol.InputAbsent] shows that its way is not open.
type TestPayment struct {
	Coordinator, Shard uint16 // its home, and the one shard that it touches
	Raw                []byte
	Swap               protocol.Swap
}

// testInputs makes a test payment's swap larger than a jumbo packet, so that it also finds a path which loses only large frames.
// Hundreds of those would take seconds to make and to settle. So beyond about largeTests, only
// enough are large to try each coordinator and each shard, and the rest have one input.
const testInputs, largeTests = 300, 32

// A TestMaker makes test payments. That takes some milliseconds for each shard.
type TestMaker struct {
	Network money.Network
	Issuer  money.Owner
	Keys    *coinkey.Keys
	Owners  protocol.Owners
	Homes   protocol.Homes
	// FirstShard is the place among the shards at which to begin, so that validators which try only one do not all try the same.
	FirstShard int
}

// Make returns one for each coordinator that is a home, and each of a few shards that own a range.
func (m *TestMaker) Make(mostShards int, expiry int64) (payments []TestPayment) {
	shards := slices.Compact(slices.Sorted(slices.Values(m.Owners.Shards)))
	if len(shards) == 0 {
		return nil
	}
	first := m.FirstShard % len(shards)
	shards = slices.Concat(shards[first:], shards[:first])[:min(mostShards, len(shards))]
	key, hasher, counts := money.GenerateKey(), m.Keys.NewHasher(), m.Owners.Counts()
	shardOf := func(coin money.Coin) uint16 {
		hash, _ := hasher.Hash(&coin) // it has that key version
		return m.Owners.ShardOf(&hash)
	}
	worth := func(value uint64) money.Output {
		return money.Output{KeyVersion: m.Keys.Latest(), Owner: key.Owner(), Value: value}
	}
	inputs, coin := map[uint16][]money.Coin{}, money.Coin{Output: worth(1)}
	verifier := VerifierOf(verify.NewChecker(m.Network, m.Issuer, m.Keys))
	homes, triedLarge := m.Homes.Groups(), map[uint16]bool{}
	for _, shard := range shards {
		for len(inputs[shard]) < testInputs {
			binary.BigEndian.PutUint64(coin.Payment[:], binary.BigEndian.Uint64(coin.Payment[:])+1)
			if on := shardOf(coin); len(inputs[on]) < testInputs {
				inputs[on] = append(inputs[on], coin)
			}
		}
		// The id decides the home, and where the output falls. So many draws all but never miss a home.
		const drawsForEachWay = 32
		p := money.Payment{Network: m.Network, Expiry: expiry, Outputs: make([]money.Output, 1)}
		found, draws := map[uint16]bool{}, drawsForEachWay*homes*len(m.Owners.Shards)/counts[shard]
		for ; p.Nonce < uint64(2*draws) && len(found) < homes; p.Nonce++ {
			large := len(found)*len(shards) < max(largeTests, homes) && p.Nonce < uint64(draws)
			if p.Inputs = inputs[shard]; !large {
				p.Inputs = p.Inputs[:1]
			}
			p.Outputs[0] = worth(uint64(len(p.Inputs)))
			id := p.ID()
			home := m.Homes.Of(&protocol.Ref{Tag: hasher.Tag(id), Expiry: expiry})
			if found[home] || large && triedLarge[home] && len(triedLarge) < homes || shardOf(p.Coin(id, 0)) != shard {
				continue
			}
			signed := p
			signed.Sign(key)
			raw := signed.Encode()
			if swaps, _ := verifier([][]byte{raw}, nil, 1); len(swaps) == 1 { // an expiry can make it invalid
				if found[home], payments = true, append(payments, TestPayment{home, shard, raw, swaps[0]}); large {
					triedLarge[home] = true
				}
			}
		}
	}
	return payments
}
