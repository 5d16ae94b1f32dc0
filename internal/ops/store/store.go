// Package store keeps named objects in a directory or in S3. An object is there whole or not at all, and is never replaced.
package store

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"strings"
)

// MaxObjectBytes bounds what is read of one object.
const MaxObjectBytes = 64 << 20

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

// Open returns the store at file:///DIR or s3://BUCKET/PREFIX. A plain path stands for the first. It makes a directory only if told to.
func Open(place string, s3 S3Options, create bool) (Store, error) {
	place = strings.TrimSpace(place)
	if place != "" && !strings.Contains(place, ":") || filepath.IsAbs(place) {
		return openDir(place, create)
	}
	switch u, err := url.Parse(place); {
	case err != nil || u.User != nil || u.RawQuery != "" || u.Fragment != "":
	case u.Scheme == "file" && u.Host == "" && u.Path != "":
		return openDir(u.Path, create)
	case u.Scheme == "s3" && u.Host != "":
		return openS3(u.Host, strings.Trim(u.Path, "/"), s3)
	}
	return nil, errors.New("that is not the name of a store: write file:///DIR, with three slashes, or s3://BUCKET/PREFIX")
}
