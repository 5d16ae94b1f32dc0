package figures

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreNeverFlattering(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w Waits
	exact := make([]float64, 10_000)
	for i := range exact {
		wait := 40*time.Millisecond + time.Duration(random.ExpFloat64()*float64(100*time.Millisecond))
		w.Observe(wait)
		exact[i] = milliseconds(wait)
	}
	slices.Sort(exact)
	for q, want := range map[float64]float64{0.5: exact[4999], 0.99: exact[9899], 1: exact[9999]} {
		if got := w.QuantileMS(q); got < want || got > want*1.01 {
			t.Errorf("quantile %v is %v, want %v or just above", q, got, want)
		}
	}
	w.Unanswered = 101
	if got := w.QuantileMS(0.99); got == ForeverMS || got < exact[9998] {
		t.Errorf("with just under 1%% unanswered the p99 is %v", got)
	}
	if w.Unanswered++; w.QuantileMS(0.99) != ForeverMS {
		t.Error("with over 1% unanswered the p99 is finite")
	}
}

// recordOf is two phases of a second each, with a payment for each wait in both.
func recordOf(waits ...time.Duration) *Record {
	r := &Record{Version: Version, Phases: []Phase{{"retail", len(waits), 1}, {"payday", len(waits), 1}}}
	for _, due := range []time.Duration{0, time.Second} {
		for _, wait := range waits {
			r.All.At(due).Observe(wait)
			r.Part("some").At(due).Observe(wait)
			r.ArrivalsAt(due+wait).Confirmed++
		}
	}
	return r
}

func saved(t testing.TB, r *Record) []byte {
	text, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestMergedRecordsEqualOneLargeRun(t *testing.T) {
	const ms = time.Millisecond
	merged := recordOf(50*ms, 70*ms)
	other, err := Parse(saved(t, recordOf(60*ms, 900*ms, 2500*ms)))
	if err != nil {
		t.Fatal(err)
	}
	if err := merged.Merge(other); err != nil {
		t.Fatal(err)
	}
	whole := recordOf(50*ms, 70*ms, 60*ms, 900*ms, 2500*ms)
	if got, want := merged.Summary(), whole.Summary(); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(merged.Rows(), whole.Rows()) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
	other.Start = other.Start.Add(time.Second)
	if merged.Merge(other) == nil {
		t.Error("merged a record of another run")
	}
}

func TestABacklogIsNotThroughput(t *testing.T) {
	if s := recordOf(time.Millisecond, 10*time.Second).Summary(); s.OfferedPerS != 2 || s.ConfirmedPerS != 1 {
		t.Errorf("got %+v", s.Stretch)
	}
}

func TestBalancedNeedsAFinalAuditAndNoBadOne(t *testing.T) {
	good, bad, failed, final := Audit{Balanced: true}, Audit{}, Audit{Failure: "late"}, Audit{Balanced: true, Final: true}
	for _, c := range []struct {
		audits []Audit
		want   bool
	}{{nil, false}, {[]Audit{good}, false}, {[]Audit{bad, final}, false}, {[]Audit{failed, final}, true}} {
		if got := (&Record{Audits: c.audits}).balanced(); got != c.want {
			t.Errorf("%+v: balanced is %t", c.audits, got)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(saved(f, recordOf(time.Millisecond, time.Minute)))
	f.Add([]byte(`{"version":1,"parts":{"a":null}}`))
	f.Add([]byte(`{"version":1,"all":[{"answered":[[-1,1]]}],"phases":[{"seconds":-1}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if r, err := Parse(text); err == nil {
			r.Summary()
			r.Rows()
		}
	})
}
