package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func usualNeed(rate int) Need {
	return Need{
		PaymentsPerSecond: rate, Coins: 800_000_000, HostCores: 8, HostMemoryBytes: 32 << 30, ShardMemoryBytes: 8 << 30,
		AdmissionWindowSeconds: DefaultAdmissionWindowSeconds,
	}
}

// fewestHosts returns the first number of hosts at each site that a need fits, and its layout.
func fewestHosts(t *testing.T, n Need) (int, protocol.Layout) {
	leaders := Leaders{n.Placement(), DefaultRanking}
	hosts := n.FewestHosts(leaders)
	n.ShardMemoryBytes = n.ShardMemory(protocol.Layout{}, leaders, hostsAtEachSite(hosts))
	layout, _, err := n.Fit(protocol.Layout{}, leaders, hostsAtEachSite(hosts))
	if err != nil {
		t.Fatalf("%+v fits no number of hosts: %v", n, err)
	}
	return hosts, layout
}

func TestTheSizingTableIsWhatInitChooses(t *testing.T) {
	page, err := os.ReadFile("../../../docs/operating.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, rate := range []string{"10,000", "50,000", "170,000", "500,000", "1,000,000", "2,000,000"} {
		perSecond, _ := strconv.Atoi(strings.ReplaceAll(rate, ",", ""))
		hosts, layout := fewestHosts(t, usualNeed(perSecond))
		row := fmt.Sprintf("\n| %s | %d | %d | %d | %d |", rate, hosts, layout.Validators, layout.Coordinators, layout.Shards)
		if !strings.Contains(string(page), row) {
			t.Errorf("docs/operating.md has no row that begins%s", row)
		}
	}
}

// See journal/bugs/502-the-least-hardware-collapses.md. Three hosts have carried the peak through every fault.
func TestThePeakNeedsThreeHostsOfEightCoresAtEachSite(t *testing.T) {
	need := usualNeed(170_000)
	for _, need.IFMA = range []bool{false, true} {
		if hosts, _ := fewestHosts(t, need); hosts != 3 {
			t.Errorf("with IFMA %t, the peak takes %d hosts at each site", need.IFMA, hosts)
		}
		if _, err := need.Layout(protocol.Layout{}, Leaders{Gathered, DefaultRanking}, KeepHostsForCheckers(hostsAtEachSite(3))); err != nil {
			t.Errorf("with IFMA %t and a host for the checkers: %v", need.IFMA, err)
		}
	}
}

// Two shards of 16 GiB would fit on a host of 32 with the coins that they have at first, and exhaust it before they were full.
func TestShardsAreLargeOnlyIfTheirHostsCouldHoldThemFull(t *testing.T) {
	for name, c := range map[string]struct {
		hosts, shards int
		coins, want   int64
	}{
		"a host for each":     {hosts: 3, coins: 800_000_000, want: LargeShardBytes},
		"two on a host":       {hosts: 2, coins: 800_000_000, want: UsualShardBytes},
		"no group is saved":   {hosts: 3, coins: 1_000_000, want: UsualShardBytes},
		"the number is given": {hosts: 8, shards: 8, coins: 800_000_000, want: UsualShardBytes},
	} {
		need := usualNeed(10_000)
		need.Coins = c.coins
		if got := need.ShardMemory(protocol.Layout{Shards: c.shards}, Leaders{Gathered, DefaultRanking}, hostsAtEachSite(c.hosts)); got != c.want {
			t.Errorf("%s: a shard gets %d GiB, want %d", name, got/gib, c.want/gib)
		}
	}
}

func TestSmallHostsGetMoreGroups(t *testing.T) {
	need := usualNeed(500_000)
	_, large := fewestHosts(t, need)
	need.HostCores, need.HostMemoryBytes = 2, 4<<30
	hosts := hostsAtEachSite(100)
	for i := range hosts {
		hosts[i].Roles = []protocol.Role{[]protocol.Role{protocol.Validator, protocol.Coordinator, protocol.Shard}[i%3]}
	}
	small, err := need.Layout(protocol.Layout{}, Leaders{Gathered, DefaultRanking}, hosts)
	if err != nil || small.Shards <= large.Shards || small.Validators <= large.Validators {
		t.Errorf("large hosts got %+v, and small ones %+v with error %v", large, small, err)
	}
}

func TestALayoutThatCannotCarryTheNeedIsRefusedWithTheReason(t *testing.T) {
	for complaint, change := range map[string]func(*Need, *protocol.Layout){
		"the hosts are too few for 2000000 payments": func(n *Need, _ *protocol.Layout) { n.PaymentsPerSecond = 2_000_000 },
		"and 8000000000 coins":                       func(n *Need, _ *protocol.Layout) { n.Coins *= 10 },
		"need at least 2 coordinators":               func(_ *Need, l *protocol.Layout) { l.Coordinators = 1 },
		"each of 2 shards needs":                     func(_ *Need, l *protocol.Layout) { l.Shards = 2 },
		"at most 4096":                               func(n *Need, _ *protocol.Layout) { n.Coins <<= 20 },
		"at least 2 cores":                           func(n *Need, _ *protocol.Layout) { n.HostCores = 1 },
		"above zero":                                 func(n *Need, _ *protocol.Layout) { n.Coins = 0 },
	} {
		need, layout := usualNeed(170_000), protocol.Layout{}
		change(&need, &layout)
		if _, err := need.Layout(layout, Leaders{Gathered, DefaultRanking}, hostsAtEachSite(3)); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}
