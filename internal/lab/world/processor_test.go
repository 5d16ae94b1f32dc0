package world

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAProcessThatIsGivenTooMuchFallsBehind(t *testing.T) {
	w, pa, pb := pair(t, 1)
	pa.next, pb.next = time.Hour, time.Hour
	w.Host(b).Processor = Processor{PerFrame: time.Millisecond, BytesPerSecond: 100_000}
	frame := append(make([]byte, 0, 900), byte(protocol.KindRaftLog))[:900]
	for range 200 {
		pa.Send(b, frame)
	}
	if w.Run(time.Second); pb.got != 100 {
		t.Errorf("in a second it took %d frames that cost 10 ms each", pb.got)
	}
	if w.Run(2 * time.Second); pb.got != 200 || w.Host(b).Processor.Busy != 2*time.Second {
		t.Errorf("in the end it took %d frames of 200, and was busy for %v", pb.got, w.Host(b).Processor.Busy)
	}
}

func TestWhatABusyProcessSendsLeavesWhenItsWorkIsDone(t *testing.T) {
	w, pa, pb := pair(t, 1)
	pa.next, pb.next = time.Hour, time.Hour
	w.Host(a).Processor.PerFrame = 10 * time.Millisecond
	for range 20 {
		pa.Send(b, []byte{0})
	}
	if w.Run(105 * time.Millisecond); pb.got != 10 {
		t.Errorf("%d frames arrived in the time that it takes to send 10", pb.got)
	}
}

func TestABottleneckCanDropStaleFrames(t *testing.T) {
	for drops, want := range map[bool]int{false: 50, true: 11} {
		w, pa, pb := pair(t, 1)
		pa.next, pb.next = time.Hour, time.Hour
		w.Limit(From(a), 10_000).DropsStale = drops
		for range 50 {
			pa.Send(b, append(make([]byte, 0, 1000), byte(protocol.KindSubmit))[:1000])
		}
		if w.Run(time.Minute); pb.got != want {
			t.Errorf("dropping stale frames: %t; %d frames arrived, and %d should", drops, pb.got, want)
		}
	}
}
