package clustermap

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

var newLog = flag.String("write-log", "", "first write a log of this release to a file like testdata/NAME.log.gz")

// Replicas sign the map's bytes, which hold the jobs' words of progress. So even a new wording, or a change in how
// package health judges a report, gives an entry another meaning. Two releases could then not keep one map.
//
// Each line of a stored log is a map to start from, or else the hash that an entry led to, and that entry.
func TestTheLogsOfEarlierReleasesKeepTheirMeaning(t *testing.T) {
	if *newLog != "" {
		writeLog(t, *newLog)
	}
	paths := must(filepath.Glob("testdata/*.log.gz"))
	if len(paths) == 0 {
		t.Fatal("there is no log")
	}
	for _, path := range paths {
		lines := bufio.NewScanner(must(gzip.NewReader(bytes.NewReader(must(os.ReadFile(path))))))
		lines.Buffer(nil, MaxBytes)
		var machine *Machine
		for number := 1; lines.Scan(); number++ {
			if lines.Bytes()[0] == '{' {
				machine = &Machine{must(Decode(lines.Bytes()))}
			} else if hash, entry, _ := bytes.Cut(lines.Bytes(), []byte(" ")); machine != nil {
				before := machine.Map()
				if machine.Apply(entry); shortHash(machine.Map()) != string(hash) {
					c := must(DecodeCommand(entry))
					_, refusal := before.Apply(c)
					c.Facts, machine = Facts{}, nil
					t.Errorf("%s:%d: %s now has another effect (refusal: %v): make the change wait for a new level", path, number, c.Encode(), refusal)
				}
			}
		}
		if err := lines.Err(); err != nil {
			t.Fatal(err)
		}
	}
}

func shortHash(m *Map) string { return fmt.Sprintf("%.8x", m.HashOf(m.Version)) }

// writeLog draws commands and reports, and keeps the entries that a leader would propose.
func writeLog(t *testing.T, path string) {
	var log bytes.Buffer
	out, random := must(gzip.NewWriterLevel(&log, gzip.BestCompression)), rand.New(rand.NewPCG(1, 2))
	for run := range 24 {
		r, upgraded := newRig(t), run%2 == 1
		fmt.Fprintf(out, "%s\n", r.Encode())
		for range 120 {
			ill := r.AllNodes()[random.IntN(len(r.Nodes))]
			r.now, r.silent = r.now.Add(7*time.Second), []protocol.Node{ill.At(4)}[:random.IntN(4)/3]
			illness := random.IntN(8)
			r.change = func(report *health.Report) {
				if upgraded {
					report.Program, report.Level, report.LogLevel = newProgram, r.Topology.Level, r.Topology.Level
					report.CoinKeys = protocol.CoinKeys{"x", "y"}
				}
				switch {
				case report.Node != ill:
				case illness == 0:
					report.Ready = false
				case illness == 1:
					report.MapVersion--
				case illness == 2 && report.Replica != nil:
					report.Ready, report.Replica.State = false, health.Joining
				}
				if report.Coordinator != nil && illness == 3 {
					report.Coordinator.Progress.Left, report.Coordinator.Progress.Reached = 5, 0
				}
			}
			c := r.drawCommand(random, upgraded)
			if next, err := r.Apply(must(DecodeCommand(c.Encode()))); err == nil {
				r.Map = next
				fmt.Fprintf(out, "%s %s\n", shortHash(next), c.Encode())
			}
		}
	}
	if out.Close(); os.WriteFile(path, log.Bytes(), 0o644) != nil {
		t.Fatal("cannot write ", path)
	}
}

func (r *rig) drawCommand(random *rand.Rand, upgraded bool) Command {
	node, job := r.AllNodes()[random.IntN(len(r.Nodes))], r.Version
	if len(r.Jobs) > 0 {
		job = r.Jobs[len(r.Jobs)-1].Number
	}
	added, _ := r.NewNodes(node.Role, 1)
	provider, serial := fmt.Sprint("bank-", random.IntN(2)), fmt.Sprint("a", random.IntN(6))
	commands := []Command{
		{Verb: Add, Endpoints: r.place(added...)},
		{Verb: Remove, Role: node.Role, Group: node.Group},
		{Verb: Move, Endpoints: r.place(node)},
		{Verb: CallOff, Job: job},
		{Verb: Accept, Provider: provider, Serial: serial},
		{Verb: List, Role: protocol.Auditor, Name: provider, Serial: serial + "0"},
		{Verb: Retain, Seconds: int64(random.IntN(3)) * 10 * 86400, At: r.now.Unix()},
		{Verb: Revoke, Provider: provider},
		{Verb: Revoke, Serial: []string{serial, node.Serial(0)}[random.IntN(2)]},
		{Verb: []Verb{Limit, LimitDust}[random.IntN(2)], Provider: provider, Amount: random.IntN(3)},
	}
	if upgraded {
		finalise := Command{Verb: Finalise, Level: r.Topology.Level + 1}
		checkers, _ := r.NewNodes(protocol.Checker, 1)
		commands = append(commands, finalise, finalise, finalise, finalise,
			Command{Verb: Add, Endpoints: r.place(checkers...)},
			Command{Verb: UseCoinKey, Amount: 1 + random.IntN(2)},
			Command{Verb: ExpectIssuer, Issuer: money.GenerateKey().Owner()},
			Command{Verb: Wait, Job: job, Seconds: int64(random.IntN(3))})
	}
	c := commands[random.IntN(len(commands))]
	c.Token, c.Caller = fmt.Sprint(r.Version), operator
	if len(r.UnderWay()) > 0 && random.IntN(5) > 0 {
		c = Command{Verb: Advance, After: r.Version, Caller: NodeCaller(named("map-0-a"), r.Nodes[named("map-0-a")].Generation)}
	}
	if c.Facts.Now = r.now.UTC(); c.NeedsReports() {
		c.Facts.Reports = r.reports()
		for _, node := range sorted(r.Arriving()) {
			c.Facts.Copies = append(c.Facts.Copies, health.Report{Node: node, MapVersion: r.Version, Copy: &health.Copy{BytesToFetch: 5e6, Complete: random.IntN(2) == 0}})
		}
	}
	return c
}
