package load

import (
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/check"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/lab/workload"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// These tests run on a fake clock, so their waits are exact however slow the machine.

func configOf(workload string, rate, seconds int) Config {
	return Config{
		Seed: 1, Phases: []figures.Phase{{Workload: workload, Rate: rate, Seconds: seconds}},
		Sites: []protocol.Site{0, 1}, Share: 1, Patience: 10 * time.Second, MaxInFlight: 1 << 20, Progress: io.Discard,
	}
}

// run calls misbehave, if it is set, once the generator is prepared.
func run(t *testing.T, target Target, config Config, misbehave func(*Load)) figures.Summary {
	g, err := Prepare(t.Context(), target, config)
	if err != nil {
		t.Error(err)
		return figures.Summary{}
	}
	if misbehave != nil {
		misbehave(g)
	}
	if err := g.Drive(t.Context(), time.Now()); err != nil {
		t.Error(err)
	}
	record, err := g.Finish(t.Context())
	if err != nil {
		t.Error(err)
	}
	return record.Summary()
}

func wantClean(t *testing.T, s figures.Summary, payments int64) {
	t.Helper()
	if s.Payments != payments || s.Unanswered != 0 || s.WrongAnswers != 0 || s.ConfirmedPerS != s.OfferedPerS {
		t.Errorf("want %d payments, all confirmed; got %+v", payments, s)
	}
}

func inBubble(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		synctest.Test(t, test)
	})
}

func TestEveryWorkloadSettlesOnAnHonestCluster(t *testing.T) {
	for kind := range workload.Named {
		for name, coins := range map[string]int64{"funded": fund.MinCoins, "empty": 0} {
			inBubble(t, kind+"/"+name, func(t *testing.T) {
				s := run(t, newBank(coins).target(), configOf(kind, 300, 3), nil)
				wantClean(t, s, 900)
				if !s.AuditBalanced {
					t.Error("the audit did not balance")
				}
			})
		}
	}
}

func TestGeneratorsNeverCollide(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newBank(5 * fund.MinCoins).target()
		target.Private, target.Issuer = false, nil
		config := configOf("retail", 200, 2) // the same seed for all
		for range 2 {
			var wg sync.WaitGroup
			for range 5 {
				wg.Go(func() { wantClean(t, run(t, target, config, nil), 400) })
			}
			wg.Wait()
		}
	})
}

func TestWrongAnswersAreCaught(t *testing.T) {
	const settled, absent = api.Reason_REASON_SETTLED, api.Reason_REASON_INPUT_ABSENT
	type lie = func(b *bank, p *money.Payment, truth api.Reason) api.Reason
	always := func(answer api.Reason) lie {
		return func(*bank, *money.Payment, api.Reason) api.Reason { return answer }
	}
	quietly := func(change func(b *bank, p *money.Payment)) lie {
		return func(b *bank, p *money.Payment, truth api.Reason) api.Reason { change(b, p); return truth }
	}
	// repeats gives another answer to every payment that spends a coin seen before.
	repeats := func(answer api.Reason) lie {
		seen := map[money.Coin]bool{}
		return func(_ *bank, p *money.Payment, truth api.Reason) api.Reason {
			if seen[p.Inputs[0]] {
				truth = answer
			}
			seen[p.Inputs[0]] = true
			return truth
		}
	}
	for _, c := range []struct {
		name, workload string
		extra          string
		lie            lie
		want           string
	}{
		{"a good payment is rejected", "retail", "", always(absent), string(check.GoodAccepted)},
		{"two rivals win", "conflict", "", always(settled), string(check.SpentOnce)},
		{"a copy is rejected", "conflict", "", repeats(absent), string(check.Final)},
		{"a resubmission is rejected", "retail", "resubmit", repeats(absent), string(check.Final)},
		{"a forgery is confirmed", "retail", "bad-signature", always(settled), string(check.BadRefused)},
		{"an outcome is forgotten", "retail", "status", quietly(func(b *bank, p *money.Payment) {
			b.outcomes[p.ID()] = api.Reason_REASON_EXPIRED
		}), string(check.Final)},
		{"an input comes back", "pairs", "", quietly(func(b *bank, p *money.Payment) {
			b.coins[p.Inputs[0]] = true
		}), string(check.Saved)},
		{"money appears", "retail", "", quietly(func(b *bank, _ *money.Payment) {
			b.coins[money.Coin{Output: money.Output{Value: 1}}] = true
		}), "does not balance"},
		{"a worthless coin appears", "retail", "", quietly(func(b *bank, _ *money.Payment) {
			b.coins[money.Coin{}] = true
		}), "coins, and the ledger"},
		{"the totals drift together", "retail", "", quietly(func(b *bank, _ *money.Payment) {
			b.minted, b.redeemed = b.minted+1, b.redeemed+1
		}), "redeemed, and the ledger"},
	} {
		inBubble(t, c.name, func(t *testing.T) {
			b, config := newBank(fund.MinCoins), configOf(c.workload, 400, 2)
			if c.extra != "" {
				config.Extra, config.ExtraRate = c.extra, 100
			}
			s := run(t, b.target(), config, func(*Load) {
				b.lie = func(p *money.Payment, truth api.Reason) api.Reason { return c.lie(b, p, truth) }
			})
			if s.WrongAnswers == 0 || !strings.Contains(strings.Join(s.WrongExamples, "\n"), c.want) {
				t.Errorf("want a wrong answer like %q, got %q", c.want, s.WrongExamples)
			}
		})
	}
}

func TestRivalsWithNoWinnerAreWrong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBank(fund.MinCoins)
		s := run(t, b.target(), configOf("conflict", 400, 2), func(g *Load) {
			refuser := newBank(0) // holds none of the coins
			for i := range g.rivals {
				g.rivals[i].members[0] = refuser
			}
		})
		if sets := s.Parts[contestedPart]; sets.Unanswered != sets.Payments || !strings.Contains(strings.Join(s.WrongExamples, ""), string(check.OneWinner)) {
			t.Errorf("got %+v", s)
		}
	})
}

func TestHonestExtraTrafficIsAnsweredAndNotCounted(t *testing.T) {
	for kind := range workload.Extra {
		inBubble(t, kind, func(t *testing.T) {
			config := configOf("retail", 200, 2)
			config.Extra, config.ExtraRate = kind, 300
			s := run(t, newBank(fund.MinCoins).target(), config, nil)
			wantClean(t, s, 400)
			if s.Extra.Sent < 580 || s.Extra.Answered != s.Extra.Sent {
				t.Errorf("extra traffic: %+v", s.Extra)
			}
		})
	}
}

// stall holds every answer back from the start of one second until another.
func stall(b *bank, from, to time.Duration) func(*Load) {
	return func(g *Load) {
		b.delay = func() time.Duration {
			if now := g.now(); now >= from*time.Second && now < to*time.Second {
				return to*time.Second - now
			}
			return 50 * time.Millisecond
		}
	}
}

func TestAStallTooShortForTheP99ShowsInTheWorstSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBank(fund.MinCoins)
		s := run(t, b.target(), configOf("retail", 4, 400), stall(b, 100, 103))
		if s.P99MS > 52 || s.WorstSecondP99MS != 3000 || s.MaxMS != 3000 || s.Over2S != 4 || s.Unanswered != 0 {
			t.Errorf("got %+v", s.Latency)
		}
	})
}

func TestAWaitRunsFromWhenThePaymentWasDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, config := newBank(fund.MinCoins), configOf("retail", 100, 5)
		config.Sites = config.Sites[:1]
		s := run(t, b.target(), config, func(*Load) {
			pause := sync.OnceFunc(func() { time.Sleep(3 * time.Second) }) // holds up the generator itself
			b.delay = func() time.Duration { pause(); return 0 }
		})
		if s.Payments != 500 || s.MaxMS < 3000 || s.Over2S < 100 || s.Generator.LateMaxMS < 2900 {
			t.Errorf("got %+v and %+v", s.Latency, s.Generator)
		}
	})
}

func TestOverloadIsBoundedAndCountsAsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, config := newBank(fund.MinCoins), configOf("retail", 200, 4)
		config.MaxInFlight = 100
		s := run(t, b.target(), config, stall(b, 2, 1000))
		if s.Payments != 800 || s.Unanswered != 400 || s.Generator.Unsent != 300 || s.P99MS != figures.ForeverMS || s.WrongAnswers != 0 {
			t.Errorf("got %+v", s)
		}
	})
}
