package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/protocol"
)

// archiveName is the file that says where a coordinator keeps old outcomes. It is in the replica's own directory,
// because callers and earlier releases refuse a cluster file with a key that they do not know.
const archiveName = "archive.toml"

type archiveFile struct {
	// An archive takes nearly all of a coordinator's growth off its fast disk. There is none by default, because only the operator has
	// a second file system to name. Set one unless a retention period bounds that growth. No gain was measured. See journal/backup.md.
	Dir string `toml:"archive_dir" comment:"Where this replica keeps old outcomes, in a folder of its own. Set it with \"kestrel archive\"."`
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
	if err == nil && !filepath.IsAbs(file.Dir) {
		err = errors.New("archive_dir: is not an absolute path")
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w. Write it again with `kestrel archive`", path, err)
	}
	return c.ArchiveFolderIn(file.Dir, node), nil
}

// ArchiveFolderIn returns a replica's folder in an archive. No two replicas share one, whatever their clusters and generations.
func (c *Cluster) ArchiveFolderIn(dir string, node protocol.Node) string {
	return filepath.Join(dir, c.AnchorPrefix()+NodeDir(node, c.generation(node)))
}

// SetArchive records where a stopped replica has its folder.
func (c *Cluster) SetArchive(node protocol.Node, dir string) error {
	text, err := toml.Marshal(archiveFile{dir})
	if err != nil {
		return err
	}
	return ReplaceFile(c.nodeFile(node, archiveName), text, 0o644)
}
