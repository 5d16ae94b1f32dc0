package service

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// rejecting is a cluster that has no coins, and remembers what it has been sent.
type rejecting struct {
	obliging
	sent  sync.Map
	later time.Duration // than this host's clock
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
		} else if ref.Expiry < time.Now().Add(r.later).Unix() {
			reason = api.Reason_REASON_EXPIRED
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
	statuses := map[string]int{grant(w, "kept", wallet.RolePay, 100): 200, grant(w, "stolen", wallet.RolePay, 100): 401}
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
			b := bank{w, listener.Addr().String(), token}
			if status, said := b.post("AddOwners", "application/json", strings.NewReader(`{"names": ["ann"]}`)); status != want {
				t.Errorf("a token got %d, not %d: %s", status, want, said)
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

// gone is a cluster that answers no question about a payment.
type gone struct{ obliging }

func (gone) Outcomes(context.Context, ...money.Ref) ([]client.Result, error) {
	return nil, os.ErrDeadlineExceeded
}

func (gone) Advance(context.Context, []byte) (client.TurnAnswer, error) {
	return client.TurnAnswer{}, os.ErrDeadlineExceeded
}

// startAfresh serves a store that has a mirror, and has not looked for marks.
func startAfresh(t *testing.T, c wallet.Cluster) bank {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	w, listener := must(wallet.OpenOrCreate(filepath.Join(must(os.MkdirTemp("", "m")), "w"), money.Network{}, payee)), must(Listen("127.0.0.1:0", false))
	var running sync.WaitGroup
	running.Go(func() {
		Run(t.Context(), listener, Options{Store: w.Store(), Cluster: c, Log: slog.New(slog.DiscardHandler)})
	})
	t.Cleanup(func() { running.Wait(); w.Close(); os.RemoveAll(filepath.Dir(w.Store().Mirror())) })
	return bank{w, listener.Addr().String(), grant(w, "core", wallet.RolePay, 100)}
}

func TestAServiceThatStartsInAnOutageStillGivesItsBooksAndClaims(t *testing.T) {
	b := startAfresh(t, gone{})
	for _, call := range []struct {
		name, body string
		want       int
	}{
		{"GetPayment", `{"owner": "default", "key": "k"}`, 503}, {"GetListProgress", `{"owner": "default", "key": "k"}`, 503},
		{"Claims", `{"since": "2027-01-01T00:00:00Z"}`, 200}, {"GetOwner", `{"owner": "default"}`, 200}, {"AddOwners", `{"names": ["ann"]}`, 503},
	} {
		if status, said := b.post(call.name, "application/json", strings.NewReader(call.body)); status != call.want {
			t.Errorf("%s got %d: %s", call.name, status, said)
		}
	}
}

// stinting is a cluster that answers only the first stretch of a look.
type stinting struct {
	rejecting
	asked atomic.Bool
}

func (s *stinting) Info() client.Info {
	return client.Info{AdmissionWindow: 5 * time.Minute, ClockOffset: s.later}
}

func (s *stinting) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	if s.asked.Swap(true) {
		return nil, os.ErrDeadlineExceeded
	}
	return s.rejecting.Outcomes(ctx, refs...)
}

func TestNoTokenReadsWhileTheClusterIsStillTellingOfRevocations(t *testing.T) {
	if status, said := startAfresh(t, &stinting{rejecting: rejecting{later: 30 * 24 * time.Hour}}).post("GetOwner", "application/json", strings.NewReader(`{"owner": "default"}`)); status != 503 {
		t.Errorf("it got %d: %s", status, said)
	}
}
