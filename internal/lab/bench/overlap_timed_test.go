//go:build long && timed

package bench

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Two generators that both mint find that the supply differs from their books, though every audit balances.
func TestOverlappingGeneratorsSeeEachOthersOrders(t *testing.T) {
	c, err := local.Start(t.Context(), local.Options{
		Dir: t.TempDir(), Network: wan.Reference,
		Plan: cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 6}},
		Prepare: func(c *cluster.Cluster) error {
			if err := fund.Declare(c, fund.Plan{Seed: 1, Coins: 1_000_000}); err != nil {
				return err
			}
			return fund.Write(t.Context(), c, c.Layout().Nodes(protocol.Shard), new(strings.Builder))
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	start := time.Now().Add(5 * time.Second)
	var both sync.WaitGroup
	var complaints atomic.Int64
	for i, name := range []string{"first", "second"} {
		both.Go(func() {
			options := optionsOf("payday")
			options.Seed, options.Share, options.Phases[0].Rate, options.Phases[0].Seconds = uint64(i), 0.25, 2000, 15
			options.StartAt = start.Add(time.Duration(i) * 11 * time.Second)
			sleep.Until(t.Context(), options.StartAt.Add(-5*time.Second))
			record, err := Run(t.Context(), c.Config, options)
			if err != nil {
				t.Error(err)
				return
			}
			s := record.Summary()
			t.Logf("%s: balanced %t; %q", name, s.AuditBalanced, s.WrongExamples)
			for _, example := range s.WrongExamples {
				if strings.HasPrefix(example, "the audits show") {
					complaints.Add(1)
				} else if !strings.Contains(example, "is not refused") { // as a mint is, whose authority coin the other has spent
					t.Error(example)
				}
			}
			if !s.AuditBalanced {
				t.Errorf("an audit of the %s generator did not balance", name)
			}
		})
	}
	both.Wait()
	if complaints.Load() == 0 {
		t.Error("neither generator noticed the other's orders")
	}
}
