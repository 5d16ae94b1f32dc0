package local

import (
	"encoding/json"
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
func (c *Cluster) forgetAnchors() {
	c.linked = false
	_ = storage.RemoveAnchors(storage.MemoryAnchors(), c.Config.AnchorPrefix()) // they only take room
	if c.Anchors.Separate() {
		_ = storage.RemoveAnchors(string(c.Anchors), c.Config.AnchorPrefix())
	}
}

// A stopped cluster's anchors wait in its own directory, so that stopping it is no reboot, and removing it leaves nothing behind.
// They are the body of a manifest, which tells a copy or a restored backup from the original. Their names tie them to this boot.
func (c *Cluster) openSavedAnchors() (*storage.Dir, error) {
	return storage.OpenDir(filepath.Join(c.Config.Dir(), "memory"))
}

// saveAnchors puts a copy of the anchors in memory there, once every node has stopped.
func (c *Cluster) saveAnchors() error {
	if _, err := os.Stat(c.Config.Path()); err != nil { // the directory has been removed already
		return err
	}
	memory, anchors := os.DirFS(storage.MemoryAnchors()), map[string][]byte{}
	names, _ := fs.Glob(memory, c.Config.AnchorPrefix()+"*.*")
	for _, name := range names {
		anchors[name], _ = fs.ReadFile(memory, name) // an empty anchor is as good as none
	}
	saved, err := c.openSavedAnchors()
	if err != nil {
		return err
	}
	defer saved.Close()
	body, _ := json.Marshal(anchors)
	return storage.WriteManifest(saved, storage.Manifest{Body: body, Original: true})
}

// restoreAnchors moves them back before any node starts. It keeps any anchor that has been written since.
func (c *Cluster) restoreAnchors() error {
	saved, err := c.openSavedAnchors()
	if err != nil {
		return err
	}
	defer saved.Close()
	var anchors map[string][]byte
	if m, err := storage.ReadManifest(saved); err != nil || !m.Original || json.Unmarshal(m.Body, &anchors) != nil || !c.linked {
		return nil // the nodes start as after a reboot
	}
	for name, content := range anchors {
		path := filepath.Join(storage.MemoryAnchors(), filepath.Base(name))
		if _, missing := os.Lstat(path); missing != nil {
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		}
	}
	return errors.Join(err, saved.Remove(storage.ManifestName))
}
