package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// A scene is one small story that some clients act out. It has the coins that it
// takes to itself, so every contest for a coin is one that a scene meant.
type scene struct {
	*load
	ctx context.Context
	rng *rand.Rand
}

// A script is a kind of scene.
type script struct {
	weight   int // in a thousand
	coins    int // that it takes from the purse, and about as many as it puts back
	confirms int // payments, if all goes well
	play     func(*scene, []coin)
}

const (
	rivals     = 10
	sweepCoins = 100
	chainLinks = 4
)

var scripts = []script{
	{500, 1, 1, (*scene).pay},
	{200, 2, 1, (*scene).pay},
	{70, 3, 1, (*scene).pay},
	{40, 1, chainLinks, (*scene).chain},
	{10, 1, 1, (*scene).hastyChain},
	{1, sweepCoins, 2, (*scene).sweep},
	{8, 1, 1, (*scene).race},
	{6, 3, 1, (*scene).race},
	{30, 2, 1, (*scene).duplicate},
	{20, 2, 1, (*scene).watch},
	{20, 1, 1, (*scene).loseReply},
	{20, 1, 0, (*scene).nearExpiry},
	{10, 1, 1, (*scene).forge},
	{10, 1, 0, (*scene).cheat},
	{10, 1, 0, (*scene).spendAgain},
	{35, 0, 0, (*scene).revisit},
	{5, 0, 0, (*scene).issue},
	{5, 1, 1, (*scene).redeem},
}

func drawScript(rng *rand.Rand) script {
	n := rng.IntN(1000)
	for _, s := range scripts[1:] {
		if n -= s.weight; n < 0 {
			return s
		}
	}
	return scripts[0]
}

// anywhere returns the teller at a random site.
func (s *scene) anywhere() *teller { return s.tellers[s.rng.IntN(protocol.Sites)] }

// together runs n copies of a part side by side, each at the next site.
func (s *scene) together(n int, part func(i int, at *teller)) {
	var parts sync.WaitGroup
	first := s.rng.IntN(protocol.Sites)
	for i := range n {
		s.stage.start(&parts, func() { part(i, s.tellers[(first+i)%protocol.Sites]) })
	}
	s.stage.off(parts.Wait)
}

// settle sends a payment until it has a final answer, and reports whether it was confirmed.
func (s *scene) settle(p *payment) bool {
	p.outcome = s.anywhere().settle(s.ctx, p)
	return p.outcome == check.Confirmed
}

// left returns what settled payments have left of some coins and of their own
// outputs. On the way it makes the final reads of those that failed.
func (s *scene) left(coins []coin, payments ...*payment) []coin {
	coins = slices.Clone(coins)
	var unmade []coin
	for _, p := range payments {
		if p.outcome == check.Confirmed {
			coins = append(coins, p.outputs...)
			coins = slices.DeleteFunc(coins, func(c coin) bool {
				return slices.ContainsFunc(p.inputs, func(in coin) bool { return in.name == c.name })
			})
		} else {
			unmade = append(unmade, p.outputs...)
		}
		s.archive.offer(s.rng, p)
	}
	s.anywhere().read(s.ctx, unmade)
	return coins
}

// end returns what is left to the purse.
func (s *scene) end(coins []coin, payments ...*payment) { s.purse.put(s.left(coins, payments...)...) }

// step settles one payment, and returns the coins that it leaves.
func (s *scene) step(d *draft) []coin {
	p := s.sign(d)
	s.settle(p)
	return s.left(p.inputs, p)
}

func (s *scene) pay(coins []coin) { s.purse.put(s.step(s.transfer(len(coins), coins...))...) }

// chain spends each output at once, while its shard may still have it staged.
func (s *scene) chain(coins []coin) {
	for link := range chainLinks {
		coins = s.step(s.transfer(2-link%2, coins...))
	}
	s.purse.put(coins...)
}

// hastyChain spends an output without waiting to hear that it exists.
func (s *scene) hastyChain(coins []coin) {
	parent := s.sign(s.transfer(1, coins...))
	both := []*payment{parent, s.sign(s.transfer(1, parent.outputs...))}
	delay := s.upTo(100 * time.Millisecond)
	s.together(2, func(i int, at *teller) {
		s.stage.sleep(s.ctx, time.Duration(i)*delay)
		both[i].outcome = at.settle(s.ctx, both[i])
	})
	s.end(coins, both...)
}

// sweep merges many coins and splits them again, touching every shard.
func (s *scene) sweep(coins []coin) {
	s.purse.put(s.step(s.transfer(len(coins), s.step(s.transfer(1, coins...))...))...)
}

// race sends rivals from every site. Over three coins each wants two, so that any
// two rivals clash, and three can each lock one coin and wait for the next.
func (s *scene) race(coins []coin) {
	payments := make([]*payment, rivals)
	for i := range payments {
		inputs := []coin{coins[i%len(coins)]}
		if len(coins) > 1 {
			inputs = append(inputs, coins[(i+1)%len(coins)])
		}
		payments[i] = s.sign(s.transfer(len(inputs), inputs...))
	}
	s.together(rivals, func(i int, at *teller) { payments[i].outcome = at.settle(s.ctx, payments[i]) })
	s.end(coins, payments...)
}

// settleEverywhere sends the same bytes from every site at once.
func (s *scene) settleEverywhere(p *payment) {
	var answers [protocol.Sites]check.Answer
	s.together(len(answers), func(i int, at *teller) { answers[i] = at.settle(s.ctx, p) })
	p.outcome = answers[0]
}

func (s *scene) duplicate(coins []coin) {
	p := s.sign(s.transfer(len(coins), coins...))
	s.settleEverywhere(p)
	s.end(coins, p)
}

// glances bounds the questions of one watcher, which would flood a stalled cluster.
const glances = 4

// settleWatched settles a payment while other sites ask about it and its coins.
func (s *scene) settleWatched(p *payment) {
	coins := slices.Concat(p.inputs, p.outputs)
	s.together(4, func(i int, at *teller) {
		if i == 0 {
			p.outcome = at.settle(s.ctx, p)
			at.glance(s.ctx, coins)
			return
		}
		for glance := range glances {
			if i == 1 {
				at.ask(s.ctx, p)
			} else {
				at.glance(s.ctx, coins[(i+glance)%len(coins):][:1])
			}
		}
	})
}

func (s *scene) watch(coins []coin) {
	p := s.sign(s.transfer(len(coins), coins...))
	s.settleWatched(p)
	s.end(coins, p)
}

// loseReply hangs up before the answer can come, and starts again at any site.
func (s *scene) loseReply(coins []coin) {
	p := s.sign(s.transfer(1, coins...))
	brief, cancel := context.WithTimeout(s.ctx, s.upTo(80*time.Millisecond))
	defer cancel()
	s.anywhere().settle(brief, p)
	s.settle(p)
	s.end(coins, p)
}

// nearExpiry sends a payment just as its time runs out, when one copy might be
// admitted while another is called expired.
func (s *scene) nearExpiry(coins []coin) {
	d := s.transfer(1, coins...)
	d.Expiry = time.Now().Unix() + 1
	p := s.sign(d)
	s.stage.sleep(s.ctx, time.Until(time.Unix(d.Expiry, 0))+s.upTo(2*time.Second)-time.Second/2)
	if s.rng.IntN(2) == 0 {
		s.settleEverywhere(p)
	} else {
		s.settleWatched(p)
	}
	s.end(coins, p)
}

// forge sends a damaged copy first, which must leave no record against the good one.
func (s *scene) forge(coins []coin) {
	good := s.sign(s.transfer(1, coins...))
	raw := slices.Clone(good.raw)
	if s.rng.IntN(4) == 0 {
		raw = raw[:len(raw)-1-s.rng.IntN(len(raw)/2)]
	} else {
		raw[len(raw)-1-s.rng.IntN(64)] ^= 1 // within the last signature
	}
	s.settle(s.spoil(good, raw))
	s.settle(good)
	s.end(coins, good)
}

// cheat tries to make money with a payment that its owner has properly signed.
func (s *scene) cheat(coins []coin) {
	d := s.transfer(1, coins...)
	switch s.rng.IntN(5) {
	case 0:
		d.Outputs[0].Value++
	case 1:
		d = s.transfer(1, coins[0], coins[0])
	case 2:
		d.payTo(s.issuer, 0)
	case 3:
		d.Kind, d.Amount = money.Mint, 1
		d.payTo(coins[0].holder, 1)
	case 4:
		thief := coins[0]
		thief.holder = s.issuer
		d = s.transfer(1, thief)
	}
	d.bad = true
	p := s.sign(d)
	s.settle(p)
	s.end(coins, p)
}

// spendAgain pairs a good coin with one that was spent, perhaps long ago. The good
// one is locked for a moment, and must be released.
func (s *scene) spendAgain(coins []coin) {
	old := s.archive.draw(s.rng)
	if old.outcome != check.Confirmed || old.inputs[0].Value == 0 {
		s.purse.put(coins...)
		return
	}
	p := s.sign(s.transfer(1, coins[0], old.inputs[0]))
	s.settle(p)
	s.end(coins, p)
}

// revisit asks again about a payment of any age.
func (s *scene) revisit([]coin) {
	switch old := s.archive.draw(s.rng); s.rng.IntN(3) {
	case 0:
		s.anywhere().settle(s.ctx, old)
	case 1:
		s.anywhere().ask(s.ctx, old)
	case 2:
		s.anywhere().glance(s.ctx, slices.Concat(old.inputs[:1], old.outputs[:1]))
	}
}

// issue races two mints for the authority coin, then replays them, both as they
// were and with a new nonce. The new value joins an old coin's.
func (s *scene) issue([]coin) {
	if !s.minting.TryLock() {
		return
	}
	defer s.minting.Unlock()
	spent := s.authority
	mints := make([]*payment, 2)
	for i := range mints {
		mints[i] = s.sign(s.mint(spent, 1, 1+s.rng.Uint64N(coinValue)))
	}
	s.together(len(mints), func(i int, at *teller) { mints[i].outcome = at.settle(s.ctx, mints[i]) })
	made := s.left([]coin{spent}, mints...)
	if s.authority = made[0]; s.authority == spent {
		return
	}
	s.together(len(mints), func(i int, at *teller) { at.settle(s.ctx, mints[i]) })
	s.step(s.mint(spent, 1, coinValue))
	s.purse.put(s.step(s.transfer(1, slices.Concat(made[1:], s.purse.take(s.rng, 1))...))...)
}

func (s *scene) redeem(coins []coin) {
	d := s.spend(coins...)
	d.Kind, d.Amount, d.signers = money.Redeem, coins[0].Value/100, []*holder{s.issuer}
	if d.Amount == 0 {
		s.pay(coins)
		return
	}
	s.purse.put(s.step(s.share(d, coins[0].Value-d.Amount, 1))...)
}

func (s *scene) upTo(d time.Duration) time.Duration { return time.Duration(s.rng.Int64N(int64(d))) }
