// Package siteclock is the time of day by which a site judges expiries, and which it tells to providers.
//
// "Expired" is final and is not logged, so log time never goes back, even if wrong clocks at three sites have put it
// a year ahead. Instead, a site's clock never reads much less than the log time of any coordinator group. Providers
// take their expiries from the sites' clocks, so payments go on in all groups, however far ahead one has been put.
//
// A site's clock is the later of its host's and of each log time that a coordinator replica at that site has applied,
// run on since then a little slower than real time. So payments still expire, and the hosts' clocks catch up in the end.
//
// A node takes that word only from its own site, and log time moves only to what three sites' clocks have reached. So
// while at most two sites have been wrong or stolen, neither log time nor a sound site's clock gets ahead of the sound hosts' clocks.
package siteclock

import (
	"time"

	"kestrel.example/kestrel/internal/base/pace"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
)

const (
	// tolerance is how far a host's clock may be behind log time and still be used, since no two clocks quite agree.
	tolerance = time.Second
	// tellInterval is how often a replica tells its site of a log time that is ahead.
	tellInterval = timing.Failover / 2
	// believedFor is how long its word holds, so that a false one ends with the replica that gave it.
	believedFor = timing.Recover
)

// A mark is a time of day, and the [env.Env.Now] at which it held. The zero value is long ago.
type mark struct {
	wall time.Time
	at   time.Duration
}

func (m mark) read(now time.Duration) time.Time {
	elapsed := now - m.at
	return m.wall.Add(elapsed - elapsed/timing.CatchUpFactor)
}

// A Clock is a node's [env.Env], but for its time of day.
type Clock struct {
	env.Env
	self      protocol.Node
	applied   mark   // the log time of the node's own group
	told      []mark // those of other groups, by number; never passed on
	tellTimer pace.Timer
}

// New returns a clock that reads as the host's does, until it learns of a later log time.
func New(host env.Env, self protocol.Node) *Clock { return &Clock{Env: host, self: self} }

// Wall returns the site's time of day.
func (c *Clock) Wall() time.Time {
	host := c.Env.Wall()
	return host.Add(c.leadOver(host))
}

// Lead returns how far the site's clock is ahead of the host's, which is usually zero.
func (c *Clock) Lead() time.Duration { return c.leadOver(c.Env.Wall()) }

func (c *Clock) leadOver(host time.Time) time.Duration {
	now := c.Now()
	lead := c.applied.read(now).Sub(host)
	for _, m := range c.told {
		if now-m.at < believedFor {
			lead = max(lead, m.read(now).Sub(host))
		}
	}
	if lead <= tolerance {
		return 0
	}
	return lead
}

// Hear takes a coordinator replica's word, if that is at the same site.
func (c *Clock) Hear(from protocol.Node, m *protocol.LogTime) {
	if from.Site != c.self.Site {
		return
	}
	for len(c.told) <= int(from.Group) {
		c.told = append(c.told, mark{})
	}
	c.told[from.Group] = mark{time.UnixMilli(m.UnixMS), c.Now()}
}

// Step takes the log time that a coordinator replica has applied. While that is ahead of the host's clock, it tells the site's validators and other coordinators.
func (c *Clock) Step(logTime int64, t *protocol.Topology, send func(protocol.Node, protocol.Message)) {
	now := c.Now()
	if applied := time.Unix(logTime, 0); applied.After(c.applied.read(now)) {
		c.applied = mark{applied, now}
	}
	own := c.applied.read(now)
	if own.Sub(c.Env.Wall()) <= tolerance || !c.tellTimer.Due(now, tellInterval) {
		return
	}
	tell := func(role protocol.Role, groups []uint16) {
		for _, group := range groups {
			if to := (protocol.Node{Role: role, Group: group, Site: c.self.Site}); to != c.self {
				send(to, &protocol.LogTime{UnixMS: own.UnixMilli()})
			}
		}
	}
	tell(protocol.Validator, t.Validators)
	tell(protocol.Coordinator, t.Coordinators)
}

// RestoredLead returns by how many seconds restores may have put log time ahead, and the Unix time by which the hosts' clocks have caught up.
func RestoredLead(t *protocol.Topology, windowSeconds int64) (most, until int64) {
	most = int64(len(t.Restores)+1) * windowSeconds
	return most, t.LastRestore().Time() + most*timing.CatchUpFactor
}
