package storage

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A name whose inode is corrupt can be neither removed nor replaced until the file system is repaired. So its
// place is taken by a stand-in, which the rest of the replica sees under the first name.
//
// A repair can bring the first file back. For a blob that does no harm, since its name says what it must hold. Any other
// name is given up for good, by a note beside it. That is done only when the file is to be removed or replaced, since the error may pass.
const (
	standInSuffix = ".2"
	givenUpSuffix = ".corrupt"
	givenUpText   = "The inode of the file beside this one was corrupt, so its name is no longer used. Do not remove this note.\n"
)

func isBlob(name string) bool { return strings.HasSuffix(name, BlobSuffix) }

// givenUp is the set of names that have a note.
type givenUp struct{ names sync.Map }

func (g *givenUp) learn(entries []os.DirEntry) {
	for _, entry := range entries {
		if name, isNote := strings.CutSuffix(entry.Name(), givenUpSuffix); isNote {
			g.names.Store(name, true)
		}
	}
}

func (g *givenUp) has(name string) bool {
	_, found := g.names.Load(name)
	return found
}

// actual returns the name that a file has on the disk.
func (g *givenUp) actual(name string) string {
	for g.has(name) {
		name += standInSuffix
	}
	return name
}

// fileNames lists the files among a directory's entries, with each stand-in under the name that it stands for.
func (g *givenUp) fileNames(entries []os.DirEntry) (names []string) {
	for _, entry := range entries {
		name := entry.Name()
		if entry.IsDir() || g.has(name) || strings.HasSuffix(name, givenUpSuffix) {
			continue
		}
		for first, ok := strings.CutSuffix(name, standInSuffix); ok && (isBlob(first) || g.has(first)); first, ok = strings.CutSuffix(name, standInSuffix) {
			name = first
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// giveUp takes the error of a change to some files. It gives up the first name whose own inode is corrupt, and reports whether it has. That file is then missing.
func (d *Dir) giveUp(cause error, names ...string) bool {
	if !isCorruption(cause) {
		return false
	}
	for _, name := range names {
		if name = d.givenUp.actual(name); isBlob(name) || !isCorruption(unix.Fstatat(d.fd(), name, new(unix.Stat_t), 0)) {
			continue
		}
		if err := d.root.Remove(name + standInSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) { // one is left if a note was lost
			return false
		}
		note, err := d.open(name+givenUpSuffix, os.O_CREATE|os.O_TRUNC)
		if err != nil {
			return false
		}
		_, err = note.WriteAt([]byte(givenUpText), 0)
		if errors.Join(err, note.Sync(), note.Close(), d.Sync()) != nil {
			return false
		}
		d.givenUp.names.Store(name, true)
		d.Log.Error("a file's inode is corrupt, so its name is no longer used: check the file system", "file", name, "error", cause)
		return true
	}
	return false
}
