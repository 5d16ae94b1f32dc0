//go:build findings

package service

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Only the cluster knows of the revocation, and the books must be readable without it.
func TestARevokedTokenCannotReadAnOldCopyInAnOutage(t *testing.T) {
	dir := must(os.MkdirTemp("", "m"))
	open := func() *wallet.Wallet {
		t.Setenv("XDG_CACHE_HOME", filepath.Join(dir, "cache"))
		return must(wallet.OpenOrCreate(filepath.Join(dir, "w"), money.Network{}, payee))
	}
	w := open()
	token, mirror := grant(w, "stolen", wallet.RoleRead, 100), w.Store().Mirror()
	old := must(os.ReadFile(mirror))
	must(0, w.Store().Revoke("stolen"))
	must(0, w.Close())
	must(0, os.WriteFile(mirror, old, 0o600))
	must(0, os.Remove(filepath.Join(dir, "w")))
	must(0, os.RemoveAll(filepath.Join(dir, "cache")))

	w, listener := open(), must(Listen("127.0.0.1:0", false))
	var running sync.WaitGroup
	running.Go(func() {
		Run(t.Context(), listener, Options{Store: w.Store(), Cluster: gone{}, Log: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() { running.Wait(); w.Close(); os.RemoveAll(dir) })
	if status, _ := (bank{w, listener.Addr().String(), token}).post("GetOwner", "application/json", strings.NewReader(`{"owner": "default"}`)); status == 200 {
		t.Error("it has read a balance")
	}
}
