package outcome

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
)

// A sealed bucket is a Pebble sstable from sort keys to one byte, 1 for a rejection.

func (k sortKey) append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, k.hi), k.lo)
}

func (b *bucket) writeSealed(out io.Writer) error {
	w := sstable.NewWriter(writable{out}, sstable.WriterOptions{
		TableFormat:    sstable.TableFormatPebblev2,
		Compression:    sstable.NoCompression,
		BlockSize:      16 << 10,
		IndexBlockSize: 16 << 10,
	})
	key, value := make([]byte, 0, 16), []byte{0}
	err := b.sorted(func(entries []entry) error {
		for _, e := range entries {
			if value[0] = 0; e.rejected {
				value[0] = 1
			}
			if err := w.Set(e.key.append(key), value); err != nil {
				return err
			}
		}
		return nil
	})
	if closeErr := w.Close(); err == nil {
		err = closeErr
	}
	return err
}

func (s sealedBlob) search(dir storage.FS, tag *protocol.Tag) (protocol.Answer, error) {
	file, err := storage.OpenBlob(dir, s.Blob)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	r, err := sstable.NewReader(context.Background(), readable{file, s.Size}, sstable.ReaderOptions{})
	if err != nil {
		return 0, damaged("%s: %v", s.Name(), err)
	}
	defer r.Close()
	it, err := r.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return 0, damaged("%s: %v", s.Name(), err)
	}
	defer it.Close()
	key := sortKeyOf(tag).append(nil)
	found := it.SeekGE(key, 0)
	if err := it.Error(); err != nil {
		return 0, damaged("%s: %v", s.Name(), err)
	}
	if found == nil || !bytes.Equal(found.K.UserKey, key) {
		return 0, nil
	}
	return answerOf(bytes.Equal(found.InPlaceValue(), []byte{1})), nil
}

type writable struct{ out io.Writer }

func (w writable) Write(b []byte) error {
	_, err := w.out.Write(b)
	return err
}
func (writable) Finish() error { return nil }
func (writable) Abort()        {}

type readable struct {
	file storage.File
	size int64
}

func (r readable) ReadAt(_ context.Context, b []byte, offset int64) error {
	if n, err := r.file.ReadAt(b, offset); n < len(b) {
		return err
	}
	return nil
}
func (readable) Close() error  { return nil }
func (r readable) Size() int64 { return r.size }
func (r readable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}
