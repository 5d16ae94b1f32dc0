package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/protocol"
)

// archiveName is the file that says where a coordinator keeps old outcomes. It is in the replica's own directory,
// because callers and earlier releases refuse a cluster file with a key that they do not know.
const archiveName = "archive.toml"

type archiveFile struct {
	// An archive takes nearly all of a coordinator's growth off its fast disk. There is none by default, because only the operator has
	// a second file system or a bucket to name. Set one unless a retention period bounds that growth. See journal/history.md.
	Dir string `toml:"archive_dir" comment:"Where this replica keeps old outcomes, in a folder of its own. Set it with \"kestrel archive\"."`
}

// InBucket reports whether an archive, or a folder of one, is in object storage. The node's environment then says where the service is, and has its keys.
func InBucket(place string) bool { return strings.HasPrefix(place, "s3://") }

var bucketPlace = regexp.MustCompile(`^s3://[a-z0-9][a-z0-9.-]+[a-z0-9](/[\w-][\w.-]*)*$`)

// ParseArchive returns the plain form of an absolute path, or of s3://BUCKET/PREFIX.
func ParseArchive(text string) (string, error) {
	text = strings.TrimSpace(text)
	if place := strings.TrimRight(text, "/"); bucketPlace.MatchString(place) {
		return place, nil
	} else if filepath.IsAbs(text) {
		return filepath.Clean(text), nil
	}
	return "", fmt.Errorf("%+q is not an absolute path, nor like s3://BUCKET/PREFIX", text)
}

// ArchiveFolder returns the folder to which a replica moves its volumes, or "" if it has no archive.
func (c *Cluster) ArchiveFolder(node protocol.Node) (string, error) {
	path := c.nodeFile(node, archiveName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	var file archiveFile
	if err == nil {
		err = explain(toml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).DisallowUnknownFields().Decode(&file))
	}
	if err == nil {
		file.Dir, err = ParseArchive(file.Dir)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w. Write it again with `kestrel archive`", path, err)
	}
	return c.ArchiveFolderIn(file.Dir, node), nil
}

// ArchiveFolderIn returns a replica's folder in an archive. No two replicas share one, whatever their clusters and generations.
func (c *Cluster) ArchiveFolderIn(dir string, node protocol.Node) string {
	name := c.AnchorPrefix() + NodeDir(node, c.generation(node))
	if InBucket(dir) {
		return dir + "/" + name
	}
	return filepath.Join(dir, name)
}

// SetArchive records where a stopped replica has its folder.
func (c *Cluster) SetArchive(node protocol.Node, dir string) error {
	text, err := toml.Marshal(archiveFile{dir})
	if err != nil {
		return err
	}
	return ReplaceFile(c.nodeFile(node, archiveName), text, 0o644)
}
