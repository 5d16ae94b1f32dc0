package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A slowReader takes some time over each line.
type slowReader struct {
	strings.Builder
	each time.Duration
}

func (r *slowReader) Write(line []byte) (int, error) {
	time.Sleep(r.each)
	return r.Builder.Write(line)
}

func TestAStalledReaderCostsTheOldestLinesAndNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, lines = 1 << 10, 3000
		const kept = 1 + maxQueuedBytes/lineBytes // one is being written
		reader, writer := io.Pipe()
		q, began := New(writer), time.Now()
		for i := range lines {
			fmt.Fprintf(q, "%*d\n", lineBytes-1, i+1)
		}
		if took := time.Since(began); took > writeWait || q.Dropped() != lines-kept {
			t.Errorf("writing took %v, and %d lines were dropped", took, q.Dropped())
		}
		if q.Flush(); time.Since(began) > writeWait+stalledAfter {
			t.Errorf("the flush gave up after %v", time.Since(began))
		}
		go func() {
			q.Flush()
			writer.Close()
		}()
		if read, _ := io.ReadAll(reader); len(read) != kept*lineBytes || !strings.HasSuffix(string(read), fmt.Sprintln(lines)) {
			t.Errorf("once it read again, the reader got %d bytes, or not the last line", len(read))
		}
	})
}

func TestALineIsOutAtOnceWhileTheReaderKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &slowReader{each: writeWait / 2}
		if fmt.Fprint(New(reader), "before a panic"); reader.String() != "before a panic" {
			t.Errorf("the reader has %q", reader.String())
		}
	})
}

func TestAFlushWaitsForASlowReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &slowReader{each: stalledAfter * 3 / 4}
		q := New(reader)
		for i := range 10 {
			fmt.Fprint(q, i)
		}
		if q.Flush(); reader.String() != "0123456789" {
			t.Errorf("the reader has %q", reader.String())
		}
	})
}
