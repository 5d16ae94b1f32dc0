//go:build long && timed

package bench

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

func TestHostsKillAllNodesAtOnceAndTheirRecordsMerge(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), site+1)})
	}
	layout := protocol.Layout{Validators: 1, Checkers: 1, Coordinators: 1, Shards: 1, PartBits: leastPartBits}
	nodes, err := cluster.Place(layout, hosts, cluster.DefaultBasePort)
	check(err)
	config, err := cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: nodes})
	check(err)
	check(fund.Declare(config, fund.Plan{Seed: 1, Coins: fund.MinCoins}))
	check(fund.Write(t.Context(), config, layout.Nodes(protocol.Shard), io.Discard))
	var running []*local.Cluster
	for _, host := range hosts {
		c, err := local.StartHost(config, host.Name)
		check(err)
		defer c.Close()
		defer c.CutPower(c.EveryNode()...)
		running = append(running, c)
	}
	check(running[0].WaitReady(t.Context()))

	options := optionsOf("retail")
	options.StartAt, options.Phases[0].Seconds = time.Now().Add(6*time.Second), 6
	faults, err := ParseFaults([]string{"2s:kill-all:1s"})
	check(err)
	var beside errgroup.Group
	records := make([]*figures.HostRecord, len(hosts))
	for i, host := range hosts {
		beside.Go(func() (err error) {
			records[i], err = HostRun{Host: host.Name, StartAt: options.StartAt, Length: 6 * time.Second, Faults: faults, Progress: io.Discard}.Run(t.Context(), running[i])
			return err
		})
	}
	record, err := Run(t.Context(), config, options)
	check(err)
	check(beside.Wait())
	for _, h := range records {
		check(record.AddHost(h))
	}
	s := record.Summary()
	if s.WrongAnswers+s.Unanswered > 0 || !s.AuditBalanced || s.MaxMS < 1000 || s.CPUMicrosByRole["shard"] == 0 || record.Faults[0].Struck != "every node" {
		t.Errorf("the run gave %+v, %+v and the faults %+v", s, s.ServerCost, record.Faults)
	}

	records[0].Faults[0].Struck = "another"
	if check(record.AddHost(records[0])); record.Faults[0].Struck == "every node" {
		t.Error("hosts that disagreed went unnoticed")
	}
	if records[0].Start = time.Now(); record.AddHost(records[0]) == nil {
		t.Error("a host of another run was taken")
	}
}
