//go:build long || tooling

package bench

import (
	"fmt"
	"strings"
	"testing"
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
