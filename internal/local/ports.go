package local

import (
	"errors"
	"maps"
	"net"
	"slices"
	"strconv"

	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Host is the host of every node.
const Host = "127.0.0.1"

// A dead node's ports must stay free until it returns. So they lie below those
// that the kernel gives to outgoing connections, in blocks, and a cluster warns
// others off a block by holding its first port.
const (
	firstPort  = 17400
	endPort    = 32768
	blockPorts = 100
)

// reservePorts gives each of some nodes its ports in the plan.
func (c *Cluster) reservePorts(plan *cluster.Plan, nodes map[protocol.Node]cluster.Endpoint) error {
	var ports []int
	plan.Nodes = map[protocol.Node]cluster.Endpoint{}
	for _, node := range slices.SortedFunc(maps.Keys(nodes), protocol.Node.Compare) {
		if len(ports) < 3 {
			var err error
			if ports, err = c.freePorts(3); err != nil {
				return err
			}
		}
		endpoint := cluster.Endpoint{Host: Host, Generation: nodes[node].Generation}
		if node.Role == protocol.Validator {
			endpoint.APIPort, ports = ports[0], ports[1:]
		}
		endpoint.PeerPort, endpoint.AdminPort, ports = ports[0], ports[1], ports[2:]
		plan.Nodes[node] = endpoint
	}
	return nil
}

// reserveShaper names the shaper in the plan, and returns a function that starts it once the cluster's file exists.
func (c *Cluster) reserveShaper(plan *cluster.Plan, options Options) (serve func() (*wan.Shaper, error), _ error) {
	if options.DelayLine {
		if plan.Shaper = cluster.DelayLine; options.DirectWithinSites {
			plan.Shaper = cluster.DelayLineBetweenSites
		}
		return func() (*wan.Shaper, error) { return wan.ServeDelayLine(c.Config, options.Network) }, nil
	}
	shaper, err := listen(0)
	if err != nil {
		return nil, err
	}
	c.held, plan.Shaper = append(c.held, shaper), shaper.Addr().String()
	return func() (*wan.Shaper, error) { return wan.Serve(shaper, c.Config, options.Network), nil }, nil
}

// freePorts reserves at least n ports.
func (c *Cluster) freePorts(n int) ([]int, error) {
	var ports []int
	for block := firstPort; len(ports) < n; block += blockPorts {
		if block+blockPorts > endPort {
			return nil, errors.New("too few loopback ports are free: use fewer nodes, or stop other clusters")
		}
		claim, err := listen(block)
		if err != nil {
			continue
		}
		c.mu.Lock()
		c.held = append(c.held, claim)
		c.mu.Unlock()
		for port := block + 1; port < block+blockPorts; port++ {
			if probe, err := listen(port); err == nil && probe.Close() == nil {
				ports = append(ports, port)
			}
		}
	}
	return ports, nil
}

func listen(port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(Host, strconv.Itoa(port)))
}

// SparePort reserves a block of ports for new nodes and returns its first, or -1 if there is none.
func (c *Cluster) SparePort() int {
	for {
		ports, err := c.freePorts(1)
		if err != nil {
			return -1
		}
		if len(ports) == blockPorts-1 {
			return ports[0]
		}
	}
}
