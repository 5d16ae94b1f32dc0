//go:build long || tooling

package pglog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/postgres"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var first = Position{1, []byte("first")}

func open(t *testing.T, address string, oneServer bool) *Log {
	l := must(Open(address, oneServer, "log"))
	t.Cleanup(l.Close)
	return l
}

func create(t *testing.T, address string, oneServer bool) *Log {
	l := open(t, address, oneServer)
	must(0, l.Prepare(t.Context()))
	must(0, l.SavePiece(t.Context(), "s", 0, []byte("piece")))
	must(0, l.Create(t.Context(), first, Snapshot{"s", 1, []byte("manifest")}))
	return l
}

// claim waits until the log is free.
func claim(t *testing.T, l *Log) *Writer {
	for ; ; time.Sleep(20 * time.Millisecond) {
		if must(l.Head(t.Context())).IsFree {
			w := must(l.Claim(t.Context()))
			t.Cleanup(w.Close)
			return w
		}
	}
}

func add(w *Writer, text string) error { return w.Append([]byte("id "+text), []byte(text)) }

func readable(t *testing.T, l *Log) string {
	return string(bytes.Join(must(l.Records(t.Context(), first, 1000)), []byte(" ")))
}

// A link passes a server's traffic on.
type link struct {
	address string
	cuts    atomic.Bool  // it cuts connections as they carry a record, before the server has it or after
	held    sync.RWMutex // while this is locked, it passes nothing to the server
	cut     [2]atomic.Int32
}

func newLink(t *testing.T, g *postgres.Group) *link {
	dir := filepath.Join(g.Dir, "link")
	must(0, os.Mkdir(dir, 0o700))
	k := &link{address: strings.Replace(g.Primary.Address(), g.Dir, dir, 1)}
	listener := must(net.Listen("unix", filepath.Join(dir, filepath.Base(g.Primary.Socket()))))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go k.pass(client, g.Primary.Socket())
		}
	}()
	return k
}

func (k *link) pass(client net.Conn, socket string) {
	defer client.Close()
	server, err := net.Dial("unix", socket)
	if err != nil {
		return
	}
	go func() { io.Copy(client, server); client.Close(); server.Close() }()
	defer server.(*net.UnixConn).CloseWrite()
	for buffer := make([]byte, 1<<16); ; {
		n, err := client.Read(buffer)
		if err != nil {
			return
		}
		k.held.RLock()
		sent := buffer[:n]
		k.held.RUnlock()
		if fate := rand.N(4); fate < 2 && k.cuts.Load() && bytes.Contains(sent, []byte("id record")) {
			if k.cut[fate].Add(1); fate == 0 {
				return
			}
			client.Close()
		}
		server.Write(sent)
	}
}

func TestAnAppendWhoseRequestOrAnswerIsLostIsInTheLogOnce(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 1)
	k := newLink(t, g)
	w := claim(t, create(t, k.address, false))
	k.cuts.Store(true)
	var want []string
	for k.cut[0].Load() < 5 || k.cut[1].Load() < 5 {
		want = append(want, fmt.Sprint("record", len(want)))
		must(0, add(w, want[len(want)-1]))
	}
	k.cuts.Store(false)
	w.Close()
	l := open(t, g.Address(), false)
	head := must(l.Head(t.Context()))
	if got := readable(t, l); got != strings.Join(want, " ") || head.TailBytes != int64(len(strings.Join(want, ""))) || !head.IsFree {
		t.Errorf("the log has %q, and its head is %+v", got, head)
	}
}

func TestAWriterThatWasCutOffNeitherReadsNorAppendsOnceAnotherHasClaimed(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 0)
	k := newLink(t, g)
	old, l := claim(t, create(t, k.address, true)), open(t, g.Address(), true)
	must(0, add(old, "a"))
	must(l.Head(t.Context()))
	if _, err := l.Claim(t.Context()); !errors.Is(err, ErrHasWriter) {
		t.Fatalf("claiming from a writer that lives gave %v", err)
	}
	k.held.Lock()
	read, appended := make(chan error), make(chan error)
	go func() { appended <- add(old, "late") }()
	next := claim(t, l)
	go func() { read <- old.AwaitLease() }()
	time.Sleep(100 * time.Millisecond)
	k.held.Unlock()
	if read, appended := <-read, <-appended; !errors.Is(read, ErrDeposed) || !errors.Is(appended, ErrDeposed) {
		t.Errorf("the old writer's read gave %v, and its append %v", read, appended)
	}
	must(0, add(next, "b"))
	if next.Close(); readable(t, l) != "a b" {
		t.Errorf("the log has %q", readable(t, l))
	}
}

func TestADeposedWriterCannotAppendEvenIfTheLogHasNotGrown(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 0)
	l := create(t, g.Address(), true)
	next := claim(t, l)
	old := &Writer{token: "old", appends: open(t, g.Address(), true), last: next.Last(), renewed: make(chan struct{})}
	old.life, old.end = context.WithCancelCause(t.Context())
	if err := add(old, "a"); !errors.Is(err, ErrDeposed) {
		t.Errorf("its append gave %v", err)
	}
}

func TestOfManyThatClaimAtOnceOneSucceeds(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 0)
	logs := []*Log{create(t, g.Address(), true)}
	for range 7 {
		logs = append(logs, open(t, g.Address(), true))
	}
	for range 10 {
		for _, l := range logs {
			must(l.Head(t.Context()))
		}
		writers := make([]*Writer, len(logs))
		var all sync.WaitGroup
		for i, l := range logs {
			all.Go(func() { writers[i], _ = l.Claim(t.Context()) })
		}
		all.Wait()
		writers = slices.DeleteFunc(writers, func(w *Writer) bool { return w == nil })
		for _, w := range writers {
			w.Close()
		}
		if len(writers) != 1 {
			t.Fatalf("%d became the writer", len(writers))
		}
	}
}

const cancelWaits = `SELECT count(pg_cancel_backend(pid)) >= 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'`

// An operator's pg_cancel_backend makes the server show a commit, and report it, though no standby has it.
func TestACommitThatNoStandbyHasIsNeitherReportedNorFollowed(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 1)
	l := create(t, g.Address(), false)
	w := claim(t, l)
	must(0, add(w, "a"))
	g.Standbys[0].Kill()
	appended := make(chan error, 1)
	go func() { appended <- add(w, "b") }()
	for cancels := 0; cancels < 10; time.Sleep(20 * time.Millisecond) {
		if g.Primary.Exec(cancelWaits); must(l.Head(t.Context())).Last.Number == 3 {
			cancels++
		}
	}
	if len(appended) > 0 || readable(t, l) != "a" {
		t.Fatalf("%d appends have ended, and a follower can read %q", len(appended), readable(t, l))
	}
	g.Standbys[0].Start()
	must(0, <-appended)
	g.Standbys[0].Await(`SELECT count(*) = 3 FROM kestrel_records`)
}

func TestADatabaseThatWaitsForNoSecondServerIsRefused(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 1)
	g.Primary.Set("synchronous_commit", "off") // which each session overrules
	l := create(t, g.Address(), false)
	w := claim(t, l)
	g.Standbys[0].Kill()
	appended := make(chan error, 1)
	go func() { appended <- add(w, "a") }()
	g.Primary.Await(`SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
	g.Primary.Set("synchronous_standby_names", "")
	if err := <-appended; !errors.Is(err, ErrOneServer) {
		t.Errorf("an append whose wait was called off gave %v", err)
	}
	if _, err := l.Head(t.Context()); !errors.Is(err, ErrOneServer) {
		t.Errorf("a follower got %v", err)
	}
	must(open(t, g.Address(), true).Head(t.Context()))
}

func TestAWriterLeavesAPrimaryThatHasBeenReplacedAndStillAnswers(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 2)
	follower := create(t, g.Address(), false)
	w := claim(t, follower)
	must(0, add(w, "a"))
	g.FailOver()
	must(0, add(w, "b"))
	must(0, add(w, "c"))
	if !must(follower.Has(t.Context(), w.Last())) {
		t.Error("a follower takes the old primary's word that the log lacks a record")
	}
	w.Close()
	if got := readable(t, open(t, g.Primary.Address(), false)); got != "a b c" {
		t.Errorf("the new primary has %q", got)
	}
}

func TestASnapshotThatWasGivenUpCannotBePublishedLate(t *testing.T) {
	t.Parallel()
	l := create(t, postgres.Start(t, 0).Address(), true)
	w, head := claim(t, l), must(l.Head(t.Context()))
	must(0, l.BeginSnapshot(t.Context(), w, head, "given up"))
	must(0, l.SavePiece(t.Context(), "given up", 0, []byte("piece")))
	must(0, l.BeginSnapshot(t.Context(), w, head, "next"))
	if l.Publish(t.Context(), w, head, Snapshot{"given up", 1, []byte("late")}) == nil {
		t.Error("it was published, though its pieces may be being dropped")
	}
}

func TestABadAddressOrNameFailsAtOnce(t *testing.T) {
	t.Parallel()
	g := postgres.Start(t, 0)
	for _, address := range []string{"", "postgres://kestrel:secret@host:port/x"} {
		if _, err := Open(address, true, "log"); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", address, err)
		}
	}
	if _, err := open(t, g.Address()+" dbname=none", true).Head(t.Context()); err == nil || errors.Is(err, ErrAway) {
		t.Errorf("a database that does not exist gave %v", err)
	}
	if _, err := open(t, g.Address(), true).Head(t.Context()); err != ErrNoLog {
		t.Errorf("an empty database gave %v", err)
	}
	l := create(t, g.Address(), true)
	if err := l.Create(t.Context(), Position{1, []byte("other")}, Snapshot{"s", 1, []byte("other")}); err != ErrExists || l.Prepare(t.Context()) != ErrExists {
		t.Errorf("a second log of one name gave %v", err)
	}
}
