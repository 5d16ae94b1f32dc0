//go:build findings

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Bug 1090. The succession has settled at the first group, and the second group's stolen leader has logged nothing of it.
func TestAStolenLeaderThatHidesASuccessionCountsNoMintOfAFormerIssuer(t *testing.T) {
	s := newStage(t)
	first := s.coinAt(left)
	a := s.open(first).expecting(heir.Owner(), protocol.IssuerDate{Version: 7})
	succession, _ := a.toHeir(first)
	a.ends(succession, protocol.Confirmed)
	other := s.elect(1)
	if minted := other.mintedAfterATheft(other.order(money.Mint, 70, coins{first}, nil)); minted != 0 {
		t.Errorf("it counts %d as minted", minted)
	}
}

// Bug 1089. The cluster is below level 2.
func TestTwoPaymentsWithOneTagAreNotBothConfirmedBeforeAFinalise(t *testing.T) {
	s := newStage(t)
	in := s.coinAt(left)
	a := s.open(in)
	first, second := a.twins(in)
	a.ends(first, protocol.Confirmed)
	clear(s.answers)
	a.submit(second)
	s.settle(a)
	for _, answer := range s.answers[second.Tag] {
		if answer == protocol.Confirmed {
			t.Fatal("both are called confirmed")
		}
	}
}

// Bug 1085. More payments are in doubt than the table of late outcomes holds.
func TestPaymentsGoOnBesideAnAbsentShardHoweverManyAreInDoubt(t *testing.T) {
	s := newStage(t)
	s.coordinatorLimits.LateOutcomes = 1
	a := s.besideAStall()
	a.submit(a.payment(coins{s.coinAt(third)}, nil), a.payment(coins{s.coinAt(third)}, nil))
	for range 2 * fewOutcomes {
		a.payWithoutThird()
	}
	s.expect(a.payWithoutThird(), protocol.InputAbsent)
}

// Bug 1389. A flood keeps the validator from reading for a second, while every group works.
func TestAStarvedValidatorTellsNoHonestProviderToTryAgain(t *testing.T) {
	r := newCluster(t)
	r.Delay(world.To(validator), time.Second)
	r.World.Run(950 * time.Millisecond)
	if answer := r.pay(r.coins[1:2], coins{r.coin(100)}); answer != protocol.Confirmed {
		t.Errorf("the answer is %d", answer)
	}
}

// Bug 1092. A coordinator's stolen replica has moved the range, so the coordinator's table is wrong.
func TestARangeThatAThiefHasMovedCanBeMovedAgain(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(third)
	a := s.open(coin).finalised()
	s.move(moveOf(1, coin, third, right))
	a.aim(1, left)
	a.work(func() bool { return describe(s.shards[right]).Shard.Ranges == 0 && a.progress().Left == 0 })
}
