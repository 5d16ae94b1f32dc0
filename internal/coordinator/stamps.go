package coordinator

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/stamp"
)

// Hashes enter a coordinator only by [intake.submit], which first checks each swap's stamp (package stamp). Stamps are
// required if the map or the log says so: the map covers a new log, and the log covers a leader whose map is old or lost.

const (
	// alarmTime is how long a wrong stamp is reported.
	alarmTime = time.Hour
	// maxAlarms bounds the pairs of nodes that are. The oldest makes way.
	maxAlarms = 32
	// freeCoins is how many more coins than it spends a swap may make before they count as dust.
	freeCoins = 2
	// shortStampSeconds is how long the checkers have to learn of [release.Guards], once a coordinator's log has reached it.
	shortStampSeconds = 30
)

// stamps is what a replica has seen of the validators' swaps while it led.
type stamps struct {
	alarms []alarm
	dust   map[protocol.Node]uint64
}

type alarm struct {
	health.BadStamp
	at time.Duration
}

// judgeStamps returns the verdict on each swap's stamp, or nil if none is needed. It may be told of keys that have found them all good.
func (c *common) judgeStamps(swaps []protocol.Swap, goodBy *stamp.Keys) []stamp.Verdict {
	if !c.topology.Stamped && !c.ledger.needsStamps {
		return nil
	}
	if goodBy != nil && goodBy == c.Keys.Current() {
		return slices.Repeat([]stamp.Verdict{stamp.Good}, len(swaps))
	}
	return c.Keys.CheckAll(swaps)
}

// dateTails sets the end of short stamps, once. An outcome without a tail answers for every payment of its tag, so a thief must not be able to save such a stamp for later.
func (l *ledger) dateTails() {
	if l.tailsFrom == 0 && l.time != 0 && l.record.Level() >= release.Guards {
		l.tailsFrom = l.time + shortStampSeconds
	}
}

func (l *ledger) takesShortStamps() bool { return l.tailsFrom == 0 || l.time < l.tailsFrom }

// stamped reports whether a validator's swap may be looked at. It drops a tail that the stamp does not cover:
// under a false one, a payment would settle and be called expired.
func (c *common) stamped(from protocol.Node, req *request, verdict stamp.Verdict) bool {
	swap := &req.swap
	if verdict == stamp.Short && c.ledger.takesShortStamps() {
		swap.Tail, verdict = protocol.Tail{}, stamp.Good
		req.refSum = swap.Ref.Checksum()
	}
	if verdict == stamp.Wrong {
		checker, _ := swap.Stamp.Checker()
		c.raiseAlarm(health.BadStamp{Validator: from, Checker: checker})
	}
	// A stolen validator can ignore its providers' rations, and dust fills the shards for everyone.
	if dust := len(swap.Outputs) - len(swap.Inputs) - freeCoins; dust > 0 && verdict == stamp.Good && !swap.Issuing() {
		if c.stamps.dust == nil {
			c.stamps.dust = map[protocol.Node]uint64{}
		}
		c.stamps.dust[from] += uint64(dust)
	}
	return verdict == stamp.Good
}

func (c *common) raiseAlarm(bad health.BadStamp) {
	alarms := c.stamps.alarms
	if at := slices.IndexFunc(alarms, func(a alarm) bool { return a.BadStamp == bad }); at >= 0 {
		alarms[at].at = c.now
		return
	}
	if len(alarms) < maxAlarms { // so that a thief cannot fill the log
		c.Log.Error("a swap does not fit its stamp: the validator or the checker is stolen or faulty", "validator", bad.Validator, "checker", bad.Checker)
	}
	c.stamps.alarms = append(alarms[len(alarms)/maxAlarms:], alarm{bad, c.now})
}

// logNeedForStamps comes before a new leader's first Admit.
func (l *leader) logNeedForStamps() {
	if l.topology.Stamped && !l.ledger.needsStamps && (l.proposer.next.change != nil || !l.proposer.changing()) {
		l.proposer.change().needsStamps = true
	}
}

func (c *common) describeStamps(report *health.Coordinator) {
	if report.Dust = maps.Clone(c.stamps.dust); c.Keys != nil {
		report.LacksKeys = c.Keys.Lacks()
	}
	for _, a := range c.stamps.alarms {
		if c.now-a.at < alarmTime {
			report.BadStamps = append(report.BadStamps, a.BadStamp)
		}
	}
}
