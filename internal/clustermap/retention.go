package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// An outcome that has been deleted is gone from all five sites. So a longer retention takes effect at once, and a shorter
// one is a job that first waits for a day. No wall clock has a say in that wait: the map's leader counts it down by its
// monotonic clock. Coordinators see only the retention in force, so an old copy of the map cannot carry out a cut that was called off.

const (
	// Day is how long a cut of the retention waits, except in a trial that was founded with a shorter day.
	Day = 24 * time.Hour
	// LeastRetentionDays lets a provider that was down over a long weekend still learn what became of its payments.
	LeastRetentionDays = 7
	// MostRetentionDays keeps a period well within a [time.Duration].
	MostRetentionDays = 100 * 365

	daySeconds = int64(Day / time.Second)
	// waitSteps is how many versions of the map a wait takes. A restart of the map's replicas repeats at most one of them.
	waitSteps = 24
)

// A Cut is a shorter retention that has yet to take effect.
type Cut struct {
	To          protocol.Retention `json:"to"`
	WaitSeconds int64              `json:"wait_seconds"` // that are left
}

func (m *Map) daySeconds() int64 { return cmp.Or(m.TrialDaySeconds, daySeconds) }

// PendingCut returns the job that waits to shorten the retention, or nil.
func (m *Map) PendingCut() *Job {
	for _, job := range m.Jobs {
		if job.Step == Waiting {
			return job
		}
	}
	return nil
}

// WaitStep returns how many seconds of a cut's wait the next [Wait] counts.
func (m *Map) WaitStep(cut *Cut) int64 { return min(cut.WaitSeconds, max(m.daySeconds()/waitSteps, 1)) }

// CheckRetention returns an error unless outcomes may be kept for so long, where 0 means for ever.
func (m *Map) CheckRetention(seconds int64) error {
	if least := LeastRetentionDays * m.daySeconds(); seconds != 0 && (seconds < least || seconds > MostRetentionDays*daySeconds) {
		return fmt.Errorf("outcomes must be kept for at least %s, and for at most %d days or else for ever", Period(least), MostRetentionDays)
	}
	return nil
}

// retain sets the retention. It calls off any cut that is pending.
func (m *Map) retain(seconds, now int64) error {
	if err := m.CheckRetention(seconds); err != nil {
		return err
	}
	m.callOffCut()
	switch kept := m.Topology.Retention.Seconds; {
	case seconds == 0:
		m.Topology.Retention = protocol.Retention{}
	case kept != 0 && seconds >= kept:
		m.Topology.Retention.Seconds = seconds // a later From, by a clock that is ahead, would delete outcomes with no wait
	default:
		job := &Job{Number: m.Version, What: "delete outcomes that are older than " + Period(seconds), Nodes: []protocol.Node{}, Step: Waiting}
		m.addJob(job)
		job.Cut = &Cut{To: protocol.Retention{Seconds: seconds, From: now + m.daySeconds()}}
		m.leaveToWait(job, m.daySeconds())
	}
	return nil
}

func (m *Map) callOffCut() {
	if job := m.PendingCut(); job != nil {
		job.CalledOff = true
		job.goOn(Done)
	}
}

// keepAsLongAs is for a map that is joined with a fork on which an operator gave later commands. It must delete nothing that those would keep.
func (m *Map) keepAsLongAs(fork *Map) {
	m.callOffCut()
	if ours, theirs := m.Topology.Retention.Seconds, fork.Topology.Retention.Seconds; ours != 0 && (theirs == 0 || theirs > ours) {
		m.Topology.Retention = fork.Topology.Retention
	}
}

// countDown carries out a [Wait]. The command names what it leaves, so a copy of it counts nothing.
func (m *Map) countDown(number uint64, leftSeconds int64) error {
	job := m.PendingCut()
	if job == nil || job.Number != number || leftSeconds != job.Cut.WaitSeconds-m.WaitStep(job.Cut) {
		return errors.New("the time was counted for another version")
	}
	m.leaveToWait(job, leftSeconds)
	return nil
}

func (m *Map) leaveToWait(job *Job, seconds int64) {
	job.Cut.WaitSeconds = seconds
	job.Progress = fmt.Sprintf("it takes effect within %s, unless you run `kestrel change call-off %d`", Period(seconds), job.Number)
	if seconds == 0 {
		m.Topology.Retention = job.Cut.To
		job.goOn(Done)
	}
}

// Period writes a number of seconds in the largest unit that divides it.
func Period(seconds int64) string {
	count, unit := seconds, "second"
	switch {
	case seconds%daySeconds == 0:
		count, unit = seconds/daySeconds, "day"
	case seconds%3600 == 0:
		count, unit = seconds/3600, "hour"
	}
	if count != 1 {
		unit += "s"
	}
	return fmt.Sprint(count, " ", unit)
}
