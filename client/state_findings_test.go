//go:build findings

package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
)

// Bug 900. The default journal cannot be written, as when its disk is full, and is back just afterwards.
func TestAConfirmationIsClaimedThoughTheDefaultJournalFailed(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		_, config := start(t)
		c, dir := dial(t, config), filepath.Join(config.StateDir, "journal")
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		os.RemoveAll(dir)
		r, _ := c.Submit(ctx, spend(c.Info(), 0))
		os.Mkdir(dir, 0o700)
		c.Close()
		if confirmed, unanswered := countClaims(dir); r.Confirmed() && confirmed+unanswered == 0 {
			t.Error("the payment was reported as confirmed, and no claim has it")
		}
	})
}
