package client

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

// A Claim is a payment that a provider lists for a restore: one that it saw confirmed, or one that had no answer.
type Claim = claims.Claim

// WriteClaimsSince writes the file that the operator asks for before a restore, signed with the provider's credential. It needs no cluster.
// The list must have every payment from some time until now, and the file says so.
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

// ErrJournalLine marks a line of a journal that is damaged. The lines after it can still be read.
var ErrJournalLine = errors.New("the line is damaged")

// ReadJournal yields the claims in a [Config.Journal] from some time on. Clients may be writing to it.
func ReadJournal(dir string, since time.Time) iter.Seq2[Claim, error] {
	return func(yield func(Claim, error) bool) {
		waiting := map[string]bool{} // the payments that have no later line of confirmation, and whether each is from that time on
		for line, err := range journalLines(dir, since) {
			if line.kind == lineUnanswered {
				waiting[string(line.value)] = waiting[string(line.value)] || line.recent
			} else if line.kind == lineConfirmed {
				delete(waiting, string(line.value))
			}
			if (err != nil || line.kind == lineConfirmed && line.recent) && !yield(Claim{Payment: line.value}, err) {
				return
			}
		}
		byRef := map[string]string{}
		for payment := range waiting {
			if ref, err := new(money.Payment).Decode([]byte(payment)); err == nil {
				byRef[string(appendRef(nil, ref))] = payment
			}
		}
		if len(byRef) == 0 {
			return
		}
		for line := range journalLines(dir, since) {
			if payment, found := byRef[string(line.value)]; found && line.kind == lineTold {
				if delete(byRef, string(line.value)); line.recent && !yield(Claim{Payment: []byte(payment)}, nil) {
					return
				}
			}
		}
		for _, payment := range byRef {
			if waiting[payment] && !yield(Claim{Payment: []byte(payment), Unanswered: true}, nil) {
				return
			}
		}
	}
}

type journalLine struct {
	kind   byte
	value  []byte
	recent bool // it was written from the time that the reader has named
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

func readJournalFile(path string, since time.Time, yield func(journalLine, error) bool) (goOn bool) {
	file, err := os.Open(path)
	if err != nil {
		return yield(journalLine{}, err)
	}
	defer file.Close()
	lines := bufio.NewReader(file)
	for number := 1; ; number++ {
		text, err := lines.ReadBytes('\n')
		if err != nil {
			return err == io.EOF || yield(journalLine{}, err) // a line without an end was torn, or is being written
		}
		line := journalLine{kind: text[0]}
		digits, encoded, _ := bytes.Cut(bytes.TrimSpace(text[1:]), []byte(" "))
		at, err := strconv.ParseInt(string(digits), 10, 64)
		if line.recent = err != nil || at >= since.Unix(); err == nil {
			line.value, err = base64.StdEncoding.AppendDecode(nil, encoded)
		}
		if err != nil || len(line.value) == 0 || line.kind != lineConfirmed && line.kind != lineUnanswered && line.kind != lineTold {
			if !line.recent {
				continue
			}
			line, err = journalLine{}, fmt.Errorf("%s: line %d: %w", path, number, ErrJournalLine)
		}
		if !yield(line, err) {
			return false
		}
	}
}
