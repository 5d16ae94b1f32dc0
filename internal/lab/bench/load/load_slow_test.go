//go:build long || tooling

package load

import (
	"testing"
	"testing/synctest"

	"kestrel.example/kestrel/internal/lab/fund"
)

// A small supply is spent several times over.
func TestPaydayNeverRunsDryAndKeepsItsCoinsLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBank(fund.MinCoins)
		const swept = 500 // coins, by the busiest merchants
		config := configOf("payday", 50, 300)
		config.Share = 0.1
		wantClean(t, run(t, b.target(), config, nil), 15_000)

		// What merchants have yet to sweep is the most that the count should grow by.
		if grown := len(b.coins) - fund.MinCoins; grown < -500 || grown > 3*swept+500 {
			t.Errorf("the number of coins changed by %d", grown)
		}
		var sweeps, payrolls int
		for _, p := range b.confirmed {
			if len(p.Inputs) == swept {
				sweeps++
			} else if len(p.Outputs) > 2 {
				payrolls++
			}
		}
		if sweeps == 0 || payrolls == 0 || b.redeemed == 0 || b.minted == b.plan.Value() {
			t.Errorf("%d sweeps, %d payrolls, %d redeemed, %d minted", sweeps, payrolls, b.redeemed, b.minted-b.plan.Value())
		}
	})
}
