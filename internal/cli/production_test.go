package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// The tests make up hosts' names, about which no name server should be asked.
func init() {
	net.DefaultResolver.PreferGo = true
	net.DefaultResolver.Dial = func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the tests have no name server")
	}
}

// initOn founds a cluster with one of some hosts at each site.
func initOn(t *testing.T, trial bool, hosts string) (dir string, err error) {
	dir = filepath.Join(t.TempDir(), "cluster")
	args := strings.Fields("init --validators 1 --coordinators 1 --shards 1 --issuer-threshold 1 --dir " + dir)
	if trial {
		args = append(args, "--trial-issuer-keys", "1")
	} else {
		args = append(args, "--anchors", "data", "--retention", "90d", "--issuer-key", money.GenerateKey().Public().String())
	}
	for site, host := range strings.Fields(hosts) {
		args = append(args, "--site", fmt.Sprint(protocol.Site(site), "=", host))
	}
	return dir, execute(t.Context(), "", io.Discard, args...)
}

func TestTheFirstProviderHasALimitExceptInATrial(t *testing.T) {
	for trial, want := range map[bool]int{false: clustermap.NewProvidersLimit, true: 0} {
		dir, err := initOn(t, trial, "a1 b1 c1 d1 e1")
		c, loadErr := cluster.Load(filepath.Join(dir, cluster.FileName))
		if err := errors.Join(err, loadErr); err != nil {
			t.Fatal(err)
		}
		m, err := c.ReadMap(protocol.Node{Role: protocol.Validator})
		if err != nil {
			t.Fatal(err)
		}
		if got := m.Providers[cluster.DefaultName]; got.PaymentsPerSecond != want || len(got.Serials) != 1 {
			t.Errorf("with trial %t, the provider is %+v", trial, got)
		}
	}
}
