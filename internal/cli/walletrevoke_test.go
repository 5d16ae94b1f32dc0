package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var errNoValidator = errors.New("no validator answers")

type clusterAway struct{ wallet.Cluster }

func (clusterAway) Info() client.Info {
	return client.Info{Network: money.Network{1}, AdmissionWindow: 5 * time.Minute}
}

func (clusterAway) Advance(ctx context.Context, raw []byte) (client.TurnAnswer, error) {
	return client.TurnAnswer{}, errNoValidator
}

func (clusterAway) Submit(context.Context, []byte) (client.Result, error) {
	return client.Result{}, errNoValidator
}

func (clusterAway) Outcomes(context.Context, ...money.Ref) ([]client.Result, error) {
	return nil, errNoValidator
}

// Bug 2162.
func TestRevokeThroughAServiceSaysThatTheClusterHasNotBeenTold(t *testing.T) {
	dir, err := os.MkdirTemp("", "w") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "w")
	s, err := wallet.Create(path, wallet.NewPhrase(), money.Network{1}, money.GenerateKey().Owner(), wallet.Options{Mirror: path + ".mirror"})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	if _, err := s.Grant(wallet.Caller{Name: "till", Role: "pay", CallsPerSecond: 1}); err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stop()
	serving.Go(func() { s.Serve(ctx, clusterAway{}) })
	for _, err := wallet.Connect(path, ""); errors.Is(err, wallet.ErrNotServed); _, err = wallet.Connect(path, "") {
		time.Sleep(time.Millisecond)
	}

	var warned strings.Builder
	root := Root()
	root.SetArgs([]string{"wallet", "revoke", "till", "--wallet", path})
	root.SetOut(io.Discard)
	root.SetErr(&warned)
	if err := root.ExecuteContext(ctx); err != nil || !strings.Contains(warned.String(), "has not been told") {
		t.Errorf("it gave %v, and warned %q", err, &warned)
	}
}
