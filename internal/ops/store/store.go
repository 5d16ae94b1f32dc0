// Package store keeps named objects in a directory or in S3. An object is there whole or not at all, and is never replaced.
// No call waits for longer than [Patience] without progress.
package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// MaxObjectBytes bounds an object, both when it is written and when it is read.
	MaxObjectBytes = 64 << 20
	// Patience is how long a call may go without moving a byte or listing a name.
	Patience = time.Minute
)

// Errors of any store.
var (
	ErrTooLarge = fmt.Errorf("it has over %d MiB, which no object may", MaxObjectBytes>>20)
	ErrStalled  = fmt.Errorf("the store has not answered in %s", Patience)
)

// IsFull reports whether a Put failed for lack of room.
func IsFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// A Store is safe for concurrent use. Names are paths, with slashes.
type Store interface {
	// Put durably saves a new object. If the name is taken, the error is [io/fs.ErrExist].
	Put(ctx context.Context, name string, content []byte) error
	// Get returns [io/fs.ErrNotExist] if there is no such object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the names of all objects in a folder and below it, sorted. It may include what a Put that was killed has
	// left, whose name is the object's with more after it.
	List(ctx context.Context, folder string) ([]string, error)
	// Delete removes an object, if it is there.
	Delete(ctx context.Context, name string) error
}

// PutOnce reports whether a name has some content, which it is given unless it has any.
func PutOnce(ctx context.Context, s Store, name string, content []byte) (has bool, _ error) {
	stored, err := content, s.Put(ctx, name, content)
	if errors.Is(err, fs.ErrExist) {
		stored, err = s.Get(ctx, name)
	}
	return err == nil && bytes.Equal(stored, content), err
}

// Open returns the store at file:///DIR or s3://BUCKET/PREFIX. A plain path stands for the first.
// If create is set, a directory that is missing is an empty store, and the first Put makes it.
func Open(place string, s3 S3Options, create bool) (Store, error) {
	switch u, err := parse(place); {
	case err != nil:
		return nil, err
	case u.Scheme == "s3":
		return openS3(u.Host, u.Path, s3)
	default:
		return openDir(u.Path, create)
	}
}

func parse(place string) (*url.URL, error) {
	place = strings.TrimSpace(place)
	if place != "" && !strings.Contains(place, ":") || filepath.IsAbs(place) {
		return &url.URL{Scheme: "file", Path: place}, nil
	}
	switch u, err := url.Parse(place); {
	case err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "":
	case u.Scheme == "file" && u.Host == "" && u.Path != "", u.Scheme == "s3" && u.Host != "":
		return u, nil
	}
	return nil, errors.New("that is not the name of a store: write file:///DIR, with three slashes, or s3://BUCKET/PREFIX")
}

// PlainName returns the same name for all ways of writing one place.
func PlainName(place string) string {
	u, err := parse(place)
	if err == nil && u.Scheme == "file" {
		u.Path, err = filepath.Abs(u.Path)
	}
	if err != nil {
		return place
	}
	return u.Scheme + "://" + path.Join(u.Host, u.Path)
}

// A medium is a kind of store. It lends what is at its place now to one call, and calls [progress] as that gets on.
type medium interface {
	// lend returns once ctx ends, even if the call goes on.
	lend(ctx context.Context, creates bool, call func(Store) error) error
}

// A guarded store applies the rules that all media share.
type guarded struct {
	medium
	identity string // that it must have, if any
}

type progressKey struct{}

// progress gives a call its whole patience again.
func progress(ctx context.Context) {
	if timer, ok := ctx.Value(progressKey{}).(*time.Timer); ok {
		timer.Reset(Patience)
	}
}

// call runs some work on a medium, until it ends or stalls.
func call[T any](ctx context.Context, m medium, creates bool, work func(context.Context, Store) (T, error)) (none T, _ error) {
	if ctx.Err() != nil {
		return none, context.Cause(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(Patience, func() { cancel(ErrStalled) })
	defer timer.Stop()
	var value T
	if err := m.lend(ctx, creates, func(s Store) (err error) {
		value, err = work(context.WithValue(ctx, progressKey{}, timer), s)
		return err
	}); err != nil {
		return none, cmp.Or(context.Cause(ctx), err)
	}
	return value, nil
}

func (g guarded) Put(ctx context.Context, name string, content []byte) error {
	if len(content) > MaxObjectBytes {
		return ErrTooLarge
	}
	return g.change(ctx, g.identity == "", func(ctx context.Context, s Store) error { return s.Put(ctx, name, content) })
}

func (g guarded) Delete(ctx context.Context, name string) error {
	return g.change(ctx, false, func(ctx context.Context, s Store) error { return s.Delete(ctx, name) })
}

func (g guarded) change(ctx context.Context, creates bool, do func(context.Context, Store) error) error {
	_, err := call(ctx, g.medium, creates, func(ctx context.Context, s Store) (any, error) {
		if err := g.identify(ctx, s); err != nil {
			return nil, err
		}
		return nil, do(ctx, s)
	})
	return err
}

func (g guarded) Get(ctx context.Context, name string) ([]byte, error) {
	return call(ctx, g.medium, false, func(ctx context.Context, s Store) ([]byte, error) {
		content, err := s.Get(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			err = cmp.Or(g.identify(ctx, s), err)
		}
		return content, err
	})
}

func (g guarded) List(ctx context.Context, folder string) ([]string, error) {
	return call(ctx, g.medium, false, func(ctx context.Context, s Store) ([]string, error) {
		if err := g.identify(ctx, s); err != nil {
			return nil, err
		}
		names, err := s.List(ctx, folder)
		slices.Sort(names)
		return names, err
	})
}

// A meter counts all that passes through it as progress.
type meter struct{ ctx context.Context }

func (m meter) Write(b []byte) (int, error) {
	progress(m.ctx)
	return len(b), nil
}

// Read is how the S3 library reports what it has sent.
func (m meter) Read(b []byte) (int, error) { return m.Write(b) }

func readObject(ctx context.Context, from io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(io.TeeReader(from, meter{ctx}), MaxObjectBytes+1))
	if len(content) > MaxObjectBytes {
		return nil, ErrTooLarge
	}
	return content, err
}
