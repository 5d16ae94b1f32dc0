package local_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// parentVariable names the directory in which this program is to run a cluster until it is killed.
const parentVariable = "KESTREL_TEST_PARENT"

const patience = time.Minute

var (
	plan   = cluster.Plan{Layout: protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 2}}
	shardE = protocol.Node{Role: protocol.Shard, Site: 4}
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	if dir := os.Getenv(parentVariable); dir != "" {
		c, err := local.Start(context.Background(), local.Options{Dir: dir, Plan: plan})
		if err == nil {
			c.Pause(shardE)
		}
		fmt.Println(err)
		time.Sleep(patience)
		return
	}
	m.Run()
}

func start(t *testing.T, options local.Options) (*local.Cluster, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	options.Plan = plan
	c, err := local.Start(ctx, options)
	if err == nil {
		t.Cleanup(c.Close)
	}
	return c, err
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}
