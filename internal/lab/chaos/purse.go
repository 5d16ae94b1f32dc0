package chaos

import (
	"math/rand/v2"
	"sync"
)

// A purse holds the coins that are believed unspent and that no scene is using.
// A scene that finds it empty does not run, which bounds the payments in doubt.
type purse struct {
	mu    sync.Mutex
	coins []coin
}

// take removes n coins at random, or none if there are fewer.
func (p *purse) take(rng *rand.Rand, n int) []coin {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.coins) < n {
		return nil
	}
	taken := make([]coin, n)
	for i := range taken {
		j, last := rng.IntN(len(p.coins)), len(p.coins)-1
		taken[i], p.coins[j] = p.coins[j], p.coins[last]
		p.coins = p.coins[:last]
	}
	return taken
}

func (p *purse) put(coins ...coin) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.coins = append(p.coins, coins...)
}

// archiveSize bounds the settled payments that are kept to be tried again.
const archiveSize = 4096

// An archive is a fair sample of all settled payments, so that a payment drawn
// from it may be of any age: still in memory, being sealed, or long on disk.
type archive struct {
	mu      sync.Mutex
	kept    []*payment
	offered int
}

func (a *archive) offer(rng *rand.Rand, p *payment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.offered++
	if len(a.kept) < archiveSize {
		a.kept = append(a.kept, p)
	} else if i := rng.IntN(a.offered); i < archiveSize {
		a.kept[i] = p
	}
}

// draw needs an archive that is not empty.
func (a *archive) draw(rng *rand.Rand) *payment {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.kept[rng.IntN(len(a.kept))]
}
