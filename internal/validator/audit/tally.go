package audit

import (
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
)

const (
	// cursors is how many stretches of a view are read side by side.
	cursors = 4
	// viewBytesPerSecond leaves a shard's replica time for payments. At this
	// rate 100 million coins take 25 s.
	viewBytesPerSecond = 128 << 20
	// notReadyPause is the wait before asking again for a view that was not there.
	notReadyPause = 40 * time.Millisecond
	// replicaPatience is how long one replica may give nothing before another is tried.
	replicaPatience = time.Second
	// jobLease is how long a job outlives the last word from its auditor.
	jobLease = 3 * time.Second
)

// A job tallies one shard's view. Every replica has the same view, so the job
// can move between them and carry on.
type job struct {
	protocol.Tallied
	auditor    protocol.Node
	site       protocol.Site // of the replica being read
	cursors    [cursors]cursor
	heardAt    time.Duration // from the auditor
	progressAt time.Duration
	allowedAt  time.Duration // by the rate limit
}

type cursor struct {
	from, to int
	askAt    time.Duration // machine.Never while a reply is being tallied, and at the end
}

func (a *Auditor) tallyAsked(from protocol.Node, m *protocol.TallyAsk) error {
	if int(m.Shard) >= len(a.jobs) {
		return fmt.Errorf("there is no shard %d", m.Shard)
	}
	j, now := a.jobs[m.Shard], a.env.Now()
	if j == nil || j.Number < m.Number {
		j = &job{Tallied: protocol.Tallied{TallyAsk: *m}, site: a.Self.Site, progressAt: now}
		for i := range j.cursors {
			j.cursors[i] = cursor{from: a.parts() * i / cursors, to: a.parts() * (i + 1) / cursors}
		}
		a.jobs[m.Shard] = j
	}
	if j.Number == m.Number {
		j.auditor, j.heardAt = from, now
		a.send(from, &j.Tallied)
	}
	return nil
}

func (a *Auditor) stepJobs(now time.Duration) time.Duration {
	wake := statemachine.Never
	for shard, j := range a.jobs {
		if j != nil && now-j.heardAt > jobLease {
			a.jobs[shard] = nil
		} else if j != nil && j.Parts < a.parts() {
			wake = min(wake, a.stepJob(j, now))
		}
	}
	return wake
}

func (a *Auditor) stepJob(j *job, now time.Duration) time.Duration {
	if now-j.progressAt >= replicaPatience {
		j.moveOn(now)
	}
	wake := j.progressAt + replicaPatience
	for i := range j.cursors {
		c := &j.cursors[i]
		if c.from == c.to {
			continue
		}
		if now >= c.askAt {
			c.askAt = now + replicaPatience/2
			replica := protocol.Node{Role: protocol.Shard, Group: j.Shard, Site: j.site}
			a.send(replica, &protocol.ViewAsk{Number: j.Number, From: c.from, To: c.to})
		}
		wake = min(wake, c.askAt)
	}
	return wake
}

func (j *job) moveOn(now time.Duration) {
	j.site, j.progressAt = (j.site+1)%protocol.Sites, now
	for i := range j.cursors {
		if c := &j.cursors[i]; c.askAt != statemachine.Never {
			c.askAt = now + notReadyPause
		}
	}
}

func (a *Auditor) takeView(from protocol.Node, m *protocol.View) {
	j, now := a.jobs[from.Group], a.env.Now()
	if j == nil || j.Number != m.Number {
		return
	}
	c := j.awaiting(m)
	switch {
	case c == nil:
	case m.Gone && from.Site == j.site:
		j.moveOn(now)
	case m.To == m.From:
		c.askAt = now + notReadyPause
	default:
		c.from, c.askAt, j.progressAt = m.To, statemachine.Never, now
		j.allowedAt = max(j.allowedAt, now-notReadyPause) + time.Duration(len(m.Plus))*time.Second/viewBytesPerSecond
		a.add(j, c, m)
	}
}

// awaiting returns the cursor that a reply continues, if any.
func (j *job) awaiting(m *protocol.View) *cursor {
	for i := range j.cursors {
		if c := &j.cursors[i]; c.from == m.From && c.from < c.to && m.To <= c.to && c.askAt != statemachine.Never {
			return c
		}
	}
	return nil
}

func (a *Auditor) add(j *job, c *cursor, m *protocol.View) {
	var tally protocol.Tally
	askAt := j.allowedAt
	a.env.Go(func() { tally = a.Tally(m.Plus).Minus(a.Tally(m.Minus)) }, func() {
		c.askAt, j.Parts, j.Tally = askAt, j.Parts+m.To-m.From, j.Tally.Plus(tally)
		if j.Parts == a.parts() {
			a.send(j.auditor, &j.Tallied)
		}
	})
}
