package figures

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/replica"
)

// outageOf has one payment due in each second, with these waits in tenths of a second.
// The majority is lost at 2.5 s, and returns at 4 s.
func outageOf(tenths ...int) *Record {
	r := &Record{Phases: []Phase{{"retail", 1, len(tenths)}}, Trouble: &Trouble{2500 * time.Millisecond, 4 * time.Second}}
	for second, n := range tenths {
		due, wait := time.Duration(second)*time.Second, time.Duration(n)*time.Second/10
		r.All.At(due).Observe(wait)
		r.All.At(due).LastAnswer = due + wait
	}
	return r
}

func TestAftermath(t *testing.T) {
	unanswered := outageOf(1, 1, 30, 20, 1, 1, 1, 1, 1)
	unanswered.All[1].Unanswered++
	evicted := outageOf(1, 1, 30, 20, 10, 1, 1, 1, 1, 1)
	evicted.Leadership = &Leadership{Evictions: []time.Duration{4 * time.Second, 7 * time.Second}}
	for name, test := range map[string]struct {
		record *Record
		want   Aftermath
	}{
		"clean":                      {outageOf(1, 1, 30, 20, 10, 1, 1, 1, 1, 1), Aftermath{1000, 1, 0, 0, 5}},
		"a lull is not the end":      {outageOf(1, 1, 30, 20, 1, 1, 6, 1, 1, 1, 1, 1), Aftermath{1000, 3, 0, 0, 5}},
		"the newest went first":      {outageOf(1, 1, 70, 20, 1, 1, 1, 1, 1, 1, 1, 1, 1), Aftermath{5000, 4, 0, 0, 5}},
		"slow again, and then late":  {outageOf(1, 1, 30, 20, 10, 1, 1, 1, 1, 1, 6, 25), Aftermath{1000, 1, 1, 2, 7}},
		"never calm":                 {outageOf(1, 1, 30, 20, 10, 10, 10, 10, 10, 10), Aftermath{1000, neverS, 0, 0, 0}},
		"an old payment is lost":     {unanswered, Aftermath{ForeverMS, neverS, 0, 0, 0}},
		"an eviction when it's over": {evicted, Aftermath{1000, 1, 1, 0, 5}},
	} {
		if got := *test.record.Summary().Aftermath; got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

func TestEachChangeOfLeaderUnderLoadCountsOnce(t *testing.T) {
	r := outageOf(1, 1, 1, 1, 1)
	r.Start = time.Unix(100, 0)
	log := "panic: not JSON\n"
	add := func(unix int64, message, node string, term int) {
		log += fmt.Sprintf(`{"time":%q,"msg":%q,"node":%q,"term":%d}`+"\n", time.Unix(unix, 0).Format(time.RFC3339), message, node, term)
	}
	add(99, replica.LeadingMessage, "shard-0-c", 1)
	add(102, replica.EvictingMessage, "shard-0-a", 1)
	add(101, replica.EvictingMessage, "shard-0-b", 1)
	add(102, replica.EvictingMessage, "shard-1-b", 1)
	add(102, replica.EvictingMessage, "map-0-b", 1)
	add(103, replica.LeadingMessage, "shard-0-b", 2)
	add(200, replica.LeadingMessage, "shard-0-c", 3)
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte(log), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := r.ReadLogs(path); err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(*r.Leadership); got != "{[1s 2s] [3s]}" {
		t.Errorf("got %s", got)
	}
}
