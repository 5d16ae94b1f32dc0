package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/money"
)

const (
	// JournalKept is how long a journal keeps a payment, as providers must.
	JournalKept = 48 * time.Hour
	// DefaultJournalBytes bounds a journal that nobody has chosen a disk for. It holds about two million retail payments,
	// and a restore needs only those that came after the backup's last copy.
	DefaultJournalBytes = 1 << 30
	// unbounded is the room of any other.
	unbounded = math.MaxInt64

	// journalInterval is the time between tries of a disk that fails, and between looks for payments that wait too long.
	journalInterval = 40 * time.Millisecond
	// maxUnwrittenBytes is how far the disk may fall behind. Beyond it new payments are refused.
	maxUnwrittenBytes = 256 << 20
	// unansweredAfter is how long a payment may wait before it is kept without its answer. The cluster may confirm it after this program has crashed.
	unansweredAfter = journalInterval
)

// The kinds of line in a journal.
const (
	lineConfirmed  = 'C'
	lineUnanswered = 'U'
	lineTold       = 'T' // has a ref, and not a payment
	lineKept       = 'K' // a confirmation that has the place of its payment's earlier line in the same file
)

// ErrJournal means that the journal cannot be written. Until it can, no new payment is sent, and no confirmation is reported.
var ErrJournal = errors.New("the journal of confirmed payments cannot be written: mend its disk, and send this payment again")

// A journal keeps confirmed payments in a directory, which several clients may share. Each line of it is one record of a file (journalrecords.go).
//
// The caller hears of a confirmation only once the disk has that payment, and every earlier one that is unanswered, whose output it may spend.
// Lines are numbered, so that an answer can wait for its own (held.go).
type journal struct {
	files       journalFiles  // which only run uses
	wanted      chan struct{} // somebody waits for a line
	woken       chan struct{} // a payment has been sent after an idle spell
	stop, ended chan struct{}

	mu             sync.Mutex
	sent           []*sending // oldest first
	unwritten      []newLine
	unwrittenBytes int
	newest         *sending      // the last to be sent, of those that are confirmed
	added          uint64        // the number of the last line
	synced         uint64        // and of the last on disk
	tried          chan struct{} // is closed after the next write, and replaced
	failure        error
}

// journalFor returns the journal, if any, for payments that the caller keeps or does not.
func (c *Client) journalFor(kept bool) *journal {
	if kept && c.config.Journal == "" {
		return nil
	}
	return c.journal
}

func openJournal(dir string) (*journal, error) { return openJournalWithin(dir, unbounded) }

func openJournalWithin(dir string, maxBytes int64) (*journal, error) {
	j := &journal{files: journalFiles{dir: dir, maxBytes: maxBytes}, newest: new(sending), wanted: make(chan struct{}, 1), woken: make(chan struct{}, 1), stop: make(chan struct{}), ended: make(chan struct{}), tried: make(chan struct{})}
	if err := cmp.Or(durable.MkdirAll(dir, 0o700), j.files.start()); err != nil {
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
	line     uint64 // of its confirmation, once it has one

	// Where its bytes were last written. Only [journalFiles] uses these.
	file  *os.File
	place int64
}

// A newLine is yet to be written. It has a ref if it is a [lineTold], and otherwise a payment.
type newLine struct {
	kind    byte
	sending *sending
	told    *money.Ref
}

// noteSent takes a payment that is about to be sent.
func (j *journal) noteSent(s *sending) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.sent = append(j.sent, s); len(j.sent) == 1 {
		signal(j.woken)
	}
}

// noteResult takes each of a payment's results, and returns the line which a confirmation must wait for.
func (j *journal) noteResult(s *sending, r Result) (line uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if s.answered = s.answered || r.Final(); r.Confirmed() && s.line == 0 {
		j.add(newLine{kind: lineConfirmed, sending: s}, len(s.payment))
		if s.line = j.want(); !s.at.Before(j.newest.at) {
			j.newest = s
		}
	}
	return s.line
}

// noteOutcomes keeps the confirmations that a question has brought, in case they are of payments that had no answer.
// It returns the line that they must wait for.
func (j *journal) noteOutcomes(refs []money.Ref, results []Result) (line uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.noteUnanswered(time.Now())
	for i, r := range results {
		if r.Confirmed() {
			j.add(newLine{kind: lineTold, told: new(refs[i])}, api.RefBytes)
		}
	}
	return j.want()
}

// keepOutcomes returns once the confirmations among some results are on disk.
func (j *journal) keepOutcomes(ctx context.Context, refs []money.Ref, results []Result) error {
	if j == nil || !slices.ContainsFunc(results, Result.Confirmed) {
		return nil
	} else if err := j.err(); err != nil {
		return err
	}
	line := j.noteOutcomes(refs, results)
	for synced, tried := j.progress(); synced < line; synced, tried = j.progress() {
		if err := j.err(); err != nil {
			return err
		}
		select {
		case <-tried:
		case <-j.ended:
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("the journal's disk is slow: %w", context.Cause(ctx))
		}
	}
	return nil
}

// want has all lines written at once, and returns the number of the last.
func (j *journal) want() uint64 {
	signal(j.wanted)
	return j.added
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// progress returns the last line that is on disk, and a channel that is closed after the next write.
func (j *journal) progress() (synced uint64, tried <-chan struct{}) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.synced, j.tried
}

func (j *journal) add(line newLine, bytes int) {
	j.unwritten, j.unwrittenBytes = append(j.unwritten, line), j.unwrittenBytes+bytes
	j.added++
}

// noteUnanswered keeps the payments that were sent before some time, and have no final answer. One that spends such a payment's output may be confirmed first.
func (j *journal) noteUnanswered(before time.Time) {
	for ; len(j.sent) > 0 && !j.sent[0].at.After(before); j.sent[0], j.sent = nil, j.sent[1:] {
		if s := j.sent[0]; !s.answered {
			j.add(newLine{kind: lineUnanswered, sending: s}, len(s.payment))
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
	if j.failure != nil || j.unwrittenBytes > maxUnwrittenBytes {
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
	defer j.files.end()
	var lines []newLine
	for last, idle := false, true; !last; {
		patience := unansweredAfter
		var look <-chan time.Time
		var woken <-chan struct{}
		if idle {
			woken = j.woken
		} else {
			look = time.After(journalInterval)
		}
		select {
		case <-j.wanted:
		case <-woken:
		case <-look:
		case <-j.stop:
			last, patience = true, 0
		}
		j.mu.Lock()
		j.noteUnanswered(time.Now().Add(-patience))
		j.noteUnanswered(j.newest.at)
		lines = append(lines, j.unwritten...)
		clear(j.unwritten)
		j.unwritten, j.unwrittenBytes = j.unwritten[:0], 0
		upTo, newest := j.added, j.newest.payment
		idle = len(j.sent)+len(lines) == 0
		j.mu.Unlock()
		if len(lines) == 0 {
			continue
		}
		err := j.files.write(lines)
		j.mu.Lock()
		if j.failure = err; err == nil {
			clear(lines)
			lines, j.synced, idle = lines[:0], upTo, len(j.sent) == 0
		}
		close(j.tried)
		j.tried = make(chan struct{})
		j.mu.Unlock()
		if err == nil {
			j.files.removeOld(newest)
		}
	}
}
