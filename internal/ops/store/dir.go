package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrel.example/kestrel/internal/replica/storage"
)

// A dir is a store with a file for each object, which only its owner may read.
type dir struct{ root string }

func openDir(path string, create bool) (Store, error) {
	if create {
		if err := storage.MakeDir(path); err != nil {
			return nil, err
		}
	}
	if info, err := os.Stat(path); err != nil {
		return nil, fmt.Errorf("%w: check the name of the store, and that it is mounted", err)
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory", path)
	}
	return dir{filepath.Clean(path)}, nil
}

// untilDone waits for work only until ctx ends, since a call to a file system that hangs cannot be interrupted.
func untilDone[T any](ctx context.Context, work func() (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

func (d dir) path(name string) string { return filepath.Join(d.root, filepath.FromSlash(name)) }

func (d dir) Put(ctx context.Context, name string, content []byte) error {
	_, err := untilDone(ctx, func() (any, error) { return nil, d.put(d.path(name), content) })
	return err
}

func (d dir) put(path string, content []byte) error {
	folder := filepath.Dir(path)
	if err := d.makeFolder(folder); err != nil {
		return err
	}
	draft, err := os.CreateTemp(folder, filepath.Base(path)+".*"+storage.DraftSuffix)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(content)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	err = os.Link(draft.Name(), path) // unlike a rename, it fails if the name is taken
	if unsynced := syncFolder(folder); unsynced != nil {
		return unsynced
	}
	return err
}

// makeFolder never makes the root again. If that has gone, so has the store.
func (d dir) makeFolder(path string) error {
	if _, err := os.Stat(path); path == d.root || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

func (d dir) Get(ctx context.Context, name string) ([]byte, error) {
	return untilDone(ctx, func() ([]byte, error) {
		file, err := os.Open(d.path(name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.LimitReader(file, MaxObjectBytes))
	})
}

func (d dir) List(ctx context.Context, folder string) ([]string, error) {
	return untilDone(ctx, func() (names []string, err error) {
		err = fs.WalkDir(os.DirFS(d.root), folder, func(name string, entry fs.DirEntry, err error) error {
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err == nil && !entry.IsDir() {
				names = append(names, name)
			}
			return err
		})
		slices.Sort(names)
		return names, err
	})
}

func (d dir) Delete(ctx context.Context, name string) error {
	_, err := untilDone(ctx, func() (any, error) {
		path := d.path(name)
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if folder := filepath.Dir(path); folder != d.root {
			_ = os.Remove(folder) // unless it holds more
		}
		return nil, nil
	})
	return err
}
