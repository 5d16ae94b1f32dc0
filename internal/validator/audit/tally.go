package audit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

const (
	// viewBytesPerSecond bounds what a validator reads of one shard, which leaves a link of 1 Gbit/s some room for payments.
	// Four sites then read 100 million coins twice in 13 s. A replica on the validator's own host is read
	// besideFactor times as fast, which takes about two thirds of its loop, or busyFactor times while there are payments.
	viewBytesPerSecond, besideFactor, busyFactor = 120 << 20, 4, 2
	// While payments take over latePayment, reading is slower by yieldFactor. But a job that would then take over
	// longestRead does not yield: a shard keeps its view only for so many payments, and at the peak some are always late.
	latePayment, yieldFactor, longestRead = timing.Failover / 2, 4, 30 * time.Second
	// notReadyPause is the wait before asking again for a view that was not there.
	notReadyPause = 40 * time.Millisecond
	// jobLease is how long a job outlives the last word from any auditor.
	jobLease = timing.Failover
	// maxJobs bounds the jobs for one shard. Further requests go unanswered.
	maxJobs = 4 * stretchesPerShard
)

// A tallier reads shards' views and adds them up, for any validator that asks.
// Those that share an audit ask for the same stretches, and so share the work.
type tallier struct {
	jobs      [][]*job        // by shard
	allowedAt []time.Duration // by shard: when the rate limit lets the next read begin
	// freeAt is, by shard, when the replica at this site may be asked again. It gets one read at a time,
	// so the audit slows down with the link between two hosts, and puts no queue on it for payments to wait in.
	// One on this host gets a read from every job, so that it need not wait while its answers travel.
	freeAt []time.Duration

	busyUntil, yieldsUntil time.Duration
}

// NoteWait is told how long the validator's oldest payment has waited. A backlog needs the cores and links that reading takes.
func (a *Auditor) NoteWait(wait time.Duration) {
	if a.busyUntil = a.env.Now() + timing.Failover; wait > latePayment {
		a.yieldsUntil = a.busyUntil
	}
}

// A job tallies one stretch of a view, from one replica.
type job struct {
	protocol.Tallied
	pieces  protocol.Tally // of those that have been read of the next part
	sum     guard.Sum      // of those two
	auditor protocol.Node  // the last to ask, which is told as soon as the job ends
	beside  bool           // the replica is on this host
	beganAt time.Duration
	heardAt time.Duration // from any auditor
	askedAt time.Duration // jobs take turns by this
	askAt   time.Duration // of the replica; never while a reply is being tallied, nor at the end
}

func (j *job) freshSum() guard.Sum { return guard.Shallow(&j.Tallied).And(guard.Shallow(&j.pieces)) }

// change runs f, which changes the job's result so far.
func (j *job) change(f func()) {
	j.sum.Check(j.freshSum())
	f()
	j.sum = j.freshSum()
}

// report sends the result so far.
func (a *Auditor) report(j *job) {
	j.sum.Check(j.freshSum())
	a.send(j.auditor, &j.Tallied)
}

func (a *Auditor) tallyAsked(from protocol.Node, m *protocol.TallyAsk) error {
	if m.To > a.parts() {
		return fmt.Errorf("there is no part %d of shard %d", m.To, m.Shard)
	}
	if !a.topology.Has(m.Replica()) || !a.CoinKeys.Covers(a.topology.CoinKeys) || len(a.CoinKeys) < int(m.KeyVersion) {
		return nil // this validator's map or key file is stale, and the auditor will turn to another
	}
	for int(m.Shard) >= len(a.jobs) {
		a.jobs, a.allowedAt, a.freeAt = append(a.jobs, nil), append(a.allowedAt, 0), append(a.freeAt, 0)
	}
	jobs := a.jobs[m.Shard]
	at := slices.IndexFunc(jobs, func(j *job) bool { return j.SameWork(*m) })
	if at < 0 {
		if at = len(jobs); at == maxJobs {
			return nil
		}
		j := &job{Tallied: protocol.Tallied{TallyAsk: *m, Next: m.From}, beganAt: a.env.Now(), beside: a.Beside != nil && a.Beside(m.Replica())}
		j.KeyVersion = a.keyVersion()
		j.sum, a.jobs[m.Shard] = j.freshSum(), append(jobs, j)
	}
	j := a.jobs[m.Shard][at]
	j.auditor, j.heardAt = from, a.env.Now()
	a.report(j)
	return nil
}

func (a *Auditor) stepJobs(now time.Duration) time.Duration {
	wake := env.Never
	for shard := range a.jobs {
		a.jobs[shard] = slices.DeleteFunc(a.jobs[shard], func(j *job) bool { return now-j.heardAt > jobLease })
		slices.SortStableFunc(a.jobs[shard], func(x, y *job) int { return cmp.Compare(x.askedAt, y.askedAt) })
		for _, j := range a.jobs[shard] {
			if now >= a.dueAt(j) {
				j.askedAt, j.askAt = now, now+readerTimeout/2
				a.occupy(j, j.askAt)
				a.send(j.Replica(), &protocol.ViewAsk{Number: j.Number, From: j.Next, To: j.To, Piece: j.NextPiece})
			}
			wake = min(wake, a.dueAt(j))
		}
	}
	return wake
}

func (a *Auditor) dueAt(j *job) time.Duration {
	if j.Site != a.Self.Site {
		return j.askAt
	}
	return max(j.askAt, a.freeAt[j.Shard])
}

// occupy keeps other jobs from a job's replica until a time. A read from afar occupies nothing, since it mostly waits for the round trip.
func (a *Auditor) occupy(j *job, until time.Duration) {
	if j.Site == a.Self.Site && !j.beside {
		a.freeAt[j.Shard] = until
	}
}

// onSchedule reports whether a job would end within longestRead, at its pace so far.
func (j *job) onSchedule(now time.Duration) bool {
	done, all := (j.Next-j.From)*protocol.Pieces+j.NextPiece+1, (j.To-j.From)*protocol.Pieces
	return float64(now-j.beganAt)*float64(all) <= float64(longestRead)*float64(done)
}

func (a *Auditor) takeView(from protocol.Node, m *protocol.FramedView) {
	if int(from.Group) >= len(a.jobs) {
		return
	}
	now := a.env.Now()
	for _, j := range a.jobs[from.Group] {
		switch {
		case from != j.Replica() || m.Number != j.Number || m.From != j.Next || m.Piece != j.NextPiece || m.To > j.To || j.askAt == env.Never:
		case m.Gone:
			j.change(func() { j.Gone, j.askAt = true, env.Never })
			a.occupy(j, now)
			a.report(j)
		case m.To == m.From && m.NextPiece <= m.Piece:
			j.askAt = now + notReadyPause
			a.occupy(j, now)
		default:
			a.occupy(j, now)
			allowedAt, cost := &a.allowedAt[j.Shard], time.Duration(m.Bytes())*time.Second/viewBytesPerSecond
			if now < a.yieldsUntil && j.onSchedule(now) {
				cost *= yieldFactor
			} else if j.beside && now < a.busyUntil && j.onSchedule(now) {
				cost /= busyFactor
			} else if j.beside {
				cost /= besideFactor
			}
			*allowedAt = max(*allowedAt, now-notReadyPause) + cost
			a.add(j, m, *allowedAt)
		}
	}
}

// add tallies a reply, off the validator's own goroutine.
func (a *Auditor) add(j *job, m *protocol.FramedView, nextAskAt time.Duration) {
	var tally protocol.Tally
	j.askAt = env.Never
	a.env.Go(func() { tally = m.Tally(a.Tally) }, func() {
		j.change(func() {
			j.Next, j.NextPiece, j.pieces = m.To, m.NextPiece, j.pieces.Plus(tally)
			j.Owned += min(m.Owned, m.To-m.From)
			if j.NextPiece == 0 {
				j.Tally, j.pieces = j.Tally.Plus(j.pieces), protocol.Tally{}
			}
		})
		if j.Next < j.To {
			j.askAt = nextAskAt
		} else {
			a.report(j)
		}
	})
}
