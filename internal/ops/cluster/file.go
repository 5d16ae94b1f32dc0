package cluster

import (
	"bytes"
	_ "embed" // for the file's template
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/protocol"
)

// FileName is what [Create] calls the cluster file.
const FileName = "cluster.toml"

//go:embed cluster.toml.tmpl
var fileText string

var fileTemplate = template.Must(template.New(FileName).Parse(fileText))

// Load reads a cluster file. Its errors name the file, the field and the remedy.
func Load(path string) (*Cluster, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w: name the cluster file that `kestrel init` or `kestrel demo` wrote", err)
	}
	c, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	c.path = path
	return c, c.loadCheckers()
}

func parse(text []byte) (*Cluster, error) {
	c := new(Cluster)
	if err := decode(text, c); err != nil {
		return nil, err
	}
	return c, c.check()
}

// Save replaces the cluster file with c. Genesis may differ only if no node has ever started.
func (c *Cluster) Save() error {
	if err := c.check(); err != nil {
		return err
	}
	listed, err := c.saveCheckers()
	if err != nil {
		return err
	}
	var text bytes.Buffer
	if err := fileTemplate.Execute(&text, listed); err != nil {
		return err
	}
	return ReplaceFile(c.path, text.Bytes(), 0o644)
}

// FileNodes lists the nodes of the cluster file, in order.
func (c *Cluster) FileNodes() []protocol.Node {
	return slices.SortedFunc(maps.Keys(c.Nodes), protocol.Node.Compare)
}

// decode fills in v from a versioned TOML file, and refuses fields that v lacks:
// a misspelt limit would otherwise silently be no limit.
func decode(text []byte, v any) error {
	// The version comes first, because it explains any other mismatch.
	var header struct {
		Version int `toml:"version"`
	}
	if err := toml.Unmarshal(text, &header); err != nil {
		return explain(err)
	}
	if header.Version != Version {
		return fmt.Errorf("version: is %d, and this program reads %d: use the release that wrote the file", header.Version, Version)
	}
	return explain(toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v))
}

// explain adds the line and the field to an error of the TOML decoder.
func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return fmt.Errorf("%s: no such field: correct its spelling or remove it", position(&unknown.Errors[0]))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		return fmt.Errorf("%s: %s", position(bad), strings.TrimPrefix(bad.Error(), "toml: "))
	}
	return err
}

func position(err *toml.DecodeError) string {
	line, _ := err.Position()
	if len(err.Key()) == 0 {
		return fmt.Sprintf("line %d", line)
	}
	return fmt.Sprintf("line %d: %s", line, strings.Join(err.Key(), "."))
}

// unfinishedPrefix begins the name of a file that [ReplaceFile] is writing, or was when it was killed.
const unfinishedPrefix = ".new-"

func isUnfinished(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), unfinishedPrefix) }

// ReplaceFile writes a file durably, so that a reader sees all of it or none. Root gives a secret to the owner of its directory.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), unfinishedPrefix+"*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if dir, unknown := os.Stat(filepath.Dir(path)); unknown == nil && mode == 0o600 && os.Geteuid() == 0 {
		if owner := dir.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			err = errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)))
		}
	}
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	return durable.Rename(file.Name(), path)
}
