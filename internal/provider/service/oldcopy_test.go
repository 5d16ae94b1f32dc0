package service

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// rejecting is a cluster that has no coins, and remembers what it has been sent.
type rejecting struct {
	obliging
	sent sync.Map
}

func (r *rejecting) Submit(_ context.Context, raw []byte) (client.Result, error) {
	r.sent.Store(must(new(money.Payment).Decode(raw)), true)
	return client.Result{Reason: api.Reason_REASON_INPUT_ABSENT}, nil
}

func (r *rejecting) Outcomes(_ context.Context, refs ...money.Ref) (results []client.Result, _ error) {
	for _, ref := range refs {
		reason := api.Reason_REASON_UNDECIDED
		if _, sent := r.sent.Load(ref); sent {
			reason = api.Reason_REASON_INPUT_ABSENT
		}
		results = append(results, client.Result{Reason: reason})
	}
	return results, nil
}

func TestAMachineThatIsPutBackHonoursNoRevokedToken(t *testing.T) {
	machine, snapshot, cluster := must(os.MkdirTemp("", "m")), t.TempDir(), new(rejecting) // a socket's path must be short
	defer os.RemoveAll(machine)
	t.Setenv("XDG_CACHE_HOME", machine)
	t.Setenv("HOME", machine)
	open := func() *wallet.Wallet {
		return must(wallet.OpenOrCreate(filepath.Join(machine, "w"), money.Network{}, payee))
	}
	w := open()
	statuses := map[string]int{grant(w, "kept", wallet.RoleWatch, 100): 200, grant(w, "stolen", wallet.RoleWatch, 100): 401}
	serve := func(w *wallet.Wallet) {
		defer w.Close()
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		listener := must(Listen("127.0.0.1:0", false))
		running.Go(func() {
			Run(ctx, listener, Options{Store: w.Store(), Cluster: cluster, Log: slog.New(slog.DiscardHandler)})
		})
		for token, want := range statuses {
			request := must(http.NewRequest(http.MethodGet, "http://"+listener.Addr().String()+"/metrics", nil))
			request.Header.Set("Authorization", "Bearer "+token)
			response := must(http.DefaultClient.Do(request))
			if response.Body.Close(); response.StatusCode != want {
				t.Errorf("a token got %d, not %d", response.StatusCode, want)
			}
		}
	}
	must(0, os.CopyFS(snapshot, os.DirFS(machine)))
	must(0, w.Store().Revoke("stolen"))
	serve(w)

	must(0, os.RemoveAll(machine))
	must(0, os.CopyFS(machine, os.DirFS(snapshot)))
	for _, file := range must(filepath.Glob(machine + "/w*")) {
		must(0, os.Chmod(file, 0o600))
	}
	serve(open())
}
