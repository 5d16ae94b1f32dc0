package drill

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

// claimsPerCoin is the length of each chain of claims in a restore that is timed. It begins with a coin that no logged payment touches.
const claimsPerCoin = 2

var claimant = sync.OnceValue(func() money.PrivateKey { return money.KeyFromSeed(money.Seed{1}) })

func (s Size) allCoins() int { return s.Coins + (s.Claims+claimsPerCoin-1)/claimsPerCoin }

func claimedCoin(number int) money.Coin {
	coin := money.Coin{Index: 1, Output: money.Output{KeyVersion: money.FirstKeyVersion, Owner: claimant().Owner(), Value: coinValue}}
	binary.BigEndian.PutUint64(coin.Payment[:], uint64(number))
	return coin
}

// writeClaims puts them all in one provider's file, which is the slowest to read.
func writeClaims(b *Backup, path string, size Size) error {
	credential, err := b.Cluster.Credential(protocol.Provider, "")
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	genesis, now := &b.Cluster.Genesis, time.Now()
	passOn := func(coin money.Coin, expiry time.Time) *money.Payment {
		p := &money.Payment{Network: genesis.Network, Expiry: expiry.Unix(), Inputs: []money.Coin{coin}, Outputs: []money.Output{coin.Output}}
		p.Sign(claimant())
		return p
	}
	_, err = claims.Write(file, genesis.Network, claims.Period{}, credential.ClientConfig().Certificates[0], func(yield func(claims.Claim, error) bool) {
		more, old := true, passOn(claimedCoin(0), now.AddDate(0, 0, -1))
		for i := 0; i < size.OldClaims && more; i++ {
			old.Nonce++ // which spoils a signature that no restore verifies
			more = yield(claims.Claim{Payment: old.Encode()}, nil)
		}
		var coin money.Coin
		for i := 0; i < size.Claims && more; i++ {
			if i%claimsPerCoin == 0 {
				coin = claimedCoin(i / claimsPerCoin)
			}
			p := passOn(coin, now.Add(time.Second))
			coin, more = p.Coin(p.ID(), 0), yield(claims.Claim{Payment: p.Encode()}, nil)
		}
	})
	return errors.Join(err, file.Close())
}
