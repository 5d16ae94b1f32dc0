package cluster

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// lookupTimeout keeps a name server that was lost with its site from holding up the commands that replace that site.
const lookupTimeout = 5 * time.Second

// lookupHost is replaced by tests.
var lookupHost = dial.LookupHost

// checkAddresses is [clustermap.CheckSites] for the addresses that the hosts have here, so it knows an alias for what it is.
// The map cannot make this check, since its replicas must all decide alike. It passes over a name that does not resolve.
func checkAddresses(added map[protocol.Node]Endpoint, inUse ...map[protocol.Node]Endpoint) error {
	addresses := lookUpHosts(append(inUse, added))
	var taken []map[protocol.Node]Endpoint
	for _, nodes := range inUse {
		taken = append(taken, byAddress(nodes, addresses)...)
	}
	for _, nodes := range byAddress(added, addresses) {
		if err := clustermap.CheckSites(nodes, taken...); err != nil {
			return fmt.Errorf("two of the hosts' names lead to one address: %w", err)
		}
		taken = append(taken, nodes)
	}
	return nil
}

// interfaceAddrs is replaced by tests.
var interfaceAddrs = net.InterfaceAddrs

// ownHosts returns those of some nodes' hosts that have an address of this machine. Every machine has loopback, so that does not count.
func ownHosts(nodes ...map[protocol.Node]Endpoint) (hosts []string) {
	own, _ := interfaceAddrs() // without which no host is known to be this one
	for host, addresses := range lookUpHosts(nodes) {
		if slices.ContainsFunc(own, func(address net.Addr) bool {
			network, isIP := address.(*net.IPNet)
			return isIP && !network.IP.IsLoopback() && slices.Contains(addresses, network.IP.String())
		}) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// lookUpHosts returns the addresses of each host.
func lookUpHosts(all []map[protocol.Node]Endpoint) map[string][]string {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	hosts := map[string]bool{}
	for _, nodes := range all {
		for _, endpoint := range nodes {
			hosts[endpoint.Host] = true
		}
	}
	addresses := map[string][]string{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for host := range hosts {
		asking.Go(func() {
			found, _ := lookupHost(ctx, host)
			mu.Lock()
			defer mu.Unlock()
			addresses[host] = found
		})
	}
	asking.Wait()
	return addresses
}

// byAddress returns the nodes at their hosts' first addresses, then at their second, and so on.
func byAddress(nodes map[protocol.Node]Endpoint, addresses map[string][]string) (at []map[protocol.Node]Endpoint) {
	for node, endpoint := range nodes {
		for i, address := range addresses[endpoint.Host] {
			if i == len(at) {
				at = append(at, map[protocol.Node]Endpoint{})
			}
			at[i][node] = Endpoint{Host: address}
		}
	}
	return at
}
