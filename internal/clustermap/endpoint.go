package clustermap

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
)

const maxPort = 65535

// An Endpoint is where a node can be reached.
type Endpoint struct {
	Host      string `toml:"host" json:"host"`
	PeerPort  int    `toml:"peer_port" json:"peer_port"`         // for other nodes
	AdminPort int    `toml:"admin_port" json:"admin_port"`       // HTTPS, for operators
	APIPort   int    `toml:"api_port" json:"api_port,omitempty"` // HTTPS, for providers; validators only
	// Generation is the number of the job that added the node or last moved it, or else 0.
	// A node's certificate names one generation, and its peers accept only the map's.
	Generation uint64 `toml:"generation" json:"generation,omitempty"`
}

// Address returns the address at which others reach one of the node's ports.
func (e Endpoint) Address(port int) string { return net.JoinHostPort(e.Host, strconv.Itoa(port)) }

// Listen opens one of the node's ports. It takes every interface, because the
// host's public address may not be its own, unless the host is loopback.
func (e Endpoint) Listen(port int) (net.Listener, error) {
	if !e.IsLoopback() {
		e.Host = ""
	}
	listener, err := net.Listen("tcp", e.Address(port))
	if err != nil {
		return nil, fmt.Errorf("%w: stop whatever holds the port, or give the node another in the cluster file", err)
	}
	return listener, nil
}

// IsLoopback reports whether the host is whichever machine one is on.
func (e Endpoint) IsLoopback() bool { return e.Host == "localhost" || net.ParseIP(e.Host).IsLoopback() }

// AdminURL returns the base of the node's status and metrics pages.
func (e Endpoint) AdminURL() string { return "https://" + e.Address(e.AdminPort) }

// APIURL returns the base of a validator's provider API.
func (e Endpoint) APIURL() string { return "https://" + e.Address(e.APIPort) }

// Ports lists the ports that the node uses.
func (e Endpoint) Ports() []int {
	if e.APIPort == 0 {
		return []int{e.PeerPort, e.AdminPort}
	}
	return []int{e.PeerPort, e.AdminPort, e.APIPort}
}

// CheckNodes requires a group of each role but that of checker, a node of each group at every site, and ports of its own for each node.
func CheckNodes(nodes map[protocol.Node]Endpoint) error {
	users, roles := addresses{}, map[protocol.Role]bool{}
	for _, node := range sorted(nodes) {
		for site := range protocol.Site(protocol.Sites) {
			if _, ok := nodes[node.At(site)]; !ok {
				return fmt.Errorf("nodes.%s: is missing: every site has the same nodes, so add a line for it", node.At(site))
			}
		}
		if err := users.take(node, nodes[node]); err != nil {
			return err
		}
		roles[node.Role] = true
	}
	for role := protocol.Validator; role.IsNode(); role++ {
		if !roles[role] {
			return fmt.Errorf("nodes: there is no %s: add a line for one at each site", role)
		}
	}
	return nil
}

// CheckSites returns an error if a new endpoint would have a host serve one more site than it does, since its loss would
// count as theirs together. A trial cluster keeps the shared hosts that it was founded with, and may use loopback freely.
// It also applies [CheckCheckers].
func CheckSites(added map[protocol.Node]Endpoint, inUse ...map[protocol.Node]Endpoint) error {
	served := map[string]protocol.SiteSet{}
	for _, nodes := range inUse {
		for node, endpoint := range nodes {
			served[endpoint.machine()] |= protocol.SetOf(node.Site)
		}
	}
	for _, node := range sorted(added) {
		endpoint := added[node]
		sites := served[endpoint.machine()]
		for site := range protocol.Site(protocol.Sites) {
			if sites.Has(site) && !sites.Has(node.Site) && !endpoint.IsLoopback() {
				return fmt.Errorf("%s serves site %s, so with %s on it the cluster could not lose any two sites: choose a host of site %s", endpoint.Host, site, node, node.Site)
			}
		}
		served[endpoint.machine()] |= protocol.SetOf(node.Site)
	}
	return CheckCheckers(added, inUse...)
}

// machine is the same for all spellings of one name or of one address.
func (e Endpoint) machine() string {
	if address := net.ParseIP(e.Host); address != nil {
		return address.String()
	}
	return strings.ToLower(e.Host)
}

// addresses says which node uses each host's port.
type addresses map[string]protocol.Node

// take gives a node the addresses of an endpoint, if that is well formed and they are free.
func (users addresses) take(node protocol.Node, endpoint Endpoint) error {
	if err := endpoint.check(node); err != nil {
		return err
	}
	for _, port := range endpoint.Ports() {
		address := endpoint.Address(port)
		if other, taken := users[address]; taken {
			return fmt.Errorf("nodes.%s: %s is also used by %s: choose another port", node, address, other)
		}
		users[address] = node
	}
	return nil
}

// HostName matches the names that the map takes for a host.
var HostName = regexp.MustCompile(`^[A-Za-z0-9]([A-Za-z0-9._-]{0,251}[A-Za-z0-9])?$`)

func (e Endpoint) check(node protocol.Node) error {
	field := "nodes." + node.String()
	if net.ParseIP(e.Host) == nil && !HostName.MatchString(e.Host) {
		return fmt.Errorf("%s.host: is %q: write a host name or an IP address, without a port", field, e.Host)
	}
	var apiErr error
	if node.Role == protocol.Validator {
		apiErr = checkPort(field+".api_port", e.APIPort)
	} else if e.APIPort != 0 {
		apiErr = fmt.Errorf("%s.api_port: only validators serve providers: remove the field", field)
	}
	return errors.Join(checkPort(field+".peer_port", e.PeerPort), checkPort(field+".admin_port", e.AdminPort), apiErr)
}

func checkPort(field string, port int) error {
	if port < 1 || port > maxPort {
		return fmt.Errorf("%s: is %d: use a number from 1 to %d", field, port, maxPort)
	}
	return nil
}
