package clustermap

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

var mapLeader = NodeCaller(protocol.Node{Role: protocol.Map}, 0)

func (r *rig) keeping(days int64) Command {
	return Command{Verb: Retain, Seconds: days * daySeconds, At: r.now.Unix()}
}

func (r *rig) nextWait() Command {
	job := r.PendingCut()
	return Command{Verb: Wait, Job: job.Number, Seconds: job.Cut.WaitSeconds - r.WaitStep(job.Cut)}
}

func (r *rig) wantKept(days int64) {
	r.Helper()
	if got := r.Topology.Retention.Seconds; got != days*daySeconds {
		r.Fatalf("the retention is %s, want %d days", Period(got), days)
	}
}

func TestOnlyALongerRetentionTakesEffectAtOnce(t *testing.T) {
	r := newRig(t)
	for _, step := range []struct{ from, to int64 }{{0, 90}, {90, 30}} {
		r.want("", operator, r.keeping(step.to))
		for range 24 {
			r.wantKept(step.from)
			r.want("", mapLeader, r.nextWait())
		}
		r.wantKept(step.to)
	}
	for _, days := range []int64{31, 0} {
		r.want("", operator, r.keeping(days))
		r.wantKept(days)
	}
	for _, days := range []int64{-1, LeastRetentionDays - 1, MostRetentionDays + 1} {
		r.want("at least 7 days", operator, r.keeping(days))
	}
}

// Bug 294. Coordinators delete at once whatever expired before From less Seconds, if log time allows.
func TestALongerRetentionDeletesNothingThoughEveryClockIsAhead(t *testing.T) {
	r := newRig(t)
	for r.want("", operator, r.keeping(30)); r.PendingCut() != nil; {
		r.want("", mapLeader, r.nextWait())
	}
	before := r.Topology.Retention
	r.now = r.now.AddDate(1, 0, 0)
	r.want("", operator, r.keeping(30))
	r.want("", operator, r.keeping(90))
	if after := r.Topology.Retention; after.From-after.Seconds > before.From-before.Seconds {
		t.Errorf("a longer period deletes what expired before %v", time.Unix(after.From-after.Seconds, 0))
	}
}

func TestNothingShortensTheWaitOfACut(t *testing.T) {
	r := newRig(t)
	command := r.keeping(7)
	r.now = r.now.AddDate(1, 0, 0) // on the leader's clock
	r.want("", operator, command)
	if from := r.PendingCut().Cut.To.From; from != command.At+daySeconds {
		t.Errorf("the cut counts from %v", time.Unix(from, 0))
	}
	first := r.nextWait()
	r.want("may not give", operator, first)
	r.want("may not give", NodeCaller(named("coordinator-0-a"), 0), first)
	r.want("another version", mapLeader, Command{Verb: Wait, Job: first.Job})
	r.want("", mapLeader, first)
	r.want("another version", mapLeader, first)
	r.now = r.now.AddDate(1, 0, 0)
	r.want("nothing to change", mapLeader, Command{Verb: Advance, After: r.Version})

	second := r.nextWait()
	r.want("", operator, r.keeping(8))
	r.want("another version", mapLeader, second)
	if r.wantKept(0); r.PendingCut().Cut.WaitSeconds != daySeconds || len(r.UnderWay()) != 1 {
		t.Errorf("a second cut left %+v", r.UnderWay())
	}
}

func TestAPendingCutShowsInTheStatusHindersNoJobAndCanBeCalledOff(t *testing.T) {
	r := newRig(t)
	r.want("", operator, r.keeping(30))
	wait := r.nextWait()
	if s := r.Diagnose(r.reports()); s.Level != health.Healthy || len(s.Jobs) != 1 || !strings.Contains(s.Jobs[0].String(), "older than 30 days") {
		t.Errorf("the status is %s, with the jobs %v", s.Level, s.Jobs)
	}
	r.want("", operator, Command{Verb: Move, Endpoints: map[protocol.Node]Endpoint{named("shard-0-a"): {Host: "new", PeerPort: 1, AdminPort: 2}}})
	r.want("", operator, Command{Verb: CallOff, Job: wait.Job})
	r.want("another version", mapLeader, wait)
	r.wantKept(0)
}

// A version is hashed after it has been encoded again, so a field that an earlier release lacked must not appear by itself.
func TestAMapOfTheFirstReleaseIsEncodedAsItWas(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Move, Endpoints: map[protocol.Node]Endpoint{named("shard-0-a"): {Host: "new", PeerPort: 1, AdminPort: 2}}})
	r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "a"})
	r.want("", operator, Command{Verb: Revoke, Serial: "b"})
	for _, field := range []string{"retention", "cut", "trial_day_seconds", "callers", "founded_from"} {
		if bytes.Contains(r.Encode(), []byte(`"`+field+`"`)) {
			t.Errorf("the map has gained the field %q", field)
		}
	}
}
