package figures

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/cputime"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestTheStagesCountOnlyTheRunAndOutlastARestart(t *testing.T) {
	const ms = time.Millisecond
	reading := func(wait time.Duration, n int) []health.Report {
		w := health.StageWaits{Stage: health.Starting}
		w.All.Add(wait, n)
		links := health.Links{RoundTripUS: [protocol.Sites]int64{50e3, 40e3, 0, 45e3, 60e3}}
		return []health.Report{{Node: protocol.Node{Role: protocol.Coordinator, Site: 2}, Links: links, Stages: []health.StageWaits{w}}}
	}
	m := Machine{Name: "c1"}
	m.Note(cputime.Totals{Idle: time.Hour}, reading(10*ms, 1000))
	m.Note(cputime.Totals{}, reading(10*ms, 1030))
	m.Note(cputime.Totals{Busy: 3 * time.Second, Kernel: time.Second, Stolen: time.Second, Idle: time.Hour + 6*time.Second}, reading(50*ms, 10))

	r := Record{Phases: []Phase{{Rate: 1, Seconds: 1}}, Servers: new(Servers)}
	r.All.At(0).Observe(100 * ms)
	saved, _ := json.Marshal([]Machine{m})
	if err := json.Unmarshal(saved, &r.Servers.Machines); err != nil {
		t.Fatal(err)
	}
	var table strings.Builder
	r.PrintStages(&table)
	for _, want := range []string{"The limit is 84 ms", "| coordinator: start | 20.0 |", "20.0 (coordinator-0-c)", "| computing, % | 20.0 |", "| taken by its host, % | 10.0 |"} {
		if !strings.Contains(table.String(), want) {
			t.Errorf("no %q in %s", want, &table)
		}
	}
}
