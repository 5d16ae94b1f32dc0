package inject

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// These two exist only on separate machines.
const (
	// KillAll kills every node at once. They start again when it ends.
	KillAll fault.Kind = "kill-all"
	// Outside only marks the time of a fault that is made by other means, as [fault.SlowDisk] is by the machine's host.
	Outside fault.Kind = "outside"
)

// OnHosts lists the faults that a [Host] can make.
var OnHosts = slices.Concat(fault.OnOneMachine, []fault.Kind{fault.Starved, fault.Leaky}, fault.OfPartOfASite, fault.Scarcity, []fault.Kind{fault.Noisy, KillAll, Outside})

// A Host makes its own part of each fault of a cluster on separate machines: what happens
// to its nodes, and to the packets that it sends. Every host must do so at the same time.
type Host struct {
	Injector
	Uplink wan.Uplink
	// Shared must give every host the same numbers.
	Shared *rand.Rand

	name      string
	sites     [protocol.Sites][]string // each one's hosts
	addresses map[string]netip.Addr    // of all other hosts, the providers' too
}

// NewHost looks up the other hosts of the injector's cluster, and those from which providers call.
func NewHost(ctx context.Context, in Injector, name string, providers []string) (*Host, error) {
	h := &Host{Injector: in, name: name, sites: hostsBySite(in.Cluster.Config), addresses: map[string]netip.Addr{}}
	for _, other := range append(slices.Concat(h.sites[:]...), providers...) {
		if other == name {
			continue
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", other)
		if err == nil && len(h.addresses) == 0 {
			h.Uplink, err = wan.UplinkTo(addresses[0].Unmap())
		}
		if err != nil {
			return nil, fmt.Errorf("finding the way to host %s: %w", other, err)
		}
		h.addresses[other] = addresses[0].Unmap()
	}
	return h, nil
}

func hostsBySite(c *cluster.Cluster) (sites [protocol.Sites][]string) {
	for _, node := range c.AllNodes() {
		if host := c.Endpoint(node).Host; !slices.Contains(sites[node.Site], host) {
			sites[node.Site] = append(sites[node.Site], host)
		}
	}
	return sites
}

// MostLeading orders the sites by how many of some leaders they have. Among equals the next
// in line to lead comes first, because its loss hurts most.
func MostLeading(c *cluster.Cluster, leaders []protocol.Node) []protocol.Site {
	var count [protocol.Sites]int
	for _, leader := range leaders {
		count[leader.Site]++
	}
	sites := c.Ranking(protocol.Node{Role: protocol.Shard})
	slices.SortStableFunc(sites[:], func(a, b protocol.Site) int { return count[b] - count[a] })
	return sites[:]
}

// An Aim is the hosts that a fault strikes.
type Aim struct {
	Name  string
	sites []protocol.Site
	hosts []string
	// robbed is the host that [fault.RobbedTwoSites] robs, beside those that vanish.
	robbed string
}

// Aim chooses a fault's victims. Hosts that have seen the same leaders choose alike.
func (h *Host) Aim(kind fault.Kind, leaders []protocol.Node) Aim {
	config := h.Cluster.Config
	sites, leaders := SitesToStrike(config, kind, leaders)
	a := Aim{sites: sites[:kind.Sites()]}
	for _, site := range a.sites {
		a.hosts = append(a.hosts, h.sites[site]...)
	}
	switch kind {
	case fault.Overload, fault.Flood:
		a.Name, a.hosts = noNode, nil
	case fault.RobbedSome:
		a.Name, a.hosts = someMachines, slices.Concat(h.sites[:]...)
	case fault.RobbedTwoSites:
		a.robbed, a.Name = h.leadingMost(h.sites[sites[2]], leaders)
		a.Name, a.hosts = fmt.Sprint("sites ", sites[:2], ", and ", a.Name), slices.Concat(h.sites[sites[0]], h.sites[sites[1]])
	case KillAll, fault.Noisy, fault.HalfCores:
		a.Name, a.hosts = "every node", slices.Concat(h.sites[:]...)
	case fault.TwoSites, fault.PartialCut, fault.Wipe, fault.CutOff:
		a.Name = fmt.Sprint("sites ", a.sites)
	case fault.SlowValidator:
		t := h.Victim(kind, a.sites...)
		a.Name, a.hosts = t.Name, []string{config.Endpoint(t.Nodes[0]).Host}
	default:
		host, name := h.leadingMost(a.hosts, leaders)
		a.Name, a.hosts = name, []string{host}
	}
	return a
}

// leadingMost returns the one of some hosts that runs most leaders, and a name for it that lists them.
func (h *Host) leadingMost(hosts []string, leaders []protocol.Node) (host, name string) {
	led := map[string][]string{}
	for _, leader := range leaders {
		host := h.Cluster.Config.Endpoint(leader).Host
		led[host] = append(led[host], leader.String())
	}
	host = slices.MaxFunc(hosts, func(a, b string) int { return len(led[a]) - len(led[b]) })
	return host, fmt.Sprintf("%s (%s)", host, strings.Join(led[host], " "))
}

// Start begins this host's part of a fault, which lasts until end is called. It has lately sent so many bytes a second.
func (h *Host) Start(ctx context.Context, f fault.Fault, a Aim, sentPerSecond float64) (end func()) {
	own := Target{Nodes: h.Cluster.EveryNode()}
	if a.robbed == h.name {
		return h.stutter(ctx, f, own.Nodes)
	}
	switch f.Kind {
	case fault.CutOff, fault.CutOffMachine, fault.PartialCut:
		return h.harm(wan.Harm{Loss: 1}, func(other string) bool { return h.parts(f.Kind, a, other) })
	}
	if !slices.Contains(a.hosts, h.name) || f.Kind == Outside {
		return func() {}
	}
	harmAll := func(harm wan.Harm) func() { return h.harm(harm, func(string) bool { return true }) }
	switch f.Kind {
	case KillAll:
		return h.kill(own)
	case fault.RobbedSome:
		machines := make([][]protocol.Node, len(a.hosts))
		machines[slices.Index(a.hosts, h.name)] = own.Nodes
		return h.robSome(ctx, f, rand.New(rand.NewPCG(h.Shared.Uint64(), 0)), machines)
	case fault.TwoSites, fault.RobbedTwoSites:
		return both(harmAll(wan.Harm{Loss: 1}), h.cutPower(own))
	case fault.Late, fault.LateMachine:
		return harmAll(wan.Harm{Delay: f.Delay()})
	case fault.Thin, fault.ThinMachine:
		return harmAll(wan.Harm{BytesPerSecond: max(sentPerSecond*f.Capacity(), 1)})
	case fault.Mute:
		return cycle(ctx, f, func() func() { return harmAll(wan.Harm{Loss: 1}) })
	case fault.BlackHole:
		return harmAll(wan.Harm{LargestBytes: fault.LargePacketBytes})
	case fault.Leaky:
		return harmAll(wan.Harm{Loss: f.Loss()})
	case fault.Starved:
		return h.busyLoops(ctx, int(f.BusyLoops()*float64(runtime.NumCPU())))
	case fault.SlowValidator:
		own = h.Victim(f.Kind, a.sites...)
	}
	return h.Injector.Start(ctx, f, own)
}

// parts reports whether a fault comes between this host and another.
func (h *Host) parts(kind fault.Kind, a Aim, other string) bool {
	return h.cuts(kind, a, h.name, other) || h.cuts(kind, a, other, h.name)
}

// cuts reports whether a fault cuts a host off from a server that it does not strike in the same way.
func (h *Host) cuts(kind fault.Kind, a Aim, victim, other string) bool {
	site := slices.IndexFunc(h.sites[:], func(hosts []string) bool { return slices.Contains(hosts, other) })
	if site < 0 || !slices.Contains(a.hosts, victim) {
		return false
	}
	if kind != fault.PartialCut {
		return !slices.Contains(a.hosts, other)
	}
	first, even := slices.Contains(h.sites[a.sites[0]], victim), slices.Index(h.sites[site], other)%2 == 0
	return !slices.Contains(h.sites[site], victim) && first == even
}

func (h *Host) harm(harm wan.Harm, to func(host string) bool) (end func()) {
	var peers []netip.Addr
	for host, address := range h.addresses {
		if to(host) {
			peers = append(peers, address)
		}
	}
	if len(peers) == 0 {
		return func() {}
	}
	finish, err := h.Uplink.Detour(peers, harm)
	if err != nil {
		h.Fail(err)
		return func() {}
	}
	return func() {
		if err := finish(); err != nil {
			h.Fail(err)
		}
	}
}
