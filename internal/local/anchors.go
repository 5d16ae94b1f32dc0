package local

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// linkSuffix follows a running cluster's prefix in the name of a link, among the anchors in memory, to its cluster file.
const linkSuffix = "local"

// CutPower kills nodes, and makes them lose what a reboot would: their anchors in memory.
func (c *Cluster) CutPower(nodes ...protocol.Node) (err error) {
	c.Kill(nodes...)
	for _, node := range nodes {
		err = errors.Join(err, storage.RemoveAnchors(storage.MemoryAnchors(), c.Config.AnchorPrefixOf(node)))
	}
	return err
}

// linkAnchors notes whose the cluster's anchors are, in case this program is killed before it can remove them.
// It also removes the anchors that such programs have left, if their clusters have since been removed.
func (c *Cluster) linkAnchors() {
	home := storage.MemoryAnchors()
	if os.MkdirAll(home, 0o700) != nil || storage.CheckAnchorDir(home, os.Geteuid()) != nil {
		return // the replicas will say what is wrong
	}
	c.linked = true
	links, _ := fs.Glob(os.DirFS(home), "*-"+linkSuffix)
	for _, link := range links {
		if _, err := os.Stat(filepath.Join(home, link)); errors.Is(err, fs.ErrNotExist) {
			_ = storage.RemoveAnchors(home, strings.TrimSuffix(link, linkSuffix)) // they only take room
		}
	}
	link := filepath.Join(home, c.Config.AnchorPrefix()+linkSuffix)
	_ = errors.Join(os.RemoveAll(link), os.Symlink(c.Config.Path(), link))
}

// forgetAnchors removes those that are outside the cluster's directory, which may be removed at any time once the cluster has stopped.
// Its next start has all five sites, and so needs none.
func (c *Cluster) forgetAnchors() {
	c.linked = false
	_ = storage.RemoveAnchors(storage.MemoryAnchors(), c.Config.AnchorPrefix()) // they only take room
	if c.Anchors.Separate() {
		_ = storage.RemoveAnchors(string(c.Anchors), c.Config.AnchorPrefix())
	}
}
