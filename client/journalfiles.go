package client

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/money"
)

const (
	journalFileSpan = time.Hour
	journalPattern  = "payments-*.journal"
)

// journalFiles writes a journal's directory. Each file has one writer.
type journalFiles struct {
	dir      string
	file     *os.File // nil after a failure, since its last line may be torn
	openedAt time.Time
	swept    bool // old files have been removed since this one was opened
}

// write returns nil once the lines are on disk, in a file that the directory still has.
func (f *journalFiles) write(lines []byte) error {
	if f.file == nil || time.Since(f.openedAt) >= journalFileSpan {
		if err := f.start(); err != nil {
			return err
		}
	}
	_, err := f.file.Write(lines)
	if err = cmp.Or(err, f.file.Sync(), f.checkPlace()); err != nil {
		f.end()
	}
	return err
}

func (f *journalFiles) checkPlace() error {
	open, err := f.file.Stat()
	named, missing := os.Stat(f.file.Name())
	if err := cmp.Or(err, missing); err != nil || os.SameFile(open, named) {
		return err
	}
	return fmt.Errorf("%s has been replaced", f.file.Name())
}

func (f *journalFiles) start() error {
	f.end()
	dir, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if f.file, err = os.CreateTemp(f.dir, journalPattern); err != nil {
		return err
	}
	f.openedAt, f.swept = time.Now(), false
	_ = dir.Sync() // which not every system can do
	return nil
}

func (f *journalFiles) end() {
	if f.file == nil {
		return
	}
	info, err := f.file.Stat()
	if f.file.Close(); err == nil && info.Size() == 0 {
		os.Remove(f.file.Name())
	}
	f.file = nil
}

// removeOld removes the files that are older than [JournalKept], both by this host's clock and by the cluster's.
// The expiry of a confirmed payment tells the cluster's time. So neither an outage nor a wrong clock removes anything.
func (f *journalFiles) removeOld(confirmed []byte) {
	if f.swept {
		return
	}
	now, err := new(money.Payment).Decode(confirmed)
	if err != nil {
		return
	}
	f.swept = true
	names, _ := fs.Glob(os.DirFS(f.dir), journalPattern)
	for _, name := range names {
		path := filepath.Join(f.dir, name)
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > JournalKept && endsBefore(path, time.Unix(now.Expiry, 0).Add(-JournalKept)) {
			os.Remove(path) // it only takes room
		}
	}
}

// endsBefore reports whether a file's confirmations are all from before some time. It goes by the first, since a file can be very large.
func endsBefore(path string, limit time.Time) bool {
	before := true
	readJournalFile(path, time.Time{}, func(line journalLine, err error) bool {
		ref, invalid := new(money.Payment).Decode(line.value)
		if err != nil {
			before = false
		} else if line.kind == lineConfirmed && invalid == nil {
			before = time.Unix(ref.Expiry, 0).Add(journalFileSpan).Before(limit)
			return false
		}
		return true
	})
	return before
}
