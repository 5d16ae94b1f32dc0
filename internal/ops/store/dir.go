package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync/atomic"
	"syscall"

	"kestrel.example/kestrel/internal/replica/storage"
)

// IndexFolder is made by the store's backup, so it shows whose the store is, even in a directory of root's.
const IndexFolder = "index"

// So much is written or listed between signs of progress.
const (
	stepBytes = 1 << 20
	stepNames = 256
)

// A dir is a medium with a file for each object, which only its owner may read. Each call opens it once, and works through that
// handle. So no call is split between two file systems, and between calls it can be unmounted and mounted again.
type dir struct {
	path   string
	unmade atomic.Bool // it is to be made, and has never been seen
}

func openDir(path string, create bool) (Store, error) {
	d := &dir{path: path}
	d.unmade.Store(create)
	_, err := call(context.Background(), d, false, func(ctx context.Context, s Store) (any, error) {
		if !create {
			return nil, nil
		} else if identity, err := Identity(ctx, s); err != nil || identity != "" {
			return nil, err
		}
		return nil, checkMounted(os.DirFS("/"), path)
	})
	if errors.Is(err, ErrGone) {
		return nil, fmt.Errorf("%s: %w: check the name of the store, and that it is mounted", path, syscall.ENOENT)
	} else if err != nil {
		return nil, err
	}
	return guarded{medium: d}, nil
}

// lend works beside its caller, since a call to a file system that hangs cannot be interrupted.
func (d *dir) lend(ctx context.Context, creates bool, call func(Store) error) error {
	done := make(chan error, 1)
	go func() { done <- d.open(creates, call) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *dir) open(creates bool, call func(Store) error) error {
	unmade := d.unmade.Load()
	if creates && unmade {
		if err := storage.MakeDir(d.path); err != nil {
			return err
		}
	}
	root, err := os.OpenRoot(d.path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case missing && unmade:
		return call(nothing{})
	case missing:
		return ErrGone
	case err != nil:
		return err
	}
	defer root.Close()
	d.unmade.Store(false)
	return call(files{root})
}

// nothing stands for a directory that has yet to be made.
type nothing struct{}

func (nothing) Put(context.Context, string, []byte) error      { return ErrGone }
func (nothing) Get(context.Context, string) ([]byte, error)    { return nil, fs.ErrNotExist }
func (nothing) List(context.Context, string) ([]string, error) { return nil, nil }
func (nothing) Delete(context.Context, string) error           { return nil }

// files is a directory that is open.
type files struct{ root *os.Root }

func (f files) Put(ctx context.Context, name string, content []byte) error {
	folder, draftName := path.Dir(name), name+"."+rand.Text()+storage.DraftSuffix
	if err := f.makeFolder(folder); err != nil {
		return err
	}
	draft, err := f.root.OpenFile(draftName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer f.root.Remove(draftName)
	f.giveToOwner(draftName)
	for step := range slices.Chunk(content, stepBytes) {
		if _, err = draft.Write(step); err != nil {
			break
		}
		progress(ctx)
	}
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	err = f.root.Link(draftName, name) // unlike a rename, it fails if the name is taken
	if unsynced := f.syncFolder(folder); unsynced != nil {
		return unsynced
	}
	return err
}

// giveToOwner keeps what root writes from shutting the store's owner out.
func (f files) giveToOwner(name string) {
	if os.Geteuid() != 0 {
		return
	}
	for _, model := range []string{IndexFolder, "."} {
		if info, err := f.root.Stat(model); err == nil {
			if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
				_ = f.root.Lchown(name, int(owner.Uid), int(owner.Gid)) // a file system that refuses this picks its files' owners itself
				return
			}
		}
	}
}

func (f files) makeFolder(name string) error {
	_, err := f.root.Stat(name)
	if name == "." {
		return err
	}
	defer f.giveToOwner(name) // also one that a run which was killed has left
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := f.makeFolder(path.Dir(name)); err != nil {
		return err
	}
	if err := f.root.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return f.syncFolder(path.Dir(name))
}

func (f files) syncFolder(name string) error {
	folder, err := f.root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (f files) Get(ctx context.Context, name string) ([]byte, error) {
	file, err := f.root.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readObject(ctx, file)
}

func (f files) List(ctx context.Context, name string) (names []string, _ error) {
	folder, err := f.root.Open(name)
	if err == nil {
		defer folder.Close()
	}
	for err == nil {
		var entries []fs.DirEntry
		entries, err = folder.ReadDir(stepNames)
		progress(ctx)
		for _, entry := range entries {
			found := []string{path.Join(name, entry.Name())}
			if entry.IsDir() {
				var err error
				if found, err = f.List(ctx, found[0]); err != nil {
					return nil, err
				}
			}
			names = append(names, found...)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) { // a folder goes with its last object
		return names, nil
	}
	return nil, err
}

func (f files) Delete(_ context.Context, name string) error {
	if err := f.root.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if folder := path.Dir(name); folder != "." {
		_ = f.root.Remove(folder) // unless it holds more
	}
	return nil
}
