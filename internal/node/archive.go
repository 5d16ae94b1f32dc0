package node

import (
	"context"

	"kestrel.example/kestrel/internal/node/archive"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
)

// withArchive adds a replica's archive, if it has one, to its data directory. Volumes move only at a level whose every release can find them.
func (n *node) withArchive(ctx context.Context, data storage.FS) (*archive.Dir, error) {
	folder, err := n.Cluster.ArchiveFolder(n.Self)
	if err != nil {
		return nil, err
	}
	dir := archive.New(ctx, data, folder, n.Log)
	if err := dir.Reconcile(); err != nil {
		return nil, err
	}
	go dir.Run(func() bool { return n.Cluster.Map().Topology.Level >= release.Stamps })
	return dir, nil
}
