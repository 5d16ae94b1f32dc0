package client

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"kestrel.example/kestrel/money"
)

const (
	// JournalKept is how long a journal keeps a payment, as providers must.
	JournalKept = 48 * time.Hour

	// journalInterval is the time between syncs, and so about what a crash of this machine can cost.
	journalInterval = 100 * time.Millisecond
	journalFileSpan = time.Hour
	// maxUnwrittenBytes is how far the disk may fall behind. Beyond it new payments are refused.
	maxUnwrittenBytes = 256 << 20
	journalPattern    = "payments-*.journal"
	// unansweredAfter is how long a payment may wait before it is kept without its answer.
	unansweredAfter = 2 * time.Second
)

// The kinds of line in a journal.
const (
	lineConfirmed  = 'C'
	lineUnanswered = 'U'
	lineTold       = 'T' // has a ref, and not a payment
)

// ErrJournal means that the journal cannot be written. The payment was not sent. Earlier ones wait in memory until it can.
var ErrJournal = errors.New("the journal of confirmed payments cannot be written: mend its disk, and send this payment again")

// A journal keeps confirmed payments in a directory, which several clients may share. Each file has
// one writer. A line has its kind, the Unix time, and a payment in base64.
type journal struct {
	dir         string
	stop, ended chan struct{}
	file        *os.File
	openedAt    time.Time

	mu        sync.Mutex
	sent      []*sending // oldest first
	unwritten []byte
	failure   error
	failed    int // the bytes of lines that wait for another try
}

func openJournal(dir string) (*journal, error) {
	j := &journal{dir: dir, stop: make(chan struct{}), ended: make(chan struct{})}
	if err := cmp.Or(os.MkdirAll(dir, 0o700), j.startFile()); err != nil {
		return nil, fmt.Errorf("client: Config.Journal: %w", err)
	}
	go j.run()
	return j, nil
}

// A sending is a payment that the journal has yet to keep or forget.
type sending struct {
	payment  []byte
	at       time.Time
	answered bool
}

// noting returns a callback that notes the payment's result, and then calls done.
func (j *journal) noting(payment []byte, done func(Result)) func(Result) {
	if j == nil {
		return done
	}
	s := &sending{payment: payment, at: time.Now()}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sent = append(j.sent, s)
	return func(r Result) {
		j.mu.Lock()
		if s.answered = r.Final(); r.Confirmed() {
			j.add(lineConfirmed, payment)
		}
		j.mu.Unlock()
		if done != nil {
			done(r)
		}
	}
}

// noteOutcomes keeps the confirmations that a question has brought, in case they are of payments that had no answer.
func (j *journal) noteOutcomes(refs []money.Ref, results []Result) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for i, r := range results {
		if r.Confirmed() && j.failed+len(j.unwritten) <= maxUnwrittenBytes {
			j.add(lineTold, appendRef(nil, refs[i]))
		}
	}
}

func appendRef(to []byte, ref money.Ref) []byte {
	return append(binary.BigEndian.AppendUint64(to, uint64(ref.Expiry)), ref.Digest[:]...)
}

func (j *journal) add(kind byte, value []byte) {
	line := append(strconv.AppendInt(append(j.unwritten, kind, ' '), time.Now().Unix(), 10), ' ')
	j.unwritten = append(base64.StdEncoding.AppendEncode(line, value), '\n')
}

// noteUnanswered keeps the payments that were sent before some time, and have no final answer. One that spends such a payment's output may be confirmed first.
func (j *journal) noteUnanswered(before time.Time) {
	for ; len(j.sent) > 0 && !j.sent[0].at.After(before); j.sent[0], j.sent = nil, j.sent[1:] {
		if !j.sent[0].answered {
			j.add(lineUnanswered, j.sent[0].payment)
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
		patience := unansweredAfter
		select {
		case <-time.After(journalInterval):
		case <-j.stop:
			last, patience = true, 0
		}
		j.mu.Lock()
		j.noteUnanswered(time.Now().Add(-patience))
		lines, j.unwritten = append(lines, j.unwritten...), j.unwritten[:0]
		j.mu.Unlock()
		err := j.write(lines)
		if err == nil {
			lines = lines[:0]
		} else {
			j.openedAt = time.Time{} // its last line may be torn, so the next try takes a new file
		}
		j.mu.Lock()
		j.failure, j.failed = err, len(lines)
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
