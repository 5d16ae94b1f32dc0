package main

import (
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strings"
	"time"
)

const (
	exitLimit  = 10 * time.Second // the "few seconds" within which a revoked node stops
	linkMemory = 5 * time.Second  // the status counts a link for three seconds after it last worked
)

// A toolUser tries the operator's tools in the conditions for which they are documented.
type toolUser struct {
	cluster  *local
	operator *operator
	rng      *rand.Rand
	hold     time.Duration
	runJob   func(change) error
}

func (t toolUser) ranked() string { return t.cluster.byLeaders(shuffled(t.rng, sites)) }

func (t toolUser) steps() []func() error {
	return []func() error{
		t.cutTwoLinks, t.startClients, t.moveDirectories, t.revokeNode("shard"), t.revokeNode("coordinator"), t.revokeNode("validator"),
	}
}

func (r *recorder) tried(held bool, format string, args ...any) {
	p := Probe{fmt.Sprintf(format, args...), held}
	log.Printf("%s (as documented: %v)", p.What, held)
	r.add(func(part *Record) { part.Trials = append(part.Trials, p) })
}

// freshStatus returns the next status that is asked for, or an empty one if none comes.
func (l *local) freshStatus() (fresh status) {
	_ = l.await(recoveryLimit, func(s *status) bool {
		fresh = *s
		return true
	})
	return fresh
}

// blockIdlePath keeps every coordinator from one shard before anybody pays, so that only a test payment can show it.
func (t toolUser) blockIdlePath() error {
	shards := t.cluster.of("shard-", "a")
	shard := shards[t.rng.IntN(len(shards))].group
	shut := func(blocked bool) {
		for _, m := range t.cluster.of(shard+"-", sites) {
			for i := range m.blocked {
				m.blocked[i].Store(blocked)
			}
		}
	}
	shut(true)
	st := t.cluster.freshStatus()
	shut(false)
	t.cluster.record.tried(st.Level == "critical" && !st.Settling,
		"with no load, and no coordinator able to reach %s, the status was %s: %s", shard, st.Level, st.Summary)
	return t.cluster.await(recoveryLimit, func(st *status) bool { return st.Settling && st.SitesToSpare == 2 })
}

// cutTwoLinks leaves every node running. If the other two sites were lost, none of these three would reach two others.
func (t toolUser) cutTwoLinks() error {
	order := t.ranked()
	one, two := order[:1], order[1:3]
	defer inTurn(t.cluster.impair(cut, one, two), t.cluster.impair(cut, two, one))()
	name := "site " + one + " cut from sites " + two
	t.cluster.during(majorityKept, name, func() {
		sleep(t.cluster.ctx, linkMemory)
		st := t.cluster.freshStatus()
		t.cluster.record.tried(st.SitesToSpare == 1, "with %s, %d sites were to spare: %s", name, st.SitesToSpare, st.Summary)
	})
	return nil
}

// startClients starts the command line's client with the validators of three sites up, and then with those of two.
func (t toolUser) startClients() error {
	order := shuffled(t.rng, sites)
	audit := func(up string) {
		_, err := command(t.cluster.ctx, t.cluster.program, "audit", "--cluster", t.cluster.file, "--site", up[:1], "--timeout", "8s")
		ending := strings.TrimSpace(fmt.Sprint(err))
		t.cluster.record.tried(len(up) >= 3 && err == nil || len(up) < 3 && strings.Contains(ending, "too few sites"),
			"with validators at sites %s, a new client's audit ended with %s", up, ending)
	}
	name := "the validators of sites " + order[:2] + " killed, and then those of " + order[2:3]
	t.cluster.during(drawn, name, func() {
		defer t.cluster.killNow(t.cluster.of("validator-", order[:2]))()
		audit(order[2:])
		defer t.cluster.killNow(t.cluster.of("validator-", order[2:3]))()
		audit(order[3:])
	})
	return nil
}

// revokeNode wants a revoked node at the site that leads most to stop by itself. A move then brings it back.
func (t toolUser) revokeNode(role string) func() error {
	return func() error {
		site := t.ranked()[:1]
		members := t.cluster.of(role, site)
		m := members[t.rng.IntN(len(members))]
		defer t.cluster.record.harm(site)()
		t.operator.markLeaving([]*member{m}, true)
		var err error
		t.cluster.during(drawn, m.name+" revoked", func() {
			if _, err = t.operator.operate("credential", "revoke", m.name); err != nil {
				return
			}
			from, p := now(), m.process.Load()
			select {
			case <-p.ended:
			case <-time.After(exitLimit):
			}
			asDocumented, how := p.endedAsRevoked()
			t.cluster.record.tried(asDocumented, "%v s after its revocation, %s %s", now()-from, m.name, how)
			t.cluster.kill([]*member{m})
		})
		if err != nil {
			return err
		}
		return t.runJob(change{args: t.operator.moveArgs(m), leaving: []*member{m}, faults: func() {}})
	}
}

// moveDirectories follows "Directories that were moved" in docs/operating.md, with reboots. Until the operator has vouched for the three
// copies, promise 8 wants nothing decided. Afterwards they are the only sites up, so payments must settle on them alone.
func (t toolUser) moveDirectories() (err error) {
	order := t.ranked()
	moved, others := order[:3], order[3:]
	t.cluster.kill(t.cluster.at(sites))
	t.cluster.during(majorityLost, "the directories of sites "+moved+" copied, and started with nobody's word", func() {
		for _, dir := range t.cluster.disks(moved) {
			if err = os.CopyFS(dir+".moved", os.DirFS(dir)); err != nil {
				return
			}
			err = errors.Join(os.Chmod(dir+".moved", 0o700), os.RemoveAll(dir), os.Rename(dir+".moved", dir))
			if err != nil {
				return
			}
		}
		err = t.cluster.reboot(moved)
		t.cluster.start(t.cluster.at(sites))
		sleep(t.cluster.ctx, t.hold)
		t.cluster.terminate(t.cluster.at(sites))
		for _, m := range t.cluster.replicas(moved) {
			_, vouchErr := t.cluster.vouchForDirectory(m, "--cluster", t.cluster.file, "--data", m.disk())
			err = errors.Join(err, vouchErr)
		}
	})
	t.cluster.record.tried(err == nil, "vouching for the copies at sites %s ended with %v", moved, err)
	t.cluster.start(t.cluster.at(moved))
	t.cluster.during(drawn, "the status may ask for the word for sites "+moved, func() {
		asked, vouchErr := t.cluster.vouchIfAsked(moved)
		t.cluster.record.tried(vouchErr == nil, "the status asked for the word for sites %q, and giving it ended with %v", asked, vouchErr)
	})
	t.cluster.during(majorityKept, "only sites "+moved+" restarted, on the copies", func() { sleep(t.cluster.ctx, t.hold) })
	t.cluster.start(t.cluster.at(others))
	return err
}

func (l *ledger) toolsWork(v *verdict) { v.weigh(l.Trials) }
