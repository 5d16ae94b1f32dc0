package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strconv"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A replica's files are served to the one process that the map names as its successor.

func listFiles(dir string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		names, err := fs.Glob(os.DirFS(dir), "*")
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		_ = json.NewEncoder(w).Encode(names) // fails only if the caller has gone
	}
}

func serveFile(dir string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, os.DirFS(dir), r.PathValue("name"))
	}
}

// Files returns the data directory of the replica that the caller is to replace. It can only
// be read. It calls onRead with the size of each piece, which may pause to slow it down.
func (c *Client) Files(ctx context.Context, replica protocol.Node, onRead func(bytes int)) storage.FS {
	return remoteDir{get: func(r call) ([]byte, http.Header, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		r.node = replica
		body, header, err := c.do(ctx, r)
		onRead(len(body))
		return body, header, err
	}}
}

type remoteDir struct {
	storage.FS // nil: nothing may be changed
	get        func(call) ([]byte, http.Header, error)
}

func (d remoteDir) Identity(string) (string, error) { return "remote", nil }

func (d remoteDir) List() (names []string, err error) {
	body, _, err := d.get(call{path: "/files"})
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(body, &names)
	for _, name := range names {
		if !fs.ValidPath(name) {
			return nil, fmt.Errorf("%q is not the name of a file", name)
		}
	}
	return names, err
}

func (d remoteDir) Open(name string) (storage.File, error) {
	_, header, err := d.get(call{method: http.MethodHead, path: "/files/" + name})
	if err != nil {
		return nil, err
	}
	size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	return remoteFile{dir: d, name: name, size: size}, err
}

type remoteFile struct {
	storage.File // nil likewise
	dir          remoteDir
	name         string
	size         int64
}

func (f remoteFile) Size() (int64, error) { return f.size, nil }
func (f remoteFile) Close() error         { return nil }

func (f remoteFile) ReadAt(b []byte, offset int64) (int, error) {
	span := fmt.Sprintf("bytes=%d-%d", offset, offset+int64(len(b))-1)
	body, _, err := f.dir.get(call{path: "/files/" + f.name, header: http.Header{"Range": {span}}})
	if len(body) < len(b) {
		err = errors.Join(err, io.ErrUnexpectedEOF)
	}
	return copy(b, body), err
}
