package health

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func waitsOf(wait time.Duration, n int) (w Waits) {
	w.Add(wait, n)
	return w
}

func TestAMeterForgetsWhatIsNoLongerRecent(t *testing.T) {
	var m Meter
	m.Add(time.Second, time.Second, 10)
	m.Add(meterPeriod+time.Second, time.Millisecond, 1)
	for now, want := range map[time.Duration]uint64{2*meterPeriod - 1: 11, 2 * meterPeriod: 1, 3 * meterPeriod: 0, time.Hour: 0} {
		if w := m.Report(Syncing, now); w.Recent.Count() != want || w.All.Count() != 11 {
			t.Errorf("at %v, %d of %d are recent, want %d of 11", now, w.Recent.Count(), w.All.Count(), want)
		}
	}
}

func TestOpenWaitsOnlyRaiseAFigure(t *testing.T) {
	ended := waitsOf(200*time.Millisecond, 100)
	if got := ended.WithOpen(waitsOf(time.Millisecond, 900), Waits.MeanMS); got != 200 {
		t.Errorf("payments that have just begun make the mean %v ms", got)
	}
	if got := ended.WithOpen(waitsOf(16*time.Second, 900), Waits.MedianMS); got < 8000 {
		t.Errorf("in a stall of 16 s the median is %v ms", got)
	}
}

func TestTheStatusNamesWhatIsSlowest(t *testing.T) {
	const ms = time.Millisecond
	at := func(role protocol.Role, group uint16, site protocol.Site, stages ...StageWaits) Report {
		return Report{Node: protocol.Node{Role: role, Group: group, Site: site}, Stages: stages}
	}
	usual := []Report{
		at(protocol.Validator, 0, 0, StageWaits{Stage: Verifying, Recent: waitsOf(20*ms, 100)}, StageWaits{Stage: Settling, Recent: waitsOf(5*time.Second, 100)}),
		at(protocol.Coordinator, 0, 2, StageWaits{Stage: Voting, Peer: "shard-0", Recent: waitsOf(70*ms, 100)}),
		at(protocol.Shard, 0, 2, StageWaits{Stage: HeldUp, Recent: waitsOf(10*ms, 3), Span: 4 * time.Second}, StageWaits{Stage: Syncing, Recent: waitsOf(ms, 99)}),
		at(protocol.Map, 0, 2, StageWaits{Stage: Replicating, Recent: waitsOf(time.Minute, 1)}),
	}
	for want, more := range map[string][]Report{
		"The longest wait is for the votes of shard-0: 70 ms.": nil,
		"The longest wait is for the votes of shard-1: 3000 ms. shard-1-b and shard-1-a had no processor, or too much to do, for up to 75% of the time.": {
			at(protocol.Coordinator, 1, 2, StageWaits{Stage: Voting, Peer: "shard-1", Open: waitsOf(3*time.Second, 5)}),
			at(protocol.Shard, 1, 0, StageWaits{Stage: HeldUp, Recent: waitsOf(300*ms, 9), Span: 4 * time.Second}),
			at(protocol.Shard, 1, 1, StageWaits{Stage: HeldUp, Recent: waitsOf(300*ms, 10), Span: 4 * time.Second}),
		},
		"The longest wait is at coordinator-1-c, for a majority to save each entry: 400 ms. coordinator-1-d took up to 350 ms for each sync of the disk.": {
			at(protocol.Coordinator, 1, 2, StageWaits{Stage: Replicating, Recent: waitsOf(400*ms, 5)}),
			at(protocol.Coordinator, 1, 3, StageWaits{Stage: Syncing, Recent: waitsOf(350*ms, 5)}),
		},
	} {
		var s Status
		if s.findDelays(append(more, usual...)); s.Slowest != want {
			t.Errorf("got %q, want %q", s.Slowest, want)
		}
	}
	var idle Status
	if idle.findDelays([]Report{at(protocol.Shard, 0, 0, StageWaits{Stage: Replicating})}); idle.Slowest != "" || idle.Delays != nil {
		t.Errorf("an idle cluster has %q and %v", idle.Slowest, idle.Delays)
	}
}
