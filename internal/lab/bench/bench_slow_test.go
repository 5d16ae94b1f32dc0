//go:build long || tooling

package bench

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fault"
)

func TestAFundedClusterSettlesEveryWorkloadAndLosesTwoSites(t *testing.T) {
	options := optionsOf("payday", "conflict", "retail", "pairs")
	options.SplitShard = 1
	record, err := Local{WAN: "reference", Coins: 20_000, Rating: NoRating, LoseSites: 2}.Run(t.Context(), options)
	s := wantAllConfirmed(t, record, err)
	if s.CPUMicros == 0 || s.ShardBytesPerCoin < 32 || s.Parts["on_shard"].Payments == 0 || s.Parts["off_shard"].Payments == 0 {
		t.Errorf("figures are missing: %+v, %+v", s.ServerCost, s.Parts)
	}
	if !strings.Contains(fmt.Sprint(s.Marks), "lost sites") {
		t.Errorf("the marks are %v", s.Marks)
	}
}

func TestBallastIsInTheAuditAndAFloodersPaymentsAreCountedApart(t *testing.T) {
	const coins, ballast = 20_000, 30_001
	record, err := Local{WAN: "none", Coins: coins, Ballast: ballast, Fault: fault.Flood}.Run(t.Context(), optionsOf("retail", "retail", "retail"))
	s := wantAllConfirmed(t, record, err)
	if audited := s.Audits[len(s.Audits)-1].Coins; audited < ballast+coins/2 || audited > ballast+2*coins {
		t.Errorf("the audit found %d coins", audited)
	}
	if got := s.Parts[figures.FlooderPart].Payments; got != fault.OverloadFactor*testRate || s.Stamped == 0 || s.Verified == 0 {
		t.Errorf("the flooder sent %d payments, and the cost was %+v", got, s.ServerCost)
	}
}
