package load

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/money"
)

func TestChildrenWaitForTheirParentsAndThenComeDueTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, config := newBank(fund.MinCoins), configOf("retail", 200, 10)
		config.Dependent = 0.1
		var load *Load
		s := run(t, b.target(), config, func(l *Load) { load = l; stall(b, 2, 6)(l) })
		wantClean(t, s, 2000)
		// Four seconds' children, twenty for each, come due when the stall ends.
		if during, after := load.record.All[4].Count(), load.record.All[6].Count(); during != 180 || after < 275 {
			t.Errorf("%d payments came due in a second of the stall, and %d in the second after it", during, after)
		}
	})
}

func TestAChildSpendsWhatItsParentMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, config := newBank(fund.MinCoins), configOf("retail", 100, 1)
		config.Dependent = 0.5
		wantClean(t, run(t, b.target(), config, nil), 100)
		made, children := map[money.ID]bool{}, 0
		for _, p := range b.confirmed {
			if made[p.ID()] = true; made[p.Inputs[0].Payment] {
				children++
			}
		}
		if children < 50 {
			t.Errorf("only %d payments spent the output of another", children)
		}
	})
}

func TestABurstIsSevenTimesTheRateForOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOf("retail", 100, 8)
		config.Bursts = []int{1}
		s := run(t, newBank(fund.MinCoins).target(), config, nil)
		if wantClean(t, s, 1400); s.Aftermath == nil || s.BacklogGoneS != 0 {
			t.Errorf("got %+v", s.Aftermath)
		}
	})
}

func TestPatientClientsKeepAPaymentUntilItExpires(t *testing.T) {
	for stallEnds, wantUnanswered := range map[int]bool{140: false, 160: true} {
		synctest.Test(t, func(t *testing.T) {
			b, config := newBank(fund.MinCoins), configOf("retail", 10, 2)
			config.Patience = UntilExpiry
			s := run(t, b.target(), config, stall(b, 1, time.Duration(stallEnds)))
			if (s.MaxMS == figures.ForeverMS) != wantUnanswered {
				t.Errorf("with a stall until %d s, got %+v", stallEnds, s.Latency)
			}
		})
	}
}

func TestAnOverloadIsThreeTimesTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := configOf("retail", 100, 6)
		config.Overloads = []figures.Trouble{{Began: 2 * time.Second, Ended: 4 * time.Second}}
		s := run(t, newBank(fund.MinCoins).target(), config, func(l *Load) { l.record.Trouble = &config.Overloads[0] })
		if wantClean(t, s, 1000); s.SettledPerS < 280 || s.SettledPerS > 300 || s.SettledAfterPerS != 0 {
			t.Errorf("got %+v", s.InFault)
		}
	})
}

func TestPatientClientsHoldBackWhatTheyHaveNoRoomForAndCountItsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, config := newBank(fund.MinCoins), configOf("retail", 100, 10)
		config.Patience, config.MaxInFlight = UntilExpiry, 50
		var load *Load
		wantClean(t, run(t, b.target(), config, func(l *Load) { load = l; stall(b, 2, 6)(l) }), 1000)
		if heldBack := load.record.All[3]; heldBack.Late != heldBack.Count() {
			t.Errorf("of %d payments that came due over two seconds before the stall ended, %d were late", heldBack.Count(), heldBack.Late)
		}
	})
}
