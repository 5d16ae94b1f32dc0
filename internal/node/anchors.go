package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// OpenDir locks a replica's data directory, and gives it the place for its anchors that the operator has chosen.
// It fails if that place cannot be used: an anchor that fell behind there would later prove a disk that had gone back to it.
func OpenDir(c *cluster.Cluster, self protocol.Node, path string) (*storage.Dir, cluster.AnchorPlace, error) {
	dir, err := storage.OpenDir(path)
	if err != nil {
		return nil, "", err
	}
	place, err := c.AnchorPlace(self)
	dir.AnchorPrefix, dir.DurableAnchors = c.OwnAnchorPrefix(self), c.DurableAnchors(self, place)
	if place == cluster.AnchorsWithData {
		err = storage.MakeDir(dir.DurableAnchors)
	} else if err == nil {
		err = CheckAnchorPlace(place, path, os.Geteuid())
	}
	if err != nil {
		dir.Close()
		return nil, "", err
	}
	return dir, place, nil
}

// CheckAnchorPlace returns an error unless a replica, which some user runs on a data directory, can keep its anchors in a place.
func CheckAnchorPlace(place cluster.AnchorPlace, dataDir string, user int) error {
	if !place.Separate() {
		return nil
	}
	if err := storage.CheckAnchorDir(string(place), user); err != nil {
		return err
	}
	anchors, anchorsErr := deviceOf(string(place))
	data, dataErr := deviceOf(dataDir)
	if err := errors.Join(anchorsErr, dataErr); err != nil || anchors != data {
		return err
	}
	return fmt.Errorf("%s is on the same device as %s, so the anchors would go back with the data: mount a separate device there. "+
		"If this disk is never reverted or cloned, say so with `kestrel anchors data`", place, dataDir)
}

// deviceOf returns the device that holds a path, or that would hold it if it were made.
func deviceOf(path string) (uint64, error) {
	info, err := os.Stat(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		return deviceOf(parent)
	} else if err != nil {
		return 0, err
	}
	return uint64(info.Sys().(*syscall.Stat_t).Dev), nil
}
