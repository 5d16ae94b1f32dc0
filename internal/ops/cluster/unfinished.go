package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
)

// DropUnfinished removes from a bundle what an interrupted command began to write for other generations of a node.
// The host would take that for the renewal of a node that it lacks, and refuse the bundle. A directory with a map or with data stays.
func (c *Cluster) DropUnfinished(node protocol.Node) error {
	nodes := filepath.Join(c.Dir(), "nodes")
	entries, err := os.ReadDir(nodes)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		home := filepath.Join(nodes, entry.Name())
		another := strings.HasPrefix(entry.Name(), node.String()+".") && entry.Name() != NodeDir(node, c.generation(node))
		has := func(name string) bool { return exists(filepath.Join(home, name)) }
		if another && !slices.ContainsFunc([]string{mapName, bundleMapName, "data"}, has) {
			if err := os.RemoveAll(home); err != nil {
				return err
			}
		}
	}
	return nil
}
