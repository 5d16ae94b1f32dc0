package kv

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"kestrel.example/kestrel/internal/base/durable"
)

// ErrDamaged means that a file does not hold what was written to it.
var ErrDamaged = errors.New("is damaged or has been altered")

// Commit is replaced by tests, to make a write fail.
var Commit = (*bolt.Tx).Commit

const (
	lockTimeout = time.Second
	// A file grows by a sixteenth at a time, within these bounds. Each step costs a sync.
	leastGrowthBytes, mostGrowthBytes = 16 << 10, 16 << 20
)

// A file is a bbolt database that this process has locked: a store or a mirror.
type file struct {
	*bolt.DB
	path      string
	raw       *os.File // which bbolt owns
	pageBytes int
	isLarge   bool   // it was not read through when it was opened: see unread.go
	commits   uint64 // bbolt's number for the last commit that we found or made
	remedy    string // what its owner should do if it is damaged
}

func newFile(path, remedy string) *file {
	if full, err := absolute(path); err == nil {
		path = full // the program may change its directory later
	}
	return &file{path: path, remedy: remedy}
}

// absolute is [filepath.Abs], but goes up from a symbolic link as the system does: from where the link leads.
// It resolves no other link, so that a path which a store has saved keeps its spelling.
func absolute(path string) (string, error) {
	if runtime.GOOS == "windows" {
		return filepath.Abs(path) // there the system too goes up by the text alone
	}
	if !filepath.IsAbs(path) {
		dir, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = dir + "/" + path
	}
	full := "/"
	for name := range strings.SplitSeq(path, "/") {
		if name == ".." {
			info, err := os.Lstat(full)
			if err == nil && info.Mode()&os.ModeSymlink != 0 {
				full, err = filepath.EvalSymlinks(full)
			}
			if err != nil {
				return "", err
			}
		}
		full = filepath.Join(full, name)
	}
	return full, nil
}

// createFile fails with [os.ErrExist] rather than replace anything.
func createFile(path, remedy string) (*file, error) {
	f := newFile(path, remedy)
	err := f.lock(os.O_CREATE|os.O_EXCL, false)
	if errors.Is(err, os.ErrExist) {
		return nil, fmt.Errorf("%s: %w, and may hold money: choose another name", path, os.ErrExist)
	} else if err != nil {
		return nil, err
	}
	return f, f.prepare()
}

// openFile checks a file's pages before it lets bbolt read them, unless it is large.
func openFile(path, remedy string) (*file, error) {
	f := newFile(path, remedy)
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil, f.damage("it is empty; if its creation was cut short, just remove it")
	}
	f.isLarge = f.exceeds(maxCheckedBytes) && !f.isSuspect()
	if err := f.lock(0, true); err != nil {
		return nil, err
	}
	pages, err := f.pages()
	if err == nil && f.isLarge {
		err = f.checkLength(pages)
	} else if err == nil {
		err = f.checkPages(pages)
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	if err := f.lock(0, false); err != nil {
		return nil, err
	}
	return f, f.prepare()
}

// lock locks the file itself, so that no other name for it gets round the lock.
func (f *file) lock(create int, readOnly bool) (err error) {
	defer f.catchDamage(&err)()
	f.DB, err = bolt.Open(f.path, 0o600, &bolt.Options{
		Timeout:         lockTimeout,
		ReadOnly:        readOnly,
		NoStatistics:    true, // they take a lock in every transaction
		FreelistType:    bolt.FreelistMapType,
		InitialMmapSize: f.mappedBytes(readOnly),
		OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			f.raw, err = os.OpenFile(name, flag&^os.O_CREATE|create, mode)
			return f.raw, err
		},
	})
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return fmt.Errorf("another command is using %s: wait until it ends", f.path)
	case err != nil && f.raw != nil && readOnly:
		return f.damage(err)
	case err != nil:
		return fmt.Errorf("opening %s: %w", f.path, err)
	}
	f.pageBytes, f.AllocSize = f.Info().PageSize, leastGrowthBytes
	return nil
}

// mappedBytes leaves room to grow, because mapping a file anew waits for every reader, and [DB.Verify] reads for long.
func (f *file) mappedBytes(readOnly bool) int {
	const room = 16 << 30
	if readOnly || runtime.GOOS == "windows" || math.MaxInt < room { // Windows would make the file that long
		return 0
	}
	var size int64
	if info, err := os.Stat(f.path); err == nil {
		size = info.Size()
	}
	return int(room + 2*size)
}

// checkAllPages makes up for a check that opening left out. No commit may be under way.
func (f *file) checkAllPages() error {
	pages, err := f.pages()
	if err != nil {
		return err
	}
	return f.checkPages(pages)
}

// prepare readies a locked file for use, or else closes it.
func (f *file) prepare() error {
	pages, err := f.pages()
	f.commits = pages.commits
	// A process that was killed may have left a commit that can be read but is not yet safe.
	err = errors.Join(err, f.Sync(), checkPrivate(f.path), durable.SyncDir(filepath.Dir(f.path)))
	if err != nil {
		f.Close()
	}
	return err
}

func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o077 != 0 && runtime.GOOS != "windows" {
		return fmt.Errorf("others can read %s: run chmod 600 on it", path)
	}
	return err
}

// WriteFile writes a private file, in place of any that is there. It leaves
// either the old file or the new, whenever the power fails.
func WriteFile(path string, content []byte) error { return writeFileFor("", path, content) }

// writeFileFor is [WriteFile] for a file that belongs with a store: see [giveOwnerOf].
func writeFileFor(store, path string, content []byte) error {
	return copyFileFor(store, path, bytes.NewReader(content))
}

func copyFileFor(store, path string, content io.Reader) error {
	dir, name := filepath.Split(path) // filepath.Dir would go up from a symbolic link by the text alone
	dir += "."
	temp, err := os.CreateTemp(dir, name+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	giveOwnerOf(store, temp)
	_, err = io.Copy(temp, content)
	if err := errors.Join(err, temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	return durable.SyncDir(dir)
}

func (f *file) damage(cause any) error {
	f.suspect()
	return fmt.Errorf("%s %w (%v): %s", f.path, ErrDamaged, cause, f.remedy)
}

// catchDamage turns a panic into an error, since that is how bbolt reports a
// damaged page. Use it as: defer f.catchDamage(&err)().
func (f *file) catchDamage(err *error) func() {
	before := debug.SetPanicOnFault(true)
	return func() {
		debug.SetPanicOnFault(before)
		cause := recover()
		if cause != nil {
			*err = f.damage(cause)
		}
	}
}

func (f *file) isAt(path string) bool {
	ours, err1 := f.raw.Stat()
	named, err2 := os.Stat(path)
	return err1 == nil && err2 == nil && os.SameFile(ours, named)
}

// checkUnreplaced fails if another program has put a file in this one's place, or
// has copied one over it. Our writes would then not reach the file that has its name.
func (f *file) checkUnreplaced() error {
	pages, err := f.pages()
	if err == nil && (!f.isAt(f.path) || pages.commits != f.commits) {
		return f.errReplaced()
	}
	return err
}

func (f *file) errReplaced() error {
	return fmt.Errorf("%s has been moved, replaced or overwritten while in use: stop whatever did that, and open the wallet again", f.path)
}

func (f *file) view(read func(*bolt.Tx) error) (err error) {
	defer f.catchDamage(&err)()
	if _, err := f.pages(); err != nil {
		return err // bbolt would panic with its locks held
	}
	return f.View(read)
}

func (f *file) commit(tx *bolt.Tx) error {
	f.commits++
	f.AllocSize = int(min(max(tx.Size()/16, leastGrowthBytes), mostGrowthBytes)) / f.pageBytes * f.pageBytes
	return Commit(tx)
}

// commitAgain makes an empty commit. If the page that names bbolt's last commit is
// damaged, bbolt goes back to the commit before it without a word. After this, that loses nothing.
func (f *file) commitAgain() (err error) {
	defer f.catchDamage(&err)()
	f.commits++
	return f.Update(func(*bolt.Tx) error { return nil })
}

// ensureSpareMeta makes up for a [file.commitAgain] that a crash prevented. It writes only if the meta pages differ in their root.
// Call it once the file has been checked, and before anyone acts on its last commit.
func (f *file) ensureSpareMeta() error {
	first, err1 := f.meta(0)
	second, err2 := f.meta(1)
	if err := errors.Join(err1, err2); err != nil || first.root == second.root {
		return err
	}
	if err := f.commitAgain(); err != nil {
		return fmt.Errorf("finishing the last write to %s: %w", f.path, err)
	}
	return nil
}
