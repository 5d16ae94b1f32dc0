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
	temporary := label + ".tmp"
	file, err := dir.Create(temporary)
	if err != nil {
		return Blob{}, err
	}
	defer file.Close()
	out, sum := &syncingWriter{file: file}, xxhash.New()
	buffered := bufio.NewWriterSize(io.MultiWriter(out, sum), streamBufferBytes)
	if err := write(buffered); err != nil {
		return Blob{}, err
	}
	if err := buffered.Flush(); err != nil {
		return Blob{}, err
	}
	if err := file.Sync(); err != nil {
		return Blob{}, err
	}
	blob := Blob{label, out.written, sum.Sum64()}
	return blob, dir.Rename(temporary, blob.Name())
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
