package cluster

import (
	"os"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// writtenName is a file in a founder's directory, with the time at which its first bundle was written.
const writtenName = "written.txt"

// writeTerms leaves out a map that is founded again. That asks no peer, and its hosts may run a release that refuses the files.
func (o Offline) writeTerms(bundle *Cluster, node protocol.Node) error {
	if bundle.generation(node) > bundle.Map().Topology.LastRestore().Version {
		return nil
	}
	err := ReplaceFile(bundle.nodeFile(node, writtenName), []byte(time.Now().UTC().Format(time.RFC3339)+"\n"), 0o600)
	if err != nil || !node.Role.HasLog() {
		return err
	}
	return o.writeLicenceTerms(bundle, node)
}

// BundleWritten returns when a founder's first bundle was, if that is known.
func (c *Cluster) BundleWritten(node protocol.Node) (_ time.Time, dated bool) {
	text, _ := os.ReadFile(c.nodeFile(node, writtenName)) // without which nothing parses
	written, err := time.Parse(time.RFC3339, strings.TrimSpace(string(text)))
	return written, err == nil
}
