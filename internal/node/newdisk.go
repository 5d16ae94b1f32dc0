package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// takeUpDisk makes up for the files that a node may have lost with its disk. It must know which ledger it is
// of before it greets a peer, and before it writes that into a new data directory for good.
func (n *node) takeUpDisk(ctx context.Context) error {
	empty := isEmpty(n.DataDir)
	n.lostAnchorChoice = n.Self.Role.HasLog() && n.Cluster.LostAnchorPlace(n.Self, empty && n.Cluster.Map().Version == 0)
	if !n.Cluster.DoubtsRestore(n.Self) {
		return nil
	} else if !empty { // it must not wait, since it may hold the map itself. Its directory refuses a wrong guess.
		n.admin.Latest(ctx)
		return nil
	}
	n.Log.Warn("waiting for a copy of the map, which says whether the cluster has been restored", "remedy", "if this lasts, copy map.json from any other node's directory, and restart")
	if err := n.awaitAnyMap(ctx); err != nil {
		return err
	}
	return n.Cluster.WriteRestore(n.Self)
}

// isEmpty reports whether a directory is missing, or has only what a new file system does.
func isEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	own := func(e fs.DirEntry) bool { return e.Name() != "lost+found" && !strings.HasPrefix(e.Name(), ".") }
	return errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(entries, own)
}
