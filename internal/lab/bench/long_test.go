//go:build long || race

package bench

import (
	"context"
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestTheLoadGoesOnUntilAFaultIsOver(t *testing.T) {
	options := optionsOf("retail", "retail", "retail")
	record, err := Local{WAN: "reference", Coins: 20_000, Fault: fault.TwoSites, SiteMbit: 100}.Run(t.Context(), options)
	s := wantAllConfirmed(t, record, err)
	if !s.WholeAtEnd || s.Faults != 1 || s.Elections == 0 || s.BusiestSiteBytes < 32 || s.BytesBetweenSites <= s.BusiestSiteBytes {
		t.Errorf("got %+v and %+v", s.Recovery, s.ServerCost)
	}
	if float64(record.Seconds()) < 2+s.WholeAfterS-0.1 {
		t.Errorf("the load ended after %d s, before the cluster was whole: %v", record.Seconds(), s.Marks)
	}
}

func TestAnEmptyClusterCanBeLoadedTwice(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}
	c, err := local.Start(ctx, local.Options{Dir: t.TempDir(), Plan: cluster.Plan{Layout: layout}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for range 2 {
		record, err := Run(ctx, c.Config, optionsOf("payday"))
		wantAllConfirmed(t, record, err)
	}
}
