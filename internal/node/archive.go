package node

import (
	"context"
	"os"

	"kestrel.example/kestrel/internal/node/archive"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/store"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
)

// withArchive adds a replica's archive, if it has one, to its data directory. Volumes move only at a level whose every release can find them.
func (n *node) withArchive(ctx context.Context, data storage.FS) (*archive.Dir, error) {
	folder, err := n.Cluster.ArchiveFolder(n.Self)
	if err != nil {
		return nil, err
	}
	dir, level := archive.New(ctx, data, folder, n.Log), release.Stamps
	if cluster.InBucket(folder) {
		dir, level = archive.NewInBucket(ctx, data, folder, store.S3OptionsOf(os.Getenv), n.Log), release.Columns
	}
	if err := dir.Reconcile(); err != nil {
		return nil, err
	}
	go dir.Run(func() bool { return n.Cluster.Map().Topology.Level >= level })
	return dir, nil
}
