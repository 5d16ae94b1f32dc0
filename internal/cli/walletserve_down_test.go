//go:build long || tooling

package cli

import (
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
)

// Bug 2201. A supervisor starts the service again, so its waits would keep the file from `wallet revoke` for the whole outage.
func TestAServiceDoesNotHoldItsFileWhileTheClusterIsDown(t *testing.T) {
	dir := t.TempDir()
	files := []string{"--cluster", filepath.Join(dir, cluster.FileName), "--wallet", filepath.Join(t.TempDir(), "bank.wallet")}
	for _, args := range [][]string{
		{"init", "--dir", dir, "--trial-issuer-keys=2", "--site=a=127.0.0.1", "--site=b=127.0.0.1", "--site=c=127.0.0.1", "--site=d=127.0.0.1", "--site=e=127.0.0.1"},
		append([]string{"wallet", "create", "--no-passphrase"}, files...),
	} {
		if err := execute(t.Context(), "", io.Discard, args...); err != nil {
			t.Fatal(err)
		}
	}
	began := time.Now()
	err := execute(t.Context(), "", io.Discard, append([]string{"wallet", "serve"}, files...)...)
	if took := time.Since(began); !errors.Is(err, client.ErrTooFewSites) || took >= 18*time.Second {
		t.Errorf("after %v, it ended with %v", took, err)
	}
}
