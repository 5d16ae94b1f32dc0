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
const testInputs = 300

// A TestMaker makes test payments. That takes some milliseconds for each shard.
type TestMaker struct {
	Network money.Network
	Issuer  money.Owner
	Keys    *coinkey.Keys
	Owners  protocol.Owners
	Homes   protocol.Homes
}

// Make returns one for each coordinator that is a home, and each of the first few shards that own a range.
func (m *TestMaker) Make(mostShards int, expiry int64) (payments []TestPayment) {
	var shards []uint16
	for _, shard := range m.Owners.Shards {
		if len(shards) < mostShards && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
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
	for _, shard := range shards {
		for len(inputs[shard]) < testInputs {
			binary.BigEndian.PutUint64(coin.Payment[:], binary.BigEndian.Uint64(coin.Payment[:])+1)
			if on := shardOf(coin); len(inputs[on]) < testInputs {
				inputs[on] = append(inputs[on], coin)
			}
		}
		// The id decides the home, and where the output falls. So many draws all but never miss a home.
		const drawsForEachWay = 32
		p := money.Payment{Network: m.Network, Expiry: expiry, Inputs: inputs[shard], Outputs: []money.Output{worth(testInputs)}}
		found, draws := map[uint16]bool{}, drawsForEachWay*m.Homes.Groups()*len(m.Owners.Shards)/counts[shard]
		for ; p.Nonce < uint64(draws) && len(found) < m.Homes.Groups(); p.Nonce++ {
			id := p.ID()
			home := m.Homes.Of(&protocol.Ref{Tag: hasher.Tag(id), Expiry: expiry})
			if found[home] || shardOf(p.Coin(id, 0)) != shard {
				continue
			}
			signed := p
			signed.Sign(key)
			raw := signed.Encode()
			if swaps, _ := verifier([][]byte{raw}, nil, 1); len(swaps) == 1 { // an expiry can make it invalid
				found[home], payments = true, append(payments, TestPayment{home, shard, raw, swaps[0]})
			}
		}
	}
	return payments
}
