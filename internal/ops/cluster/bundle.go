package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/ops/coinkey"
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
		if err := os.Rename(c.nodeFile(node, ""), bundles[endpoint.Host].nodeFile(node, "")); err != nil {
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
	var nodes []protocol.Node
	arriving := bundle.Map().Arriving()
	for _, node := range bundle.AllNodes() {
		endpoint, awaited := arriving[node]
		if !awaited || endpoint.Host != host {
			continue
		}
		bundle.RunAs(node, endpoint.Generation)
		if _, err := os.Stat(bundle.mapPath(node)); errors.Is(err, fs.ErrNotExist) { // the map is written last
			authority, keys, err := c.readOffline(offline)
			if err != nil {
				return nil, nil, err
			}
			if err := errors.Join(os.RemoveAll(bundle.nodeFile(node, "")), bundle.writeNode(node, endpoint, authority, keys)); err != nil {
				return nil, nil, err
			}
		}
		nodes = append(nodes, node)
	}
	return bundle, nodes, nil
}

// startBundle writes the public files into dir, with the nodes that the map has now.
func (c *Cluster) startBundle(dir string) (*Cluster, error) {
	m := c.Map()
	bundle := &Cluster{
		Version: c.Version, Shaper: c.Shaper, Genesis: c.Genesis, Leaders: c.Leaders, Tunables: c.Tunables,
		Nodes: map[protocol.Node]Endpoint{}, path: filepath.Join(dir, FileName),
	}
	for node, endpoint := range m.Nodes {
		bundle.Nodes[node] = c.Resolve(node, endpoint)
	}
	bundle.Adopt(m)
	certificate, err := os.ReadFile(c.CAPath())
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, "nodes"), 0o700); err != nil {
		return nil, err
	}
	return bundle, errors.Join(replaceFile(bundle.CAPath(), certificate, 0o644), bundle.Save())
}

func (c *Cluster) readOffline(dir string) (*pki.Authority, *coinkey.Keys, error) {
	authority, err := pki.LoadAuthority(filepath.Join(dir, authorityName))
	if err != nil {
		return nil, nil, err
	}
	keys, err := c.readCoinKeys(filepath.Join(dir, coinKeyName))
	return authority, keys, err
}

// writeNode gives a node what its role needs, and no more.
func (c *Cluster) writeNode(node protocol.Node, at Endpoint, authority *pki.Authority, coinKeys *coinkey.Keys) error {
	credential, err := authority.IssueNode(node, at.Generation, at.Host)
	if err != nil {
		return err
	}
	if err := credential.Save(c.nodeCredentialPath(node)); err != nil {
		return err
	}
	switch node.Role {
	case protocol.Validator:
		err = pki.WriteSecret(c.coinKeyPath(node), coinKeys.Marshal())
	case protocol.Coordinator:
		err = pki.WriteSecret(c.tagKeyPath(node), coinKeys.TagKey().Marshal())
	}
	if err != nil {
		return err
	}
	return c.WriteMap(node, c.Map())
}

// RunAs makes c use the files of one generation of a node, whichever the map has. Call it before sharing c.
func (c *Cluster) RunAs(node protocol.Node, generation uint64) {
	if c.generations == nil {
		c.generations = map[protocol.Node]uint64{}
	}
	c.generations[node] = generation
}

// LatestGeneration returns the latest generation of a node that has a directory beside the cluster file.
func (c *Cluster) LatestGeneration(node protocol.Node) (latest uint64) {
	entries, _ := os.ReadDir(filepath.Join(c.Dir(), "nodes")) // reading the credential will say what is missing
	for _, entry := range entries {
		if suffix, ok := strings.CutPrefix(entry.Name(), node.String()+"."); ok {
			generation, _ := strconv.ParseUint(suffix, 10, 64)
			latest = max(latest, generation)
		}
	}
	return latest
}

// nodeFile returns a path in a node's directory, which is nodes/NAME or nodes/NAME.GENERATION.
func (c *Cluster) nodeFile(node protocol.Node, name string) string {
	generation, chosen := c.generations[node]
	if !chosen {
		generation = c.Endpoint(node).Generation
	}
	dir := node.String()
	if generation > 0 {
		dir = fmt.Sprint(dir, ".", generation)
	}
	return filepath.Join(c.Dir(), "nodes", dir, name)
}

// callerName is safe in a file name and in a metric's label.
var callerName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,62}$`)

// Issue writes a new credential for a provider, auditor or operator to path. A
// provider's works only once the map accepts it.
func (c *Cluster) Issue(authority *pki.Authority, role protocol.Role, name, path string) (pki.Identity, error) {
	if role.IsNode() {
		return pki.Identity{}, fmt.Errorf("a %s is a node, and gets its credential in its host's bundle: use provider, auditor or operator", role)
	}
	if !callerName.MatchString(name) {
		return pki.Identity{}, fmt.Errorf("%q is not a name: use up to 63 lower-case letters, digits and hyphens", name)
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
