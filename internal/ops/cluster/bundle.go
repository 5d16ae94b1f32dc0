package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// A bundle is a directory with all that one host needs, and no other host's secret: the
// cluster file, the authority's certificate, and a directory for each of the host's nodes.

// BundleDir returns where a host's bundle is written by default.
func (c *Cluster) BundleDir(host string) string { return filepath.Join(c.Dir(), "bundles", host) }

// SplitIntoBundles moves the nodes' directories of a new cluster into their hosts' bundles.
// It leaves no copy, since a founding replica's directory must be used only once.
func (c *Cluster) SplitIntoBundles() (bundles map[string]*Cluster, err error) {
	bundles = map[string]*Cluster{}
	for node, endpoint := range c.Nodes {
		if bundles[endpoint.Host] == nil {
			if bundles[endpoint.Host], err = c.startBundle(c.BundleDir(endpoint.Host)); err != nil {
				return nil, err
			}
		}
		if err := durable.Rename(c.nodeFile(node, ""), bundles[endpoint.Host].nodeFile(node, "")); err != nil {
			return nil, err
		}
	}
	return bundles, os.Remove(filepath.Join(c.Dir(), "nodes"))
}

// WriteBundle writes into dir what a host needs to run the nodes that the map's jobs await there.
// It returns the bundle, and those nodes. For new ones it needs the keys in offline. It keeps any node's
// directory that dir already has, so dir may be the one from which the host's nodes run.
func (c *Cluster) WriteBundle(host, dir, offline string) (*Cluster, []protocol.Node, error) {
	bundle, err := c.startBundle(dir)
	if err != nil {
		return nil, nil, err
	}
	if host == "" && c.Shaper == "" { // it is for callers, whose programs may be too old to know of checkers
		maps.DeleteFunc(bundle.Nodes, isChecker)
		return bundle, nil, bundle.Save()
	}
	var nodes []protocol.Node
	arriving := bundle.Map().Arriving()
	for _, node := range bundle.AllNodes() {
		endpoint, awaited := arriving[node]
		if !awaited || endpoint.Host != host {
			continue
		}
		bundle.RunAs(node, endpoint.Generation)
		if _, err := readCopy(bundle.nodeFile(node, "")); errors.Is(err, fs.ErrNotExist) { // the map is written last
			keys, err := ReadOffline(offline, c)
			if err != nil {
				return nil, nil, err
			}
			if err := errors.Join(os.RemoveAll(bundle.nodeFile(node, "")), keys.writeNode(bundle, node, endpoint, bundleMapName)); err != nil {
				return nil, nil, err
			}
		}
		nodes = append(nodes, node)
	}
	return bundle, nodes, nil
}

// WriteClusterFile writes ca.pem and a cluster file into dir, with the nodes that the map has now.
func (c *Cluster) WriteClusterFile(dir string) error {
	_, err := c.startBundle(dir)
	return err
}

// startBundle writes the public files into dir, with the nodes that the map has now.
func (c *Cluster) startBundle(dir string) (*Cluster, error) {
	bundle := c.At(dir)
	certificate, err := os.ReadFile(c.CAPath())
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "nodes"), 0o755); err != nil { // several users pass through it, each to its own nodes' directories
		return nil, err
	}
	return bundle, errors.Join(ReplaceFile(bundle.CAPath(), certificate, 0o644), bundle.Save())
}

// RunAs makes c use the files of one generation of a node, whichever the map has. Call it before sharing c.
func (c *Cluster) RunAs(node protocol.Node, generation uint64) {
	if c.generations == nil {
		c.generations = map[protocol.Node]uint64{}
	}
	c.generations[node] = generation
}

// Wanted lists the generations of a node that have a directory beside the cluster file and a use, going by the newest copy of the map in
// any of those. During a move within one host there are two, and the one in service comes first. If none has a use, it gives the latest.
// Call it before sharing c, and then call [Cluster.RunAs].
func (c *Cluster) Wanted(node protocol.Node) (wanted []uint64) {
	latest, newest := uint64(0), c.Map()
	entries, _ := os.ReadDir(filepath.Join(c.Dir(), "nodes")) // reading the credential will say what is missing
	for _, entry := range entries {
		_, suffix, _ := strings.Cut(entry.Name(), ".")
		generation, _ := strconv.ParseUint(suffix, 10, 64)
		if entry.Name() != NodeDir(node, generation) {
			continue
		}
		wanted, latest = append(wanted, generation), max(latest, generation)
		c.RunAs(node, generation)
		if m, err := c.ReadMap(node); err == nil && m.Version > newest.Version {
			newest = m
		}
	}
	if wanted = slices.DeleteFunc(wanted, func(g uint64) bool { return !newest.Knows(node, g) }); len(wanted) == 0 {
		return []uint64{latest}
	}
	slices.Sort(wanted)
	return wanted
}

// nodeFile returns a path in a node's directory, which is nodes/NAME or nodes/NAME.GENERATION.
func (c *Cluster) nodeFile(node protocol.Node, name string) string {
	return filepath.Join(c.Dir(), "nodes", NodeDir(node, c.generation(node)), name)
}

// generation returns that of a node whose files c uses.
func (c *Cluster) generation(node protocol.Node) uint64 {
	if generation, chosen := c.generations[node]; chosen {
		return generation
	}
	return c.Endpoint(node).Generation
}

// NodesHere lists the nodes that have a directory beside the cluster file.
func (c *Cluster) NodesHere() (nodes []protocol.Node) {
	entries, _ := os.ReadDir(filepath.Join(c.Dir(), "nodes")) // the caller says that there are none
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry.Name(), ".")
		if node, err := protocol.ParseNode(name); err == nil && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// NodeDir returns the name of the directory of one generation of a node.
func NodeDir(node protocol.Node, generation uint64) string {
	if generation == 0 {
		return node.String()
	}
	return fmt.Sprint(node, ".", generation)
}

// CheckHolder returns an error unless [Cluster.Issue] takes a role and a name.
func CheckHolder(role protocol.Role, name string) error {
	if role.IsNode() {
		return fmt.Errorf("a %s is a node, and gets its credential in its host's bundle: use provider, auditor or operator, or else backup or monitor", role)
	}
	if !clustermap.CallerName.MatchString(name) {
		return fmt.Errorf("%q is not a name: use up to 63 lower-case letters, digits and hyphens", name)
	}
	return nil
}

// Issue writes a new credential for a provider, auditor or operator to path. A
// provider's works only once the map accepts it.
func (c *Cluster) Issue(authority *pki.Authority, role protocol.Role, name, path string) (pki.Identity, error) {
	if err := CheckHolder(role, name); err != nil {
		return pki.Identity{}, err
	}
	credential, err := authority.Issue(role, name)
	if err != nil {
		return pki.Identity{}, err
	}
	if err := credential.Save(path); err != nil {
		return pki.Identity{}, fmt.Errorf("%w: write the new credential somewhere else", err)
	}
	if _, err := c.Credential(role, path); err != nil { // the authority may be another cluster's
		return pki.Identity{}, errors.Join(err, os.Remove(path))
	}
	return credential.Identity, nil
}
