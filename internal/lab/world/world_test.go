package world

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

var (
	a = protocol.Node{Role: protocol.Shard}
	b = a.At(1)
)

// A pinger sends its peer a frame every 10 ms and counts those that it gets.
type pinger struct {
	env.Env
	dir    storage.FS
	peer   protocol.Node
	next   time.Duration
	got    int
	closed bool
}

func (p *pinger) Receive(protocol.Node, []byte) error { p.got++; return nil }
func (p *pinger) Close()                              { p.closed = true }

func (p *pinger) Step() time.Duration {
	if p.Now() >= p.next {
		p.Send(p.peer, []byte{byte(p.Random())})
		p.next = p.Now() + 10*time.Millisecond
	}
	return p.next
}

func pair(t *testing.T, seed uint64) (w *World, pa, pb *pinger) {
	w = New(seed)
	t.Cleanup(w.Close)
	for _, ends := range [][2]protocol.Node{{a, b}, {b, a}} {
		w.Add(ends[0], func(e env.Env, dir storage.FS) (env.Process, error) {
			return &pinger{Env: e, dir: dir, peer: ends[1], next: time.Millisecond}, nil
		})
		if err := w.Host(ends[0]).Start(); err != nil {
			t.Fatal(err)
		}
	}
	return w, w.Host(a).Process().(*pinger), w.Host(b).Process().(*pinger)
}

func content(dir storage.FS, name string) string {
	file, err := dir.Open(name)
	if err != nil {
		return "missing"
	}
	data, _ := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	return string(data)
}

func TestTheSeedDecidesTheTrace(t *testing.T) {
	trace := func(seed uint64) uint64 {
		w, _, _ := pair(t, seed)
		w.Conditions = Conditions{Loss: 0.1, Duplication: 0.1, Jitter: 30 * time.Millisecond}
		w.Run(time.Second)
		return w.TraceHash()
	}
	if first, again, other := trace(1), trace(1), trace(2); first != again || first == other {
		t.Errorf("seeds 1, 1 and 2 gave traces %x, %x and %x", first, again, other)
	}
}

func TestCutsAreOneWayAndPausesLoseNothing(t *testing.T) {
	w, pa, pb := pair(t, 1)
	heal := w.Cut(func(from, _ protocol.Node) bool { return from == a })
	w.Run(time.Second)
	if pa.got != 100 || pb.got != 0 {
		t.Fatalf("with a's frames cut, a got %d and b %d", pa.got, pb.got)
	}
	heal()
	w.Host(b).Pause()
	w.Run(time.Second)
	if pa.got != 100 || pb.got != 0 {
		t.Fatalf("with b paused, a got %d and b %d", pa.got, pb.got)
	}
	w.Host(b).Resume()
	w.Run(time.Second)
	if pa.got != 200 || pb.got != 200 {
		t.Fatalf("with b awake, a got %d and b %d", pa.got, pb.got)
	}
}

func TestFailSilencesAProcess(t *testing.T) {
	w, pa, pb := pair(t, 1)
	var reported, written error
	w.Host(a).Failed = func(err error) { reported = err }
	w.Host(a).Do(func() {
		pa.Go(func() { t.Error("a dead process's work ran") }, func() {})
		pa.Fail(io.EOF)
		pa.Send(b, []byte{1})
		written = storage.WriteFile(pa.dir, "late")
	})
	w.Run(time.Second)
	if reported != io.EOF || !errors.Is(written, ErrGone) || pb.got != 0 || !pa.closed {
		t.Errorf("reported %v, wrote with %v, sent %d, closed %v", reported, written, pb.got, pa.closed)
	}
}

func TestACrashComesBetweenTheStepsOfWork(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(500) {
		w, pa, _ := pair(t, seed)
		done := false
		pa.Go(func() {
			if storage.WriteFile(pa.dir, "f", []byte("whole")) == nil {
				pa.dir.Sync()
			}
		}, func() { done = true })
		w.Run(w.Between(0, 4*time.Millisecond))
		w.Host(a).Crash()
		w.Run(time.Second)
		dir := w.Host(a).Disk.FS()
		seen[fmt.Sprintf("%v %s", done, content(dir, "f"))] = true
		if tmp := content(dir, "f.tmp"); tmp != "missing" && tmp != "whole" && tmp != "" {
			seen["torn"] = true
		}
	}
	if got, want := fmt.Sprint(seen), "map[false missing:true false whole:true torn:true true whole:true]"; got != want {
		t.Errorf("saw %s, want %s", got, want)
	}
}

func TestOnlyARestoredCopyHasNewIdentities(t *testing.T) {
	disk := NewDisk(1)
	storage.WriteFile(disk.FS(), "f", []byte("old"))
	image := disk.Image()
	original, _ := disk.FS().Identity("f")
	for _, traceless := range []bool{true, false} {
		storage.WriteFile(disk.FS(), "f", []byte("new"))
		if traceless {
			disk.RollBack(image)
		} else {
			disk.Restore(image)
		}
		identity, _ := disk.FS().Identity("f")
		if got := content(disk.FS(), "f"); got != "old" || (identity == original) != traceless {
			t.Errorf("traceless %v: content %q, identity %s after %s", traceless, got, identity, original)
		}
	}
}

func TestDiskFaultsReachTheWriter(t *testing.T) {
	for want, breakDisk := range map[error]func(*Disk){
		ErrDiskFull:   func(d *Disk) { d.Full = true },
		ErrSyncFailed: func(d *Disk) { d.FailSyncs = true },
		ErrGone:       func(d *Disk) { d.CrashAfter(2) },
	} {
		disk := NewDisk(1)
		breakDisk(disk)
		if err := storage.WriteFile(disk.FS(), "f", []byte("data")); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
