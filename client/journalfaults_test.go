package client

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A confirmation may point to its payment. Whatever fails in between, each file must have the payments of its own confirmations.
func TestEachFileOfAJournalStandsAloneThoughWritesFail(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	files := journalFiles{dir: t.TempDir(), maxBytes: unbounded}
	defer files.end()
	var waiting, confirmed []uint64
	var lines []newLine
	sent, want := map[uint64]*sending{}, map[string][]uint64{}
	for nonce := range uint64(300) {
		sent[nonce], waiting = &sending{payment: new(journalled(nonce)).Encode()}, append(waiting, nonce)
		if r.IntN(4) > 0 {
			lines = append(lines, newLine{kind: lineUnanswered, sending: sent[nonce]})
		}
		for ; len(waiting) > 0 && r.IntN(2) == 0; waiting = waiting[1:] {
			lines, confirmed = append(lines, newLine{kind: lineConfirmed, sending: sent[waiting[0]]}), append(confirmed, waiting[0])
		}
		if len(lines) == 0 || r.IntN(3) > 0 {
			continue
		}
		switch fault := r.IntN(10); {
		case files.file == nil:
		case fault == 0: // its hour is over
			files.openedAt = time.Time{}
		case fault == 1: // a write fails once it has been encoded, and is made again
			files.encode(lines)
			files.end()
		case fault == 2: // a busier client trims it
			delete(want, files.file.Name())
			os.Remove(files.file.Name())
		}
		if err := files.write(lines); err != nil {
			t.Fatal(err)
		}
		want[files.file.Name()] = append(want[files.file.Name()], confirmed...)
		lines, confirmed = nil, nil
	}
	if len(want) < 5 {
		t.Errorf("there are only %d files", len(want))
	}
	for path, nonces := range want {
		alone := t.TempDir()
		if err := os.Link(path, filepath.Join(alone, filepath.Base(path))); err != nil {
			t.Fatal(err)
		}
		got, damaged := claimedIn(alone, time.Time{})
		for _, nonce := range nonces {
			if !got[nonce] || damaged > 0 {
				t.Fatalf("%s has %d damaged lines, or lacks the confirmation of %d", path, damaged, nonce)
			}
		}
	}
}
