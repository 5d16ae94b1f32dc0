package client

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const (
	// JournalKept is how long a journal keeps a payment, as providers must.
	JournalKept = 48 * time.Hour

	// journalInterval is the time between syncs, and so about what a crash of this machine can cost.
	journalInterval = 100 * time.Millisecond
	journalFileSpan = time.Hour
	// maxUnwrittenBytes is how far the disk may fall behind. Beyond it new payments are refused.
	maxUnwrittenBytes = 256 << 20
	journalPattern    = "confirmed-*.journal"
)

// ErrJournal means that the journal cannot be written. The payment was not sent. Earlier ones wait in memory until it can.
var ErrJournal = errors.New("the journal of confirmed payments cannot be written: mend its disk, and send this payment again")

// A journal keeps confirmed payments in a directory, which several clients may share. Each file has
// one writer, and a line for each payment: the Unix time of its confirmation, a space, and its bytes in base64.
type journal struct {
	dir         string
	stop, ended chan struct{}
	file        *os.File
	openedAt    time.Time

	mu        sync.Mutex
	unwritten []byte
	failure   error
}

func openJournal(dir string) (*journal, error) {
	j := &journal{dir: dir, stop: make(chan struct{}), ended: make(chan struct{})}
	if err := cmp.Or(os.MkdirAll(dir, 0o700), j.startFile()); err != nil {
		return nil, fmt.Errorf("client: Config.Journal: %w", err)
	}
	go j.run()
	return j, nil
}

// noting returns a callback that adds the payment to the journal if it is confirmed, and then calls done.
func (j *journal) noting(payment []byte, done func(Result)) func(Result) {
	if j == nil {
		return done
	}
	return func(r Result) {
		if r.Confirmed() {
			j.mu.Lock()
			line := append(strconv.AppendInt(j.unwritten, time.Now().Unix(), 10), ' ')
			j.unwritten = append(base64.StdEncoding.AppendEncode(line, payment), '\n')
			j.mu.Unlock()
		}
		if done != nil {
			done(r)
		}
	}
}

// err returns [ErrJournal] while the disk fails, or is too far behind.
func (j *journal) err() error {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.failure != nil || len(j.unwritten) > maxUnwrittenBytes {
		return errors.Join(ErrJournal, j.failure)
	}
	return nil
}

// close writes what is left. It may be called again.
func (j *journal) close() {
	if j == nil {
		return
	}
	select {
	case j.stop <- struct{}{}:
		<-j.ended
	case <-j.ended:
	}
}

func (j *journal) run() {
	defer close(j.ended)
	var lines []byte
	for last := false; !last; {
		select {
		case <-time.After(journalInterval):
		case <-j.stop:
			last = true
		}
		j.mu.Lock()
		lines, j.unwritten = append(lines, j.unwritten...), j.unwritten[:0]
		j.mu.Unlock()
		err := j.write(lines)
		if err == nil {
			lines = lines[:0]
		} else {
			j.openedAt = time.Time{} // its last line may be torn, so the next try takes a new file
		}
		j.mu.Lock()
		j.failure = err
		j.mu.Unlock()
	}
	j.endFile()
}

func (j *journal) write(lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	if time.Since(j.openedAt) >= journalFileSpan {
		if err := j.startFile(); err != nil {
			return err
		}
	}
	if at, _ := j.file.Seek(0, io.SeekCurrent); at == 0 {
		defer j.removeOld() // only once the cluster confirms again, however long it has been down
	}
	_, err := j.file.Write(lines)
	return cmp.Or(err, j.file.Sync())
}

func (j *journal) startFile() (err error) {
	j.endFile()
	if j.file, err = os.CreateTemp(j.dir, journalPattern); err != nil {
		return err
	}
	dir, err := os.Open(j.dir)
	if err != nil {
		return err
	}
	j.openedAt = time.Now()
	_ = dir.Sync() // which not every system can do
	return dir.Close()
}

func (j *journal) endFile() {
	if j.file == nil {
		return
	}
	info, err := j.file.Stat()
	if j.file.Close(); err == nil && info.Size() == 0 {
		os.Remove(j.file.Name())
	}
	j.file = nil
}

func (j *journal) removeOld() {
	names, _ := fs.Glob(os.DirFS(j.dir), journalPattern)
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(j.dir, name)); err == nil && time.Since(info.ModTime()) > JournalKept {
			os.Remove(filepath.Join(j.dir, name)) // it only takes room
		}
	}
}

// ErrJournalLine marks a line of a journal that is damaged. The lines after it can still be read.
var ErrJournalLine = errors.New("the line is damaged")

// ReadJournal yields the bytes of the payments in a [Config.Journal] that were confirmed from some time on. Clients may be writing to it.
func ReadJournal(dir string, since time.Time) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		entries, err := os.ReadDir(dir)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, entry := range entries {
			if ours, _ := filepath.Match(journalPattern, entry.Name()); ours && !readJournalFile(filepath.Join(dir, entry.Name()), since, yield) {
				return
			}
		}
	}
}

func readJournalFile(path string, since time.Time, yield func([]byte, error) bool) (goOn bool) {
	file, err := os.Open(path)
	if err != nil {
		return yield(nil, err)
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	for number := 1; ; number++ {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return err == io.EOF || yield(nil, err) // a line without an end was torn, or is being written
		}
		digits, encoded, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
		at, timeErr := strconv.ParseInt(string(digits), 10, 64)
		payment, err := base64.StdEncoding.AppendDecode(nil, encoded)
		if timeErr != nil || err != nil || len(payment) == 0 {
			payment, err = nil, fmt.Errorf("%s: line %d: %w", path, number, ErrJournalLine)
		}
		if (err != nil || at >= since.Unix()) && !yield(payment, err) {
			return false
		}
	}
}
