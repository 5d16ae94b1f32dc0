package check

import (
	"bytes"
	"slices"
	"testing"
	"time"
	"unsafe"
)

// stepped returns t as a machine would read it whose wall clock has been set forward by d.
// Package time has no way to move a time's two readings apart.
func stepped(t time.Time, d time.Duration) time.Time {
	t = t.Add(d)
	(*struct{ wall, monotonic time.Duration })(unsafe.Pointer(&t)).monotonic -= d
	return t
}

func TestExpiryIsJudgedByTheWallClock(t *testing.T) {
	start := time.Now()
	if now := stepped(start, time.Minute); now.Sub(start) != 0 || now.Unix() != start.Unix()+60 {
		t.Fatal("package time has changed its layout: refit stepped")
	}
	type reading struct{ passed, step time.Duration }
	const s = time.Second
	// The payment expires after 10 s, and is called expired at the last reading.
	for name, c := range map[string]struct {
		readings []reading
		early    bool
	}{
		"no step":                    {[]reading{{11 * s, 0}}, false},
		"no step, and early":         {[]reading{{8 * s, 0}}, true},
		"forward past the expiry":    {[]reading{{s, 60 * s}}, false},
		"forward, but not so far":    {[]reading{{s, 5 * s}}, true},
		"back after the expiry":      {[]reading{{11 * s, 0}, {12 * s, -9 * s}, {13 * s, -9 * s}}, false},
		"back as the answer travels": {[]reading{{9 * s, 0}, {11 * s, -9 * s}}, false},
		"back before the expiry":     {[]reading{{s, -9 * s}, {11 * s, -9 * s}}, true},
	} {
		var file bytes.Buffer
		header, now := Header{Start: start, DoubtLimit: 30 * s, ClockSlack: 10 * time.Millisecond}, start
		w := NewWriter(&file, header)
		r := NewRecorder(header, func() time.Time { return now }, w)
		id := r.Declare(Payment{Expiry: start.Unix() + 10})
		for _, at := range c.readings {
			now = stepped(start.Add(at.passed), at.step)
			r.Sent(id)
		}
		r.Answered(id, Expired)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		report, err := judgeStream(&file)
		broke := func(rule Rule) bool {
			return slices.ContainsFunc(report.Examples, func(v Violation) bool { return v.Rule == rule })
		}
		if err != nil || broke(GoodAccepted) != c.early || broke(DoubtEnds) {
			t.Errorf("%s: got %v, %v; want an early expiry to be %v, and no long doubt", name, report, err, c.early)
		}
	}
}

type sinkFunc func(Event)

func (f sinkFunc) Add(e Event) { f(e) }

func TestNoCallerWaitsForAnotherToBeRecorded(t *testing.T) {
	var got []Event
	entered, resume, first, second := make(chan bool), make(chan bool), make(chan bool), make(chan bool)
	r := NewRecorder(storyHeader, func() time.Time { return storyHeader.Start }, sinkFunc(func(e Event) {
		if got = append(got, e); len(got) == 1 {
			close(entered)
			<-resume
		}
	}))
	go func() {
		defer close(first)
		r.Declare(Payment{Kind: Existing, Outputs: 1})
	}()
	<-entered
	go func() {
		defer close(second)
		inputs := []Coin{{1, 0}}
		id := r.Declare(Payment{Inputs: inputs})
		clear(inputs) // as the workload does, which uses them again
		r.Answered(id, Confirmed)
	}()
	select {
	case <-second:
	case <-time.After(time.Minute):
		t.Fatal("an answer waited for another caller")
	}
	if mark := r.Begin(); mark != 3 {
		t.Errorf("a look-up would begin after event %d, and not after the answer", mark)
	}
	close(resume)
	<-first
	if len(got) != 3 || got[1].Payment.Inputs[0] != (Coin{1, 0}) || got[2].ID != 2 {
		t.Errorf("the sink got %+v", got)
	}
}
