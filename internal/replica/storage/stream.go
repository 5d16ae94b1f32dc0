package storage

import (
	"bufio"
	"io"

	"github.com/cespare/xxhash/v2"
)

const (
	streamBufferBytes = 256 << 10
	// maxUnsyncedBytes bounds what a file other than the log leaves unsynced, and so
	// how long a sync of the log can wait behind it.
	maxUnsyncedBytes = 1 << 20
)

// StreamBlob is [WriteBlob] for content too large to hold in memory.
func StreamBlob(dir FS, label string, write func(io.Writer) error) (Blob, error) {
	draft := label + DraftSuffix
	file, err := dir.Create(draft)
	if err != nil {
		return Blob{}, err
	}
	defer file.Close()
	sum := xxhash.New()
	size, err := stream(file, 0, sum, write)
	if err != nil {
		return Blob{}, err
	}
	blob := Blob{label, size, sum.Sum64()}
	return blob, dir.Rename(draft, blob.Name())
}

// stream writes to a file from an offset on, and to its checksum. It syncs the
// file, and returns the offset that it has reached.
func stream(file File, offset int64, sum *xxhash.Digest, write func(io.Writer) error) (int64, error) {
	out := &syncingWriter{file: file, written: offset}
	buffered := bufio.NewWriterSize(io.MultiWriter(out, sum), streamBufferBytes)
	if err := write(buffered); err != nil {
		return 0, err
	}
	if err := buffered.Flush(); err != nil {
		return 0, err
	}
	return out.written, file.Sync()
}

// A syncingWriter appends to a file, and syncs it at every multiple of [maxUnsyncedBytes].
type syncingWriter struct {
	file    File
	written int64
}

func (w *syncingWriter) Write(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		room := int(maxUnsyncedBytes - w.written%maxUnsyncedBytes)
		var piece int
		piece, err = w.file.WriteAt(b[n:min(len(b), n+room)], w.written)
		n, w.written = n+piece, w.written+int64(piece)
		if err == nil && piece == room {
			err = w.file.Sync()
		}
	}
	return n, err
}
