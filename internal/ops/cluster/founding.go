package cluster

import (
	"os"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// FreshFor is how long after their writing four sites' first bundles may found a group without the fifth site. Later they are
// more likely to be kept copies, and that site may be the only one that remembers the ledger. See journal/founding-once.md.
const FreshFor = 24 * time.Hour

// writtenName is a file in a founder's directory, with the time at which its first bundle was written.
const writtenName = "written.txt"

// dateBundle leaves out a map that is founded again. That asks no peer, and its hosts may run a release that refuses the file.
func (c *Cluster) dateBundle(node protocol.Node) error {
	if c.generation(node) > c.Map().Topology.LastRestore().Version {
		return nil
	}
	return ReplaceFile(c.nodeFile(node, writtenName), []byte(time.Now().UTC().Format(time.RFC3339)+"\n"), 0o600)
}

// BundleIsFresh reports whether a founder's first bundle is known to have been written within [FreshFor] of a time.
func (c *Cluster) BundleIsFresh(node protocol.Node, now time.Time) bool {
	text, err := os.ReadFile(c.nodeFile(node, writtenName))
	if err != nil {
		return false
	}
	written, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	return err == nil && now.Sub(written).Abs() < FreshFor
}
