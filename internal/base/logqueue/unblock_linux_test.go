package logqueue

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	childVariable = "LOGQUEUE_TEST_CHILD"
	floodBytes    = 4 << 20
)

func TestMain(m *testing.M) {
	switch os.Getenv(childVariable) {
	case "panic":
		Unblock(os.Stderr)
		panic("a broken invariant")
	case "flood":
		Unblock(os.Stderr).Write(make([]byte, floodBytes))
	default:
		m.Run()
	}
}

// withEachChannel gives a test the two ends of a pipe, as a container has, and of a socket, as a unit of systemd has.
func withEachChannel(t *testing.T, test func(t *testing.T, reader, writer *os.File)) {
	for name, open := range map[string]func() ([2]int, error){
		"pipe":   func() (ends [2]int, err error) { err = unix.Pipe2(ends[:], unix.O_CLOEXEC); return },
		"socket": func() ([2]int, error) { return unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			ends, err := open()
			if err != nil {
				t.Fatal(err)
			}
			reader, writer := os.NewFile(uintptr(ends[0]), name), os.NewFile(uintptr(ends[1]), name)
			defer reader.Close()
			test(t, reader, writer)
		})
	}
}

func startChild(t *testing.T, job string, stderr *os.File) *exec.Cmd {
	defer stderr.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	child := exec.CommandContext(ctx, os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"="+job, "GOTRACEBACK=single"), stderr
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	return child
}

func TestAPanicEndsTheProcessThoughItsReaderHasStalled(t *testing.T) {
	withEachChannel(t, func(t *testing.T, _, writer *os.File) {
		fd := int(writer.Fd())
		for err := unix.SetNonblock(fd, true); err == nil; {
			_, err = unix.Write(fd, make([]byte, 4096))
		}
		unix.SetNonblock(fd, false)
		child := startChild(t, "panic", writer)
		if err := child.Wait(); child.ProcessState.ExitCode() != 2 {
			t.Errorf("the process did not end by its panic: %v", err)
		}
	})
}

func TestAReaderThatKeepsUpGetsAPanicsText(t *testing.T) {
	withEachChannel(t, func(t *testing.T, reader, writer *os.File) {
		defer startChild(t, "panic", writer).Wait()
		if said, _ := io.ReadAll(reader); !bytes.Contains(said, []byte("a broken invariant")) {
			t.Errorf("the process said only %q", said)
		}
	})
}

func TestTheLogItselfStillWaitsForItsReader(t *testing.T) {
	withEachChannel(t, func(t *testing.T, reader, writer *os.File) {
		defer startChild(t, "flood", writer).Wait()
		if said, _ := io.ReadAll(reader); bytes.Count(said, []byte{0}) != floodBytes {
			t.Errorf("only %d bytes came", len(said))
		}
	})
}
