package storage

import (
	"bufio"
	"io"

	"github.com/cespare/xxhash/v2"
)

const (
	streamBufferBytes = 32 << 10
	// streamSyncBytes bounds what a stream leaves unsynced, and so how long a
	// sync of the log can wait behind it.
	streamSyncBytes = 4 << 20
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
	out := &syncingWriter{file: file, written: offset, synced: offset}
	buffered := bufio.NewWriterSize(io.MultiWriter(out, sum), streamBufferBytes)
	if err := write(buffered); err != nil {
		return 0, err
	}
	if err := buffered.Flush(); err != nil {
		return 0, err
	}
	return out.written, file.Sync()
}

type syncingWriter struct {
	file            File
	written, synced int64
}

func (w *syncingWriter) Write(b []byte) (int, error) {
	n, err := w.file.WriteAt(b, w.written)
	if w.written += int64(n); err == nil && w.written-w.synced >= streamSyncBytes {
		w.synced, err = w.written, w.file.Sync()
	}
	return n, err
}
