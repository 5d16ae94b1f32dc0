package storage

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// leastDirectBytes is the size from which filling the page cache costs more than one more wait for the device.
	leastDirectBytes = 64 << 10
	// mostDirectBytes bounds one direct write, and so its buffer.
	mostDirectBytes = maxUnsyncedBytes
)

// cachePageBytes is the unit of the page cache, and a multiple of the block of nearly every device.
var cachePageBytes = os.Getpagesize()

// directBuffers holds scratch space that begins at the start of a page, as a direct write requires.
var directBuffers = sync.Pool{New: func() any {
	b := make([]byte, mostDirectBytes+cachePageBytes)
	b = b[-uintptr(unsafe.Pointer(&b[0]))%uintptr(cachePageBytes):][:mostDirectBytes]
	return &b
}}

// writes is what an open file keeps for its writes.
type writes struct {
	cachedBytes atomic.Int64 // that have gone through the page cache since the file last left it

	opening sync.Once
	direct  *os.File // the same file, for direct writes; nil if it takes none
}

// direct opens the very same file again, whatever has become of its name.
func (f osFile) direct() *os.File {
	f.writes.opening.Do(func() {
		if fd, err := unix.Open("/proc/self/fd/"+strconv.Itoa(int(f.Fd())), unix.O_WRONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0); err == nil {
			f.writes.direct = os.NewFile(uintptr(fd), f.Name())
		}
	})
	return f.writes.direct
}

func (f osFile) Close() error {
	if f.writes.opening.Do(func() {}); f.writes.direct != nil {
		f.writes.direct.Close()
	}
	return f.File.Close()
}

// WriteAt sends the whole pages of a large write straight to the device, and only its two ends through the page cache.
// No page goes both ways, and the file gets the same bytes and length as from an ordinary write. It is durable only after Sync.
func (f osFile) WriteAt(b []byte, offset int64) (n int, err error) {
	if len(b) >= leastDirectBytes {
		if n, err = f.File.WriteAt(b[:uint64(-offset)%uint64(cachePageBytes)], offset); err != nil {
			return n, err
		}
		pages := b[n : len(b)-(len(b)-n)%cachePageBytes]
		written, err := f.writeDirect(pages, offset+int64(n))
		if n += written; err != nil {
			return n, &os.PathError{Op: "write", Path: f.Name(), Err: err}
		}
	}
	rest, err := f.File.WriteAt(b[n:], offset+int64(n))
	f.writes.cachedBytes.Add(int64(rest))
	return n + rest, err
}

// writeDirect writes whole pages. It stops early with no error where the system or the file system takes no direct write.
func (f osFile) writeDirect(pages []byte, offset int64) (n int, err error) {
	direct := f.direct()
	if direct == nil {
		return 0, nil
	}
	var buffer *[]byte
	if uintptr(unsafe.Pointer(unsafe.SliceData(pages)))%uintptr(cachePageBytes) != 0 {
		buffer = directBuffers.Get().(*[]byte)
		defer directBuffers.Put(buffer)
	}
	for n < len(pages) {
		piece := pages[n:min(n+mostDirectBytes, len(pages))]
		if buffer != nil {
			piece = append((*buffer)[:0], piece...)
		}
		written, err := unix.Pwrite(int(direct.Fd()), piece, offset+int64(n))
		if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EINTR) {
			break
		} else if err != nil {
			return n, err
		}
		if n += written; written < len(piece) {
			break
		}
	}
	return n, nil
}
