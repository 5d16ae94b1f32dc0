package figures

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

// One machine at site c fails at 2 s. The shard's next leader, at a sound site, is evicted too.
func TestATimelineShowsAFailover(t *testing.T) {
	const ms = time.Millisecond
	r := &Record{Start: time.Unix(100, 0), Phases: []Phase{{"retail", 100, 8}}, Trouble: &Trouble{2000 * ms, 5000 * ms}}
	r.Victims = []protocol.Node{{Role: protocol.Coordinator, Site: 2}, {Role: protocol.Shard, Site: 2}}
	for due := time.Duration(0); due < 8*time.Second; due += 10 * ms {
		answered := due + 100*ms
		if due >= 1900*ms && due < 3000*ms {
			answered = 3100 * ms
		}
		r.All.At(due).Observe(answered - due)
		r.NoteAnswer(Wait{due, answered, 4}, true)
	}
	var log strings.Builder
	add := func(at time.Duration, message, node string, term int, why string) {
		fmt.Fprintf(&log, `{"time":%q,"msg":%q,"node":%q,"term":%d,"why":%q}`+"\n", r.Start.Add(at*ms).Format(time.RFC3339Nano), message, node, term, why)
	}
	add(-900, replica.LeadingMessage, "shard-0-c", 1, "")
	add(-900, replica.LeadingMessage, "coordinator-0-c", 1, "")
	add(90, coordinator.ConfirmingMessage, "coordinator-0-c", 0, "")
	add(2310, replica.AskingMessage, "coordinator-0-d", 1, "")
	add(2300, replica.AskingMessage, "coordinator-0-b", 1, "")
	add(2360, replica.StandingMessage, "coordinator-0-b", 2, "")
	add(2480, replica.LeadingMessage, "coordinator-0-b", 2, "")
	add(2400, replica.EvictingMessage, "shard-0-a", 1, "slow")
	add(2500, replica.LeadingMessage, "shard-0-b", 2, "")
	add(2800, replica.EvictingMessage, "shard-0-a", 2, "slow")
	add(2810, replica.SteppingDownMessage, "shard-0-b", 2, "alone")
	add(2900, replica.LeadingMessage, "shard-0-d", 3, "")
	add(3050, coordinator.ConfirmingMessage, "coordinator-0-b", 0, "")
	add(6000, replica.HandingOverMessage, "coordinator-0-b", 2, "site c is back")
	add(6100, replica.LeadingMessage, "coordinator-0-c", 3, "")
	add(6200, coordinator.ConfirmingMessage, "coordinator-0-c", 0, "")
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte(log.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := r.ReadLogs(path); err != nil {
		t.Fatal(err)
	}
	const want = `start: longest 100 (0..100 at e)
fault: detected 300, candidate 360, led 480..500, confirming 1050, backlog gone 1100, longest 1200 (-100..1100 at e)
 %/100ms 0 0 0 0 0 0 0 0 0 0 0 1200 100 100 100 100 100 100 100 100
 coordinator-0: 300 b asks, 360 b stands, 480 b leads, 1050 b confirms
 shard-0: 400 c evicted#1, 500 b leads, 800 b evicted#1, 810 b resigns#2, 900 d leads
end: detected 1000, led 1100, confirming 1200, longest 100 (-100..0 at e)
 coordinator-0: 1000 b hands-over#3, 1100 c leads, 1200 c confirms
#1 slow
#2 alone
#3 site c is back
`
	var got strings.Builder
	f := r.Summary().Failover
	if f.Print(&got); got.String() != want || f.SoundLeadersEvicted != 1 {
		t.Errorf("%d sound leaders were evicted, and the timelines are:\n%s", f.SoundLeadersEvicted, &got)
	}
}
