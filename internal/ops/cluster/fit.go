package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// This file chooses among the layouts that carry a need: how large the shards are, and which hosts run which roles. See journal/the-large-size.md.

// A shard replica's memory limit is UsualShardBytes, or LargeShardBytes if the hosts have room for that.
// Each doubling saves groups, but such a shard takes twice as long to load, to rebuild and to audit.
const UsualShardBytes, LargeShardBytes = 8 * gib, 16 * gib

const (
	// With more than manyShards, the messages between groups cost more than larger shards do. A shard
	// may then fill its host, up to largestShardBytes. From that many on, shards and coordinators keep to different hosts.
	manyShards        = 4
	largestShardBytes = 32 * gib

	// DefaultPartBits suits a billion coins. Beyond that, ranges are kept to about usualRangeCoins for as long as there can be more.
	DefaultPartBits = 14
	usualRangeCoins = 64 << 10

	// mostHostsTried is how many at each site [Need.FewestHosts] tries.
	mostHostsTried = 200
)

// PartBits returns the number of bits that cut the coins into ranges.
func (n Need) PartBits() int {
	bits := DefaultPartBits
	for bits < maxPartBits && n.Coins>>bits > usualRangeCoins {
		bits++
	}
	return bits
}

// Fit is [Need.Layout], but may also share out the roles among hosts that name none. It returns the hosts with those roles.
//
// Each of many shards gets a host, and shares it with the validator that reads it in an audit. The other hosts each run a
// checker, and the coordinators too if they have room. No shard's leader then meets another leader, whichever sites are lost.
func (n Need) Fit(layout protocol.Layout, leaders Leaders, hosts []Host) (protocol.Layout, []Host, error) {
	whole, err := n.Layout(layout, leaders, hosts)
	if whole.Shards < manyShards || slices.ContainsFunc(hosts, func(h Host) bool { return len(h.Roles) > 0 }) {
		return whole, hosts, err
	}
	layout.Checkers = cmp.Or(layout.Checkers, max(min(len(hosts)/protocol.Sites-whole.Shards, whole.Shards), DefaultCheckers))
	for _, beside := range [][]protocol.Role{{protocol.Validator}, {protocol.Validator, protocol.Coordinator}} {
		divided := divide(hosts, whole.Shards, beside)
		if apart, err := n.Layout(layout, leaders, divided); err == nil && apart.Validators <= apart.Shards {
			return apart, divided, nil
		}
	}
	return whole, hosts, err
}

// divide gives each site's first hosts to shards and some other roles, and the rest to coordinators and checkers.
func divide(hosts []Host, shards int, beside []protocol.Role) []Host {
	var seen [protocol.Sites]int
	divided := make([]Host, len(hosts))
	for i, h := range hosts {
		divided[i] = Host{Site: h.Site, Name: h.Name, Roles: []protocol.Role{protocol.Coordinator, protocol.Checker}}
		if seen[h.Site]++; seen[h.Site] <= shards {
			divided[i].Roles, divided[i].barred = append([]protocol.Role{protocol.Shard}, beside...), protocol.Checker
		}
	}
	return divided
}

// ShardMemory returns the limit to give each shard replica. It is a larger one only if that saves a group, and
// every host could hold its shards at that limit beside its other nodes. A shard refuses coins at its limit, and not at its host's.
func (n Need) ShardMemory(layout protocol.Layout, leaders Leaders, hosts []Host) int64 {
	n.ShardMemoryBytes = UsualShardBytes
	best, _ := n.Layout(layout, leaders, hosts)
	chosen, shards := n.ShardMemoryBytes, best.Shards
	// A shard that fills its host leaves room for a validator, a coordinator and the kernel.
	for _, n.ShardMemoryBytes = range []int64{LargeShardBytes, min(n.HostMemoryBytes*13/16/gib*gib, largestShardBytes)} {
		if n.ShardMemoryBytes <= chosen || n.ShardMemoryBytes != LargeShardBytes && shards <= manyShards {
			continue
		}
		larger, divided, err := n.Fit(layout, leaders, hosts)
		if shards = larger.Shards; err == nil && larger.Shards < best.Shards && n.holdFullShards(larger, leaders, divided) {
			best, chosen = larger, n.ShardMemoryBytes
		}
	}
	return chosen
}

func (n Need) holdFullShards(layout protocol.Layout, leaders Leaders, hosts []Host) bool {
	nodes, err := leaders.Place(layout, hosts, DefaultBasePort)
	byHost := map[string]float64{}
	for node, endpoint := range nodes {
		bytes := n.bytes(layout, node.Role)
		if node.Role == protocol.Shard {
			bytes = float64(n.ShardMemoryBytes)
		}
		if byHost[endpoint.Host] += bytes; byHost[endpoint.Host] > float64(n.HostMemoryBytes) {
			return false
		}
	}
	return err == nil
}

// FewestHosts returns how many hosts each site needs if none names a role and the shards' size is left open, or 0 if too many.
func (n Need) FewestHosts(leaders Leaders) int {
	var hosts []Host
	for count := 1; count <= mostHostsTried; count++ {
		for site := range protocol.Site(protocol.Sites) {
			hosts = append(hosts, Host{Site: site, Name: fmt.Sprint(site, count)})
		}
		if float64(count)*float64(n.HostMemoryBytes) < float64(n.Coins)*coinBytes/coinsShare {
			continue
		}
		n.ShardMemoryBytes = n.ShardMemory(protocol.Layout{}, leaders, hosts)
		if _, _, err := n.Fit(protocol.Layout{}, leaders, hosts); err == nil {
			return count
		} else if !errors.Is(err, ErrTooFewHosts) {
			break
		}
	}
	return 0
}
