package backup

import (
	"context"
	"io"
	"io/fs"
	"slices"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A storedDir is a [storage.FS] that has the files of one checkpoint in the store. Like the directory that it embeds, it ignores every change.
type storedDir struct {
	*storage.ReadOnlyDir
	ctx    context.Context
	reader Reader
	files  map[string]File
}

func newStoredDir(ctx context.Context, r Reader, files []File) *storedDir {
	d := &storedDir{new(storage.ReadOnlyDir), ctx, r, map[string]File{}}
	for _, file := range files {
		d.files[file.Name()] = file
	}
	return d
}

// load returns the checkpoint as a state machine takes it. Its last file is its head.
func (d *storedDir) load(files []File) (cp storage.Checkpoint, err error) {
	if len(files) == 0 {
		return cp, nil
	}
	for _, file := range files[:len(files)-1] {
		cp.Blobs = append(cp.Blobs, file.Blob)
	}
	cp.Head, err = storage.ReadBlob(d, files[len(files)-1].Blob, nil)
	return cp, err
}

func (d *storedDir) List() ([]string, error) { return nil, nil }

func (d *storedDir) Open(name string) (storage.File, error) {
	file, found := d.files[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	ignoring, err := d.Create(name)
	return &openFile{File: ignoring, dir: d, stored: file}, err
}

// An openFile keeps its first piece, which has a volume's index, and the piece that was read last.
type openFile struct {
	storage.File
	dir    *storedDir
	stored File
	pieces []Ref

	first, last []byte
	lastNumber  int64
}

func (f *openFile) Size() (int64, error) { return f.stored.Size, nil }

func (f *openFile) ReadAt(b []byte, offset int64) (n int, err error) {
	end := min(offset+int64(len(b)), f.stored.Size)
	if offset >= end {
		return 0, io.EOF
	}
	if f.pieces == nil {
		if f.pieces, err = f.dir.reader.pieces(f.dir.ctx, f.stored); err != nil {
			return 0, err
		}
	}
	from, cached := offset/admin.PieceBytes, *f
	for piece, err := range inOrder(int((end-1)/admin.PieceBytes-from+1), readAhead, func(i int) ([]byte, error) { return cached.piece(from + int64(i)) }) {
		if err != nil {
			return n, err
		}
		at := offset + int64(n)
		if f.last, f.lastNumber = piece, at/admin.PieceBytes; f.lastNumber == 0 {
			f.first = piece
		}
		n += copy(b[n:], piece[at%admin.PieceBytes:])
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (f *openFile) piece(number int64) ([]byte, error) {
	switch {
	case number == 0 && f.first != nil:
		return f.first, nil
	case number == f.lastNumber && f.last != nil:
		return f.last, nil
	}
	piece, err := f.dir.reader.object(f.dir.ctx, f.pieces[number])
	if err == nil && int64(len(piece)) != min(admin.PieceBytes, f.stored.Size-number*admin.PieceBytes) {
		err = &Damage{f.pieces[number].String(), "it is not a piece of " + f.stored.Name()}
	}
	return slices.Clip(piece), err
}
