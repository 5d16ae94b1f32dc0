package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// restoreName is a file in the directory of each node of a restored cluster. It says what the map does, since a copy of that can be lost.
const restoreName = "restore.json"

// Ledger returns the digest that nodes compare with each other and with their disks. Every restore
// has the same genesis, so it also covers the build, unless that is empty.
func (g *Genesis) Ledger(build string) [32]byte {
	digest := g.Digest()
	if build == "" {
		return digest
	}
	return sha256.Sum256(append(digest[:], build...))
}

// RestoreOf returns the restore that founded the cluster of a node's directory, or the zero value if genesis did.
func (c *Cluster) RestoreOf(node protocol.Node) (r protocol.Restore, _ error) {
	path := c.nodeFile(node, restoreName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		for _, listed := range c.Map().Topology.Restores {
			if listed.Version <= c.generation(node) {
				r = listed
			}
		}
		return r, nil
	} else if err == nil {
		err = strict.JSON(text, &r)
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w: copy the file from another node's directory", path, err)
	}
	return r, nil
}

// DoubtsRestore reports whether [Cluster.RestoreOf] would only be guessing. The node has neither
// the file nor a map, and its generation is of a later epoch, which a restore may have begun.
func (c *Cluster) DoubtsRestore(node protocol.Node) bool {
	return c.Map().Version == 0 && clustermap.EpochOf(c.generation(node)) > 0 && !exists(c.nodeFile(node, restoreName))
}

// WriteRestore gives a node's directory the map's last restore, if there was one and the node came with it or after it.
func (c *Cluster) WriteRestore(node protocol.Node) error {
	r := c.Map().Topology.LastRestore()
	text, err := json.Marshal(r)
	if r.Build == "" || r.Version > c.generation(node) || err != nil {
		return err
	}
	return ReplaceFile(c.nodeFile(node, restoreName), text, 0o644)
}

// DestroyCredential durably removes a node's, so that the node can never reach another again.
func (c *Cluster) DestroyCredential(node protocol.Node) error {
	dir, err := os.Open(c.nodeFile(node, ""))
	if err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(c.nodeCredentialPath(node)), dir.Sync(), dir.Close())
}

// NodeFromBefore returns a node's directory in a bundle that is from before the map's last restore, or "".
func (c *Cluster) NodeFromBefore(bundle string) string {
	names, _ := fs.Glob(os.DirFS(bundle), "nodes/*/*") // the pattern is good
	for _, name := range names {
		_, suffix, _ := strings.Cut(filepath.Dir(name), ".")
		if generation, _ := strconv.ParseUint(suffix, 10, 64); generation < c.Map().Topology.LastRestore().Version {
			return filepath.Dir(name)
		}
	}
	return ""
}

// At returns the cluster as a bundle in a directory would have it, with the nodes that the map has now. It writes nothing.
func (c *Cluster) At(dir string) *Cluster {
	m := c.Map()
	bundle := &Cluster{
		Version: c.Version, Shaper: c.Shaper, Genesis: c.Genesis, Leaders: c.Leaders, Tunables: c.Tunables,
		Nodes: map[protocol.Node]Endpoint{}, path: filepath.Join(dir, FileName),
	}
	for node, endpoint := range m.Nodes {
		bundle.Nodes[node] = c.Resolve(node, endpoint)
	}
	bundle.Adopt(m)
	return bundle
}

// SaveNodesOfMap writes those nodes into the cluster file.
func (c *Cluster) SaveNodesOfMap() error {
	own := c.At(c.Dir())
	own.path = c.path
	return own.Save()
}

const testamentName = "retired.json"

// TestamentPath returns where a retired node keeps its last word.
func (c *Cluster) TestamentPath(node protocol.Node) string { return c.nodeFile(node, testamentName) }

// Retired reports whether a node has been, for a restore. No new credential undoes that.
func (c *Cluster) Retired(node protocol.Node) bool {
	_, err := os.Lstat(c.TestamentPath(node))
	return err == nil
}
