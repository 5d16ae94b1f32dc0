package client

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/money"
)

const (
	journalFileSpan = time.Hour
	// journalPattern matches the files of every release, and recordsPattern those that are written today.
	journalPattern = "payments-*.journal"
	recordsPattern = "payments-2-*.journal"
	// filesInFullJournal is how many files share a journal's room.
	filesInFullJournal = 16
	// keptBufferBytes bounds the memory that is kept from one write to the next.
	keptBufferBytes = 8 << 20
	// gapPrefix begins the name of a file, which ends in the Unix time up to which payments may be missing.
	gapPrefix = "lacks-until-"
)

// journalFiles writes a journal's directory. Each file has one writer.
type journalFiles struct {
	dir      string
	file     *os.File // nil after a failure, since its last line may be torn
	maxBytes int64    // of all the files
	written  int64    // to this one
	openedAt time.Time
	swept    bool   // old files have been removed since this one was opened
	records  []byte // of the last write, for their memory
}

// write returns nil once the lines are on disk, in a file that the directory still has.
func (f *journalFiles) write(lines []newLine) error {
	full := time.Since(f.openedAt) >= journalFileSpan || f.written >= f.maxBytes/filesInFullJournal
	if f.file == nil || full || f.checkPlace() != nil { // a busier client may have trimmed it
		if err := f.start(); err != nil {
			return err
		}
	}
	records := f.encode(lines)
	_, err := f.file.Write(records)
	if f.written += int64(len(records)); len(records) <= keptBufferBytes {
		f.records = records
	}
	if err = cmp.Or(err, f.file.Sync(), f.checkPlace()); err != nil {
		f.end()
	}
	return err
}

// encode returns the records that come next in the open file. A confirmation points to its payment if this file has that already.
// It never points to another file, which may be lost or removed by itself.
func (f *journalFiles) encode(lines []newLine) []byte {
	records, now := f.records[:0], time.Now().Unix()
	var value [api.RefBytes]byte
	for _, line := range lines {
		place := f.written + int64(len(records))
		switch s := line.sending; {
		case line.kind == lineTold:
			records = appendRecord(records, place, lineTold, now, api.AppendRef(value[:0], *line.told))
		case line.kind == lineConfirmed && s.file == f.file:
			records = appendRecord(records, place, lineKept, now, binary.BigEndian.AppendUint64(value[:0], uint64(s.place)))
		default:
			records, s.file, s.place = appendRecord(records, place, line.kind, now, s.payment), f.file, place
		}
	}
	return records
}

func (f *journalFiles) checkPlace() error {
	open, err := f.file.Stat()
	named, missing := os.Stat(f.file.Name())
	if err := cmp.Or(err, missing); err != nil || os.SameFile(open, named) {
		return err
	}
	return fmt.Errorf("%s has been replaced", f.file.Name())
}

// syncDir is replaced by a test, since no file system fails at that alone when asked.
var syncDir = durable.SyncDir

func (f *journalFiles) start() (err error) {
	f.end()
	if f.file, err = os.CreateTemp(f.dir, recordsPattern); err != nil {
		return err
	}
	f.openedAt, f.written, f.swept = time.Now(), 0, false
	if err = syncDir(f.dir); err != nil { // a power cut could remove the file, with all that is synced in it
		f.end()
	}
	return err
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
// A later file must be as old too, and have a confirmation, since the payments that an outage interrupts are confirmed only after it.
func (f *journalFiles) removeOld(confirmed []byte) {
	if f.swept {
		return
	}
	now, err := new(money.Payment).Decode(confirmed)
	if err != nil {
		return
	}
	f.swept = true
	defer f.trim()
	names, _ := fs.Glob(os.DirFS(f.dir), journalPattern)
	old, resumed := map[string]fs.FileInfo{}, time.Time{}
	for _, name := range names {
		path := filepath.Join(f.dir, name)
		info, err := os.Stat(path)
		if err != nil || time.Since(info.ModTime()) <= JournalKept {
			continue
		}
		first, err := firstConfirmed(path)
		if err != nil || time.Unix(now.Expiry, 0).Sub(first) <= JournalKept+journalFileSpan {
			continue
		}
		if old[path] = info; !first.IsZero() && info.ModTime().After(resumed) {
			resumed = info.ModTime()
		}
	}
	for path, info := range old {
		if info.Size() == 0 || resumed.Sub(info.ModTime()) > journalFileSpan {
			os.Remove(path) // it only takes room
		}
	}
}

// trim removes the oldest files until the rest fit. It first notes how far they went, so that no claims are taken to cover that time.
func (f *journalFiles) trim() {
	var files []fs.FileInfo
	names, _ := fs.Glob(os.DirFS(f.dir), journalPattern)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(f.dir, name)); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for room := f.maxBytes; len(files) > 0 && files[0].Size() <= room; files = files[1:] {
		room -= files[0].Size()
	}
	if len(files) == 0 || noteGap(f.dir, files[0].ModTime()) != nil {
		return
	}
	for _, info := range files {
		os.Remove(filepath.Join(f.dir, info.Name()))
	}
}

// gapUntil returns the time up to which a journal may lack payments, or the zero time.
func gapUntil(dir string) (until time.Time) {
	names, _ := fs.Glob(os.DirFS(dir), gapPrefix+"*")
	for _, name := range names {
		if unix, err := strconv.ParseInt(name[len(gapPrefix):], 10, 64); err == nil && time.Unix(unix, 0).After(until) {
			until = time.Unix(unix, 0)
		}
	}
	return until
}

func noteGap(dir string, until time.Time) error {
	path := func(t time.Time) string { return filepath.Join(dir, fmt.Sprint(gapPrefix, t.Unix())) }
	before := gapUntil(dir)
	if !until.After(before) {
		return nil
	}
	if err := cmp.Or(os.WriteFile(path(until.Add(time.Second)), nil, 0o600), durable.SyncDir(dir)); err != nil {
		return err
	}
	os.Remove(path(before)) // it only takes room
	return nil
}

// firstConfirmed returns the expiry of a file's first confirmed payment, if it has any.
func firstConfirmed(path string) (expiry time.Time, unread error) {
	readJournalFile(path, time.Time{}, func(line journalLine, err error) bool {
		if err == nil && line.kind != lineUnanswered {
			expiry = time.Unix(line.ref.Expiry, 0)
		} else if !errors.Is(err, ErrJournalLine) {
			unread = err
		}
		return expiry.IsZero()
	})
	return expiry, unread
}
