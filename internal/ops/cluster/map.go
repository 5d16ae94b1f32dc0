package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// mapName is a node's own copy of the map.
	mapName = "map.json"
	// bundleMapName is the copy in a job's bundle. That may be unpacked twice, so it must hold no file that the node changes.
	bundleMapName = "bundle-map.json"
)

// An Endpoint is where a node can be reached.
type Endpoint = clustermap.Endpoint

// Map returns the newest map that c has been given. Until it has one, that is
// a version 0 with the nodes of the cluster file.
func (c *Cluster) Map() *clustermap.Map {
	if m := c.newest.Load(); m != nil {
		return m
	}
	return clustermap.New(c.Layout(), c.Nodes)
}

// Adopt takes a map if it is newer than the one that c has, and follows from it. A later epoch must undo nothing.
// It does not check signatures; a [Notary] does.
func (c *Cluster) Adopt(m *clustermap.Map) (adopted bool) {
	for {
		old := c.newest.Load()
		if old != nil && (m.Version <= old.Version || !m.Extends(old) || m.Epoch() > old.Epoch() && (clustermap.Succession{Old: old, New: m}).Check() != nil) {
			return false
		}
		if old != nil {
			m = m.Honouring(old.RevokedElsewhere())
		}
		if c.newest.CompareAndSwap(old, m) {
			return true
		}
	}
}

// Honour has c's map, and all that it adopts later, refuse some serials that another side of a fork has revoked. It reports whether that is news.
func (c *Cluster) Honour(serials []string) (changed bool) {
	for old := c.newest.Load(); old != nil; old = c.newest.Load() {
		if m := old.Honouring(serials); c.newest.CompareAndSwap(old, m) {
			return m != old
		}
	}
	return false
}

// AllNodes lists the nodes of the map: validators, coordinators, shards, and its own replicas.
func (c *Cluster) AllNodes() []protocol.Node { return c.Map().AllNodes() }

// NodesOf lists the nodes of the map that have one of the roles.
func (c *Cluster) NodesOf(roles ...protocol.Role) []protocol.Node {
	return slices.DeleteFunc(c.AllNodes(), func(n protocol.Node) bool { return !slices.Contains(roles, n.Role) })
}

// Endpoint returns where a node is now, or the zero value if the map has no such node.
func (c *Cluster) Endpoint(node protocol.Node) Endpoint {
	if m := c.newest.Load(); m != nil {
		return c.Resolve(node, m.Nodes[node])
	}
	return c.Nodes[node]
}

// HostOf returns where one generation of a node runs, whether that is in service or is yet to be.
// It returns the zero value if the map has no use for that generation.
func (c *Cluster) HostOf(node protocol.Node, generation uint64) Endpoint {
	m := c.Map()
	for _, endpoint := range []Endpoint{m.Nodes[node], m.Arriving()[node]} {
		if endpoint != (Endpoint{}) && endpoint.Generation == generation {
			return c.Resolve(node, endpoint)
		}
	}
	return Endpoint{}
}

// HasHost reports whether some node runs or is awaited on a host.
func (c *Cluster) HasHost(host string) bool {
	m := c.Map()
	for _, nodes := range []map[protocol.Node]Endpoint{m.Nodes, m.Arriving()} {
		for node, endpoint := range nodes {
			if endpoint.Host == host || c.Resolve(node, endpoint).Host == host {
				return true
			}
		}
	}
	return false
}

// Resolve lets the cluster file correct an address in the map. Only a move changes an address
// there, and a move makes a new generation. So where the two differ about one generation, an
// operator has edited the file, which is how to renumber hosts while the cluster is stopped.
// A validator must then be moved too, since providers check the host in its certificate.
func (c *Cluster) Resolve(node protocol.Node, inMap Endpoint) Endpoint {
	if inFile, ok := c.Nodes[node]; ok && inMap != (Endpoint{}) && inFile.Generation == inMap.Generation {
		return inFile
	}
	return inMap
}

// ReadMap returns a node's last copy of the map, if its signatures are good. Until the node has saved one, that is its bundle's.
func (c *Cluster) ReadMap(node protocol.Node) (*clustermap.Map, error) {
	text, err := c.UncheckedCopy(node)
	if err != nil {
		return nil, err
	}
	trust, err := pki.LoadTrust(c.CAPath())
	if err != nil {
		return nil, err
	}
	m, err := Notary{c.Genesis.Network, trust}.DecodeCopy(text, nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.mapPath(node), err)
	}
	c.saved.Store(m)
	return m, nil
}

// LastKnown returns a node's last copy of the map, even if a retired authority signed it, or else nil. That is good only for saying that the node has no more use.
func (c *Cluster) LastKnown(node protocol.Node) *clustermap.Map {
	text, textErr := c.UncheckedCopy(node)
	trust, err := c.Trust()
	if errors.Join(textErr, err) != nil {
		return nil
	}
	m, _ := Notary{c.Genesis.Network, trust.WithRetired()}.DecodeCopy(text, nil) // which gives nil with an error
	return m
}

// WasRemoved reports whether a node's own directory says that it has been removed or moved away, and not revoked.
func (c *Cluster) WasRemoved(node protocol.Node) bool {
	m, generation := c.LastKnown(node), c.generation(node)
	return m != nil && !m.Knows(node, generation) && !slices.Contains(m.Revoked, node.Serial(generation))
}

// UncheckedCopy returns the text of a node's last copy of the map.
func (c *Cluster) UncheckedCopy(node protocol.Node) ([]byte, error) {
	return readCopy(c.nodeFile(node, ""))
}

// SavedMap returns the copy that c has last read from a node's directory or written there, or nil.
func (c *Cluster) SavedMap() *clustermap.Map { return c.saved.Load() }

// readCopy returns the copy in a node's directory. It reads the bundle's copy first, since a running node removes that once it has saved its own.
func readCopy(dir string) ([]byte, error) {
	inBundle, notInBundle := os.ReadFile(filepath.Join(dir, bundleMapName))
	own, err := os.ReadFile(filepath.Join(dir, mapName))
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(notInBundle, fs.ErrNotExist) {
		return inBundle, notInBundle
	}
	return own, err
}

// WriteMap durably replaces a node's copy of the map.
func (c *Cluster) WriteMap(node protocol.Node, m *clustermap.Map) error {
	if err := ReplaceFile(c.mapPath(node), EncodeCopy(m), 0o600); err != nil {
		return err
	}
	c.saved.Store(m)
	_ = os.Remove(c.nodeFile(node, bundleMapName)) // if there is one, a node that loses its own copy should not go back to it
	return nil
}

func (c *Cluster) mapPath(node protocol.Node) string { return c.nodeFile(node, mapName) }
