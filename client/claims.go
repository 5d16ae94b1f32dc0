package client

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

// A Claim is a payment that a provider lists for a restore: one that it saw confirmed, or one that had no answer.
type Claim = claims.Claim

// WriteClaimsSince writes the file that the operator asks for before a restore, signed with the provider's credential. It needs no cluster.
// The list must have every payment from some time until now, and the file says so. For a journal, ask [JournalReaches] first.
func WriteClaimsSince(w io.Writer, config Config, since time.Time, list iter.Seq2[Claim, error]) (count int, _ error) {
	return writeClaims(w, config, claims.Period{Since: since.Unix(), Written: time.Now().Unix()}, list)
}

// WriteClaims is [WriteClaimsSince] for a list that may lack some payments. A restore redoes its claims, and still names the provider as one whose payments may be lost.
func WriteClaims(w io.Writer, config Config, list iter.Seq2[Claim, error]) (count int, _ error) {
	return writeClaims(w, config, claims.Period{}, list)
}

func writeClaims(w io.Writer, config Config, period claims.Period, list iter.Seq2[Claim, error]) (count int, _ error) {
	if config.TLS == nil || len(config.TLS.Certificates) == 0 {
		return 0, errors.New("client: Config.TLS has no certificate to sign claims with: give it the provider's, as LoadTLS does")
	}
	return claims.Write(w, config.Network, period, config.TLS.Certificates[0], list)
}

// ErrJournalLine marks a line of a journal that is damaged, or lines that the default journal could not keep. The lines after them can still be read.
var ErrJournalLine = errors.New("the line is damaged")

type gapError struct {
	dir   string
	until time.Time
}

func (e gapError) Error() string {
	return fmt.Sprintf("%s: payments up to %s are missing, for lack of room or of a sound disk", e.dir, e.until.UTC().Format(time.RFC3339))
}

func (gapError) Unwrap() error { return ErrJournalLine }

// ReadJournal yields the claims in a [Config.Journal] from some time on. Clients may be writing to it.
func ReadJournal(dir string, since time.Time) iter.Seq2[Claim, error] {
	return func(yield func(Claim, error) bool) {
		if until := gapUntil(dir); until.After(since) && !yield(Claim{}, gapError{dir, until}) {
			return
		}
		// Copies with other signatures share a ref, and a question does not say which was confirmed. So all are claimed.
		unanswered, told := map[money.Ref][][]byte{}, map[money.Ref]bool{}
		for line, err := range journalLines(dir, since) {
			switch {
			case err != nil || line.recent && line.kind == lineConfirmed:
				if delete(unanswered, line.ref); !yield(Claim{Payment: line.value}, err) {
					return
				}
			case !line.recent:
			case line.kind == lineTold:
				told[line.ref] = true
			case !slices.ContainsFunc(unanswered[line.ref], func(payment []byte) bool { return bytes.Equal(payment, line.value) }):
				unanswered[line.ref] = append(unanswered[line.ref], line.value)
			}
		}
		for ref, copies := range unanswered {
			for _, payment := range copies {
				if !yield(Claim{Payment: payment, Unanswered: !told[ref]}, nil) {
					return
				}
			}
		}
		if len(told) == 0 {
			return
		}
		for line := range journalLines(dir, since) { // for the payments that had waited since before that time
			if line.kind == lineUnanswered && !line.recent && told[line.ref] && !yield(Claim{Payment: line.value}, nil) {
				return
			}
		}
	}
}

// JournalReaches reports whether a journal has a line from before some time. If not, it may have been begun since, so write its claims with [WriteClaims].
func JournalReaches(dir string, since time.Time) bool {
	for line, err := range journalLines(dir, since) {
		if err == nil && !line.recent {
			return true
		}
	}
	return false
}

type journalLine struct {
	kind  byte
	value []byte
	ref   money.Ref // zero if the bytes are no payment
	// recent says that it is from the time that the reader has named. Its expiry can show that too, since the writer's clock may have been behind.
	recent bool
}

func (l *journalLine) findRef() {
	const expiryBytes = 8
	if l.kind != lineTold {
		l.ref, _ = new(money.Payment).Decode(l.value)
	} else if len(l.value) == expiryBytes+len(l.ref.Digest) {
		l.ref.Expiry = int64(binary.BigEndian.Uint64(l.value))
		copy(l.ref.Digest[:], l.value[expiryBytes:])
	}
}

func journalLines(dir string, since time.Time) iter.Seq2[journalLine, error] {
	return func(yield func(journalLine, error) bool) {
		entries, err := os.ReadDir(dir)
		if err != nil {
			yield(journalLine{}, err)
			return
		}
		for _, entry := range entries {
			if ours, _ := filepath.Match(journalPattern, entry.Name()); ours && !readJournalFile(filepath.Join(dir, entry.Name()), since, yield) {
				return
			}
		}
	}
}
