package world

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A listener notes when each frame arrives, by its size.
type listener struct {
	env.Env
	arrivals map[int][]time.Duration
}

func (l *listener) Step() time.Duration { return env.Never }

func (l *listener) Receive(_ protocol.Node, frame []byte) error {
	l.arrivals[len(frame)] = append(l.arrivals[len(frame)], l.Now())
	return nil
}

func (l *listener) send(to protocol.Node, kind protocol.Kind, bytes int) {
	frame := make([]byte, bytes)
	frame[0] = byte(kind)
	l.Send(to, frame)
}

// neighbour shares a's site.
var neighbour = protocol.Node{Role: protocol.Coordinator}

// listeners returns a world without latency, and the processes of a, its neighbour and b.
func listeners(t *testing.T) (w *World, la, ln, lb *listener) {
	w = New(1)
	t.Cleanup(w.Close)
	w.Latency = func(_, _ protocol.Node) time.Duration { return 0 }
	start := func(node protocol.Node) *listener {
		l := &listener{arrivals: map[int][]time.Duration{}}
		w.Add(node, func(e env.Env, _ storage.FS) (env.Process, error) { l.Env = e; return l, nil }).Start()
		return l
	}
	return w, start(a), start(neighbour), start(b)
}

func requireArrival(t *testing.T, l *listener, bytes int, least, most time.Duration) {
	t.Helper()
	if at := l.arrivals[bytes]; len(at) != 1 || at[0] < least || at[0] > most {
		t.Errorf("the frame of %d bytes came at %v, want once from %v to %v", bytes, at, least, most)
	}
}

func TestBulkDelaysLiveTrafficOnASharedLink(t *testing.T) {
	const ms = time.Millisecond
	w, la, ln, lb := listeners(t)
	w.Limit(FromSite(a.Site), 1_000_000)
	la.send(b, protocol.KindRaftBulk, 1_000_000)
	la.send(b, protocol.KindRaftBulk, 20)
	w.Run(100 * ms)
	la.send(b, protocol.KindRaftUrgent, 10)
	ln.send(b, protocol.KindOrders, 100_000)
	la.send(neighbour, protocol.KindVotes, 500_000)
	w.Run(2 * time.Second)
	requireArrival(t, ln, 500_000, 100*ms, 100*ms)     // it stays within the site
	requireArrival(t, lb, 10, 145*ms, 156*ms)          // behind the buffer only
	requireArrival(t, lb, 100_000, 340*ms, 360*ms)     // at half the bandwidth
	requireArrival(t, lb, 1_000_000, 1100*ms, 1101*ms) // no bandwidth is wasted
	requireArrival(t, lb, 20, 1100*ms, 1101*ms)        // behind its own lane
}

func TestAFramePassesEveryBottleneckUntilItIsRemoved(t *testing.T) {
	w, la, _, lb := listeners(t)
	w.Limit(From(a), 10_000)
	site := w.Limit(FromSite(a.Site), 1000)
	la.send(b, protocol.KindRaftLog, 1000)
	la.send(b, protocol.KindRaftLog, 10_000)
	w.Run(2 * time.Second)
	site.Remove()
	w.Run(time.Second)
	requireArrival(t, lb, 1000, 1100*time.Millisecond, 1101*time.Millisecond)
	requireArrival(t, lb, 10_000, 2*time.Second, 2*time.Second+bufferTime+turnTime)
}

func TestImpairmentsHitOnlyTheirLinks(t *testing.T) {
	w, la, ln, lb := listeners(t)
	w.DropLarge(From(a).Towards(b.Site), 1400)
	w.Delay(To(b), 300*time.Millisecond)
	la.send(b, protocol.KindRaftLog, 1400)
	la.send(b, protocol.KindRaftLog, 1401)
	la.send(neighbour, protocol.KindVotes, 1401)
	lb.send(a, protocol.KindRaftLog, 1401)
	w.Run(time.Second)
	requireArrival(t, lb, 1400, 300*time.Millisecond, 300*time.Millisecond)
	requireArrival(t, ln, 1401, 0, 0)
	requireArrival(t, la, 1401, 0, 0)
	if len(lb.arrivals[1401]) > 0 {
		t.Error("a large frame got through")
	}
}

func TestOnlyTheOrderedLaneWaitsForADelayedFrame(t *testing.T) {
	w, la, _, lb := listeners(t)
	w.Conditions.InOrder = true
	heal := w.Delay(From(a), time.Second)
	la.send(b, protocol.KindRaftLog, 1)
	heal()
	la.send(b, protocol.KindRaftLog, 2)
	la.send(b, protocol.KindRaftUrgent, 3)
	w.Run(time.Second)
	requireArrival(t, lb, 2, time.Second, time.Second)
	requireArrival(t, lb, 3, 0, 0)
}

func TestMuteAndStutterRepeat(t *testing.T) {
	w, pa, pb := pair(t, 1)
	heal := w.Cut(w.Periodically(From(a), 300*time.Millisecond, time.Second))
	w.Run(2 * time.Second)
	if heal(); pa.got != 200 || pb.got != 140 {
		t.Errorf("with a mute for 30%% of the time, a got %d and b %d", pa.got, pb.got)
	}
	pb.got = 0
	stop := w.Host(a).Stutter(90*time.Millisecond, 100*time.Millisecond)
	w.Run(time.Second)
	stuttering := pb.got
	stop()
	w.Run(time.Second)
	if after := pb.got - stuttering; stuttering != 10 || after < 100 {
		t.Errorf("b got %d frames in a second of stutter, and %d in the next", stuttering, after)
	}
}

func TestAHungDiskStopsWorkButNotTheProcess(t *testing.T) {
	w, pa, pb := pair(t, 1)
	release, done := w.Host(a).HangDisk(), false
	pa.Go(func() { pa.dir.Sync() }, func() { done = true })
	if w.Run(time.Minute); done || pb.got != 6000 {
		t.Fatalf("while it hung: work done %v, frames %d", done, pb.got)
	}
	release()
	if w.Run(time.Millisecond); !done {
		t.Error("the work did not go on")
	}
	w.Host(a).HangDisk()
	w.Host(a).Kill()
	if err := w.Host(a).Start(); err != ErrHung {
		t.Errorf("starting on a hung disk gave %v", err)
	}
}

func TestReadErrorsPassOrLast(t *testing.T) {
	disk := NewDisk(1)
	storage.WriteFile(disk.FS(), "f", make([]byte, 3*sectorBytes))
	file, _ := disk.FS().Open("f")
	fails := func(sector int64) bool {
		_, err := file.ReadAt(make([]byte, sectorBytes), sector*sectorBytes)
		return errors.Is(err, ErrReadFailed)
	}
	disk.FailReads = 1
	disk.BreakSector("f", sectorBytes+7)
	got := []bool{fails(0), fails(0), fails(1), fails(1), fails(2)}
	file.WriteAt(make([]byte, sectorBytes), sectorBytes)
	if got = append(got, fails(1)); !slices.Equal(got, []bool{true, false, true, true, false, false}) {
		t.Errorf("reads failed: %v", got)
	}
}

func TestLinuxHidesWhatAFailedSyncLost(t *testing.T) {
	holes := 0
	for seed := range uint64(20) {
		disk := NewDisk(seed)
		disk.CachesFailedWrites = true
		storage.WriteFile(disk.FS(), "f")
		disk.FS().Sync()
		file, _ := disk.FS().Open("f")
		file.WriteAt([]byte("lost"), 0)
		disk.FailSyncs = true
		file.Sync()
		disk.FailSyncs = false
		file.WriteAt([]byte("kept"), 4)
		if err := file.Sync(); err != nil || content(disk.FS(), "f") != "lostkept" {
			t.Fatalf("before the crash: %q, %v", content(disk.FS(), "f"), err)
		}
		if disk.Crash(); content(disk.FS(), "f") == "\x00\x00\x00\x00kept" {
			holes++
		}
	}
	if holes == 0 {
		t.Error("no crash showed a hole")
	}
}
