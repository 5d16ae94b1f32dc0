package bench

import (
	"io"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/lab/bench/figures"
	"kestrel.example/kestrel/internal/lab/bench/load"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	os.Exit(m.Run())
}

// testRate suits two cores under the race detector. These tests assert no speed.
const testRate = 100

func optionsOf(workloads ...string) Options {
	o := Options{Leads: true, SplitShard: -1, Config: load.Config{
		Seed: 1, Sites: []protocol.Site{0, 1, 2, 3, 4}, Share: 1, Patience: time.Minute, MaxInFlight: 1 << 20, Progress: io.Discard,
	}}
	for _, workload := range workloads {
		o.Phases = append(o.Phases, figures.Phase{Workload: workload, Rate: testRate, Seconds: 1})
	}
	return o
}

func wantAllConfirmed(t *testing.T, record *figures.Record, err error) figures.Summary {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	s := record.Summary()
	if s.OfferedPerS != testRate || s.Unanswered != 0 || s.WrongAnswers != 0 || !s.AuditBalanced {
		t.Fatalf("got %+v", s)
	}
	return s
}
