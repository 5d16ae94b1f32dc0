package check

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"io"
	"reflect"
	"testing"
)

func storyFile(t testing.TB, lie string) []byte {
	var file bytes.Buffer
	w := NewWriter(&file, storyHeader)
	tell(lie, w)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestFileGetsTheSameVerdict(t *testing.T) {
	_, lies := judge("")
	lies[""] = ""
	for lie := range lies {
		want, _ := judge(lie)
		got, err := judgeStream(bytes.NewReader(storyFile(t, lie)))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %v, %v; want %v", lie, got, err, want)
		}
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	file := storyFile(t, "")
	for n := range file {
		if _, err := judgeStream(bytes.NewReader(file[:n])); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", n, len(file))
		}
	}
	file[len(file)/2] ^= 1
	if _, err := judgeStream(bytes.NewReader(file)); err == nil {
		t.Fatal("a flipped bit was accepted")
	}
}

func FuzzHistory(f *testing.F) {
	zip, err := gzip.NewReader(bytes.NewReader(storyFile(f, "")))
	if err != nil {
		f.Fatal(err)
	}
	plain, err := io.ReadAll(zip)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(plain)
	f.Fuzz(func(t *testing.T, plain []byte) {
		var checker *Checker
		err := decode(bufio.NewReader(bytes.NewReader(plain)), func(h Header) Sink {
			checker = New(h)
			return checker
		})
		if err == nil {
			checker.Finish()
		}
	})
}
