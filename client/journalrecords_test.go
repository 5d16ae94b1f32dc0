package client

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// writeRecords makes a journal's file, in which payments 1 and 2 are sent, and then 1 and 3 are confirmed. It returns where each write ended.
func writeRecords(t testing.TB) (dir, path string, content []byte, ends []int) {
	files := journalFiles{dir: t.TempDir(), maxBytes: unbounded}
	defer files.end()
	sent := func(nonce uint64) *sending { return &sending{payment: new(journalled(nonce)).Encode()} }
	first := sent(1)
	for _, line := range []newLine{{kind: lineUnanswered, sending: first}, {kind: lineUnanswered, sending: sent(2)}, {kind: lineConfirmed, sending: first}, {kind: lineConfirmed, sending: sent(3)}} {
		if err := files.write([]newLine{line}); err != nil {
			t.Fatal(err)
		}
		ends = append(ends, int(files.written))
	}
	content, err := os.ReadFile(files.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return files.dir, files.file.Name(), content, ends
}

func TestAJournalHoldsEachPaymentOnce(t *testing.T) {
	dir, _, content, _ := writeRecords(t)
	got, damaged := claimedIn(dir, time.Time{})
	if copies := bytes.Count(content, new(journalled(1)).Encode()); copies != 1 || damaged != 0 || !maps.Equal(got, map[uint64]bool{1: true, 2: false, 3: true}) {
		t.Errorf("it has %d copies, %d damaged lines and the claims %v", copies, damaged, got)
	}
}

func TestDamageToAJournalIsReportedAndSparesTheOtherRecords(t *testing.T) {
	dir, path, content, ends := writeRecords(t)
	left := []map[uint64]bool{{2: false, 3: true}, {1: true, 3: true}, {1: false, 2: false, 3: true}, {1: true, 2: false}}
	for record, at := 0, 0; at < len(content); at++ {
		if at == ends[record]-1 { // its last byte holds nothing
			record++
			continue
		}
		damaged := bytes.Clone(content)
		damaged[at] ^= 0x10
		os.WriteFile(path, damaged, 0o600)
		if got, reports := claimedIn(dir, time.Time{}); reports == 0 || !maps.Equal(got, left[record]) {
			t.Fatalf("with byte %d changed it has %v, and %d reports", at, got, reports)
		}
	}
}

func TestATornRecordIsNoDamage(t *testing.T) {
	dir, path, content, ends := writeRecords(t)
	for cut := ends[2]; cut < ends[3]; cut++ {
		for _, zeroes := range []int{0, 9000} {
			os.WriteFile(path, append(content[:cut:cut], make([]byte, zeroes)...), 0o600)
			if got, damaged := claimedIn(dir, time.Time{}); damaged != 0 || !maps.Equal(got, map[uint64]bool{1: true, 2: false}) {
				t.Fatalf("cut at %d, before %d zeroes, it has %v and %d damaged lines", cut, zeroes, got, damaged)
			}
		}
	}
}

func TestAJournalMayHaveFilesOfEarlierReleasesToo(t *testing.T) {
	dir, _, _, _ := writeRecords(t)
	line := func(kind string, nonce uint64) string {
		return fmt.Sprintln(kind, 1, base64.StdEncoding.EncodeToString(new(journalled(nonce)).Encode()))
	}
	os.WriteFile(filepath.Join(dir, "payments-2345.journal"), []byte(line("U", 4)+line("U", 5)+line("C", 4)+line("C", 2)), 0o600)
	if got, damaged := claimedIn(dir, time.Time{}); damaged != 0 || !maps.Equal(got, map[uint64]bool{1: true, 2: true, 3: true, 4: true, 5: false}) {
		t.Errorf("it has %v and %d damaged lines", got, damaged)
	}
}

func FuzzAJournalsFileNeverStopsItsReader(f *testing.F) {
	_, _, content, _ := writeRecords(f)
	f.Add(content)
	f.Add(appendRecord(nil, 0, lineKept, 1, bytes.Repeat([]byte{0xff}, 8)))
	f.Fuzz(func(t *testing.T, content []byte) {
		dir := t.TempDir()
		os.WriteFile(filepath.Join(dir, "payments-2-1.journal"), content, 0o600)
		for claim, err := range ReadJournal(dir, time.Time{}) {
			if err == nil && !bytes.Contains(content, claim.Payment) {
				t.Errorf("it claims %x, which the file lacks", claim.Payment)
			}
		}
	})
}
