package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"kestrel.example/kestrel/internal/base/strict"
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
		return c.Map().Topology.LastRestore(), nil
	} else if err == nil {
		err = strict.JSON(text, &r)
	}
	if err != nil {
		return r, fmt.Errorf("%s: %w: copy the file from another node's directory", path, err)
	}
	return r, nil
}

func (c *Cluster) writeRestore(node protocol.Node) error {
	r := c.Map().Topology.LastRestore()
	text, err := json.Marshal(r)
	if r.Build == "" || err != nil {
		return err
	}
	return ReplaceFile(c.nodeFile(node, restoreName), text, 0o644)
}
