package kv

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// A directFile reads with O_DIRECT, whose buffer must begin on a page.
type directFile struct {
	file   *os.File
	buffer []byte
}

func openDirect(path string) (device, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return nil, nil // the file system has no such reads
	} else if err != nil {
		return nil, err
	}
	buffer, err := unix.Mmap(-1, 0, deviceChunkBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	d := directFile{file, buffer}
	if _, err := unix.Pread(int(file.Fd()), buffer, 0); errors.Is(err, unix.EINVAL) {
		return nil, d.Close() // some file systems refuse only the read
	}
	return d, nil
}

func (d directFile) read(offset int64) []byte {
	n, _ := d.file.ReadAt(d.buffer, offset)
	return d.buffer[:n]
}

func (d directFile) Close() error { return errors.Join(d.file.Close(), unix.Munmap(d.buffer)) }
