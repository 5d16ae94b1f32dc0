package local

import (
	"context"
	"errors"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// StartRestored starts the nodes that `kestrel restore fetch` has written into the cluster's own directory, and waits until they are ready.
func (c *Cluster) StartRestored(ctx context.Context) error {
	fetched, err := cluster.Load(c.Config.Path())
	if err != nil {
		return err
	}
	first, err := fetched.ReadMap(protocol.Node{Role: protocol.Map})
	if err != nil {
		return err
	}
	if !c.Config.Adopt(first) {
		return errors.New("the cluster's directory has no restored nodes")
	}
	if err := c.Restart(c.Config.AllNodes()...); err != nil {
		return err
	}
	return c.WaitReady(ctx)
}
