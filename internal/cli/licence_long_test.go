//go:build long

package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
)

// endTrial leaves a new cluster as `kestrel init` leaves one for real money.
func endTrial(c *cluster.Cluster) error {
	errs := []error{os.Remove(c.TrialIssuerKeyPath(0))}
	for _, node := range c.AllNodes() {
		if node.Role.HasLog() {
			errs = append(errs, os.Remove(filepath.Join(c.DataDir(node), "..", "licence.txt")))
		}
	}
	return errors.Join(append(errs, licence.Announce(c.OfflineDir(), c, licence.Founding{}))...)
}

func TestTheLicenceCommandFoundsARealCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	dir := t.TempDir()
	run := func(timeout string) string {
		var out strings.Builder
		err := execute(ctx, "", &out, "licence", "--cluster", filepath.Join(dir, cluster.FileName), "--timeout", timeout)
		return fmt.Sprint(out.String(), "error: ", err)
	}
	said := make(chan string, 1)
	running, err := local.Start(ctx, local.Options{Dir: dir, Plan: cluster.Plan{Layout: smallest}, Prepare: func(c *cluster.Cluster) error {
		if text := run("0s"); !strings.Contains(text, "needs no licence") || !strings.HasSuffix(text, "<nil>") {
			t.Errorf("for a trial it said: %s", text)
		}
		if err := endTrial(c); err != nil {
			return err
		}
		if text := run("0s"); !strings.Contains(text, "shard-0-a does not answer") || !strings.Contains(text, "error: not every group has been founded") {
			t.Errorf("before any replica ran it said: %s", text)
		}
		go func() { said <- run("3m") }()
		return nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	if text := <-said; !strings.Contains(text, "The ledger is founded") || !strings.HasSuffix(text, "<nil>") {
		t.Errorf("it said: %s", text)
	}
	for _, group := range []string{"map-0", "coordinator-0", "shard-0"} {
		if used, _ := filepath.Glob(filepath.Join(running.Config.OfflineDir(), "licences", "*", group+"-?.ran")); len(used) < protocol.Majority {
			t.Errorf("%s runs, and the register has only these licences as used: %q", group, used)
		}
	}
}
