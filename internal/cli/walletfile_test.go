package cli

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// endsWhenInterrupted runs a command for a second, and then does what Ctrl-C does.
func endsWhenInterrupted(t *testing.T, in io.Reader, args ...string) {
	ctx, interrupt := context.WithTimeout(t.Context(), time.Second)
	defer interrupt()
	root, ended := Root(), make(chan error, 1)
	root.SetArgs(args)
	root.SetIn(in)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	go func() { ended <- root.ExecuteContext(ctx) }()
	select {
	case <-ended:
	case <-time.After(15 * time.Second):
		t.Errorf("%s is still running", args[:2])
	}
}

// A socket that nobody reads is what a shop leaves while it is suspended.
func TestCommandEndsThoughTheProgramThatHasTheWalletIsSuspended(t *testing.T) {
	dir, err := os.MkdirTemp("", "w") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "w")
	listener, err := net.Listen("unix", path+".sock")
	if err := errors.Join(err, os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	endsWhenInterrupted(t, strings.NewReader(""), "wallet", "status", "--timeout", "1s", "--wallet", path)
}

func TestRestoreEndsWhenInterruptedAtItsPrompt(t *testing.T) {
	keyboard, typist := io.Pipe()
	defer typist.Close()
	endsWhenInterrupted(t, keyboard, "wallet", "restore", "--no-passphrase", "--wallet", filepath.Join(t.TempDir(), "w"))
}

// atWrite runs something at the instant that a command prints its result.
type atWrite func()

func (look atWrite) Write(p []byte) (int, error) {
	look()
	return len(p), nil
}

// A kill just before the phrase is printed leaves the files as they are then.
func TestCreateThatIsKilledLeavesNoWalletWhosePhraseNobodySaw(t *testing.T) {
	path := filepath.Join(t.TempDir(), "w")
	opens := func() bool {
		s, err := wallet.Open(path, wallet.Options{})
		return err == nil && s.Close() == nil
	}
	early := false
	err := execute(t.Context(), "", atWrite(func() { early = early || opens() }),
		"wallet", "create", "--no-passphrase", "--cluster", filepath.Join(initTrial(t), cluster.FileName), "--wallet", path, "--mirror", path+".mirror")
	if left, _ := filepath.Glob(path + "*"); err != nil || early || !opens() || len(left) != 2 {
		t.Errorf("it opened before its phrase was shown: %t; the command gave %v, and left %v", early, err, left)
	}
}

// The program is suspended after it has greeted a call, so only the command's own limits can end the wait.
func TestCommandEndsThoughTheProgramIsSuspendedInMidCall(t *testing.T) {
	dir, err := os.MkdirTemp("", "w") // a socket's path must be short
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "w")
	s, err := wallet.Create(path, wallet.NewPhrase(), money.Network{1}, money.GenerateKey().Owner(), wallet.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(ctx, nil) })
	conn, err := net.Dial("unix", path+".sock")
	for ; err != nil; conn, err = net.Dial("unix", path+".sock") {
		time.Sleep(time.Millisecond)
	}
	greeting := make([]byte, 4096)
	n, _ := conn.Read(greeting)
	stop()
	serving.Wait()

	listener, err := net.Listen("unix", path+".sock")
	if err := errors.Join(err, conn.Close()); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			defer conn.Close()
			conn.Write(greeting[:n])
		}
	}()
	endsWhenInterrupted(t, strings.NewReader(""), "wallet", "balance", "--wallet", path)
}
