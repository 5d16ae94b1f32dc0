package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/replica/storage"
)

// This file moves checkpoints between a store and programs that are not the backup.

// PutRecord adds a record to the index of a store that no backup writes, so that a restore can be tested and timed without a cluster.
func (r Reader) PutRecord(ctx context.Context, credential *pki.Credential, record Record) error {
	name := numbered(indexFolder, record.Number)
	text, err := sign(credential, r.Ledger, name, record)
	if err != nil {
		return err
	}
	return r.putOnce(ctx, name, text)
}

// An Upload is a [storage.FS], for one goroutine, to which a state machine writes a checkpoint. Each file goes to the store once it is whole.
type Upload struct {
	*storage.ReadOnlyDir
	ctx    context.Context
	reader Reader
	number uint64
	drafts map[string]*draft
	pieces map[string]Ref // by the name of each file
}

// NewUpload returns one whose objects have a number. The checkpoint may also list some files that the store has already.
func (r Reader) NewUpload(ctx context.Context, number uint64, stored []File) *Upload {
	u := &Upload{new(storage.ReadOnlyDir), ctx, r, number, map[string]*draft{}, map[string]Ref{}}
	for _, file := range stored {
		u.pieces[file.Name()] = file.Pieces
	}
	return u
}

// A draft is a file that is written from start to end.
type draft struct {
	storage.File
	pieces [][]byte
	size   int64
}

func (d *draft) WriteAt(b []byte, offset int64) (int, error) {
	if offset != d.size {
		return 0, errors.ErrUnsupported
	}
	for rest := b; len(rest) > 0; {
		used := int(d.size % admin.PieceBytes)
		if used == 0 {
			d.pieces = append(d.pieces, make([]byte, 0, min(d.size, admin.PieceBytes)))
		}
		last, n := &d.pieces[len(d.pieces)-1], min(len(rest), admin.PieceBytes-used)
		*last, rest, d.size = append(*last, rest[:n]...), rest[n:], d.size+int64(n)
	}
	return len(b), nil
}

// Create implements [storage.FS].
func (u *Upload) Create(name string) (storage.File, error) {
	ignoring, err := u.ReadOnlyDir.Create(name)
	u.drafts[name] = &draft{File: ignoring}
	return u.drafts[name], err
}

// Rename implements [storage.FS]. It is the last step in writing a blob.
func (u *Upload) Rename(from, to string) (err error) {
	pieces := u.drafts[from].pieces
	delete(u.drafts, from)
	var list []byte
	for ref, err := range inOrder(len(pieces), 2*readAhead, func(i int) (Ref, error) { return u.reader.PutObject(u.ctx, u.number, pieces[i]) }) {
		if list = append(list, ref.Sum[:]...); err != nil {
			return err
		}
	}
	u.pieces[to], err = u.reader.PutObject(u.ctx, u.number, list)
	return err
}

// Finish stores a checkpoint's head, and lists all its files as [Checkpoint.Files] does.
func (u *Upload) Finish(cp storage.Checkpoint) (files []File, _ error) {
	head, err := storage.WriteBlob(u, "head", cp.Head)
	for _, blob := range append(slices.Clip(cp.Blobs), head) {
		pieces, stored := u.pieces[blob.Name()]
		if files = append(files, File{blob, pieces}); !stored {
			return nil, cmp.Or(err, fmt.Errorf("the store lacks the file %s", blob.Name()))
		}
	}
	return files, err
}

// CopyFile writes one of a checkpoint's files into a directory.
func (r Reader) CopyFile(ctx context.Context, file File, to storage.FS) error {
	pieces, err := r.pieces(ctx, file)
	if err != nil {
		return err
	} else if !file.Valid() {
		return &Damage{file.Pieces.String(), "its file has no plain name"}
	}
	copied, err := storage.StreamBlob(to, file.Label, func(out io.Writer) error {
		for piece, err := range inOrder(len(pieces), readAhead, func(i int) ([]byte, error) { return r.object(ctx, pieces[i]) }) {
			if err == nil {
				_, err = out.Write(piece)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && copied != file.Blob {
		return &Damage{file.Pieces.String(), "its pieces do not make " + file.Name()}
	}
	return err
}
