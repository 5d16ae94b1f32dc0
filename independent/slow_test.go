package main

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheTestersTimeToKillAndStartReplicasIsPartOfTheOutage(t *testing.T) {
	var before, after int
	slowHands := func() *Record {
		r := honest()
		r.Faults = append(r.Faults, Fault{"shard-0 killed", oneGroupLost, 153 * second, 159 * second})
		for i := range 3 {
			r.Harms = append(r.Harms, Harm{int32(10 + i), sites[i : i+1], 150 * second, 168 * second})
			r.Scopes = append(r.Scopes, Scope{int32(10 + i), "shard-0"})
		}
		pay := func(due, answered Moment) (answer int) {
			send(r, Payment{Class: ordinary}, due, settled)
			r.Answers[len(r.Answers)-1].At = answered * second
			return len(r.Answers) - 1
		}
		pay(150, 169)
		pay(165, 169)
		before, after = pay(147, 148), pay(174, 175)
		return r
	}
	catches(t, slowHands, []lie{
		{"a payment waits for three seconds before the kill", 12, func(r *Record) { r.Answers[before].At = 169 * second }},
		{"a payment waits for three seconds after the restart", 12, func(r *Record) { r.Answers[after].At = 177 * second }},
		{"doubt lasts for 31 seconds after the restart", 9, func(r *Record) { r.Answers[before-1].At = 199 * second }},
	})
}

func TestAStatusMayKnowOfARecoveryBeforeALateTesterDoes(t *testing.T) {
	heardLate := func() *Record {
		r := honest()
		r.Looks = append(r.Looks, Look{"degraded", "settling", true, 0, 0, 59 * second, 60*second + second/2})
		r.Samples = []Sample{r.Samples[0], {At: 61 * second, Late: 600 * time.Millisecond}, r.Samples[1]}
		return r
	}
	catches(t, heardLate, []lie{
		{"the tester was not that late", 15, func(r *Record) { r.Samples[1].Late = 400 * time.Millisecond }},
		{"the outage was not over", 15, func(r *Record) { r.Faults[2].To = 61 * second }},
	})
}

func TestTheFirstFaultWaitsForAHealthyStatusThatCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstSample, levels := time.Now().Add(3*time.Second), []string{"degraded", "degraded", "healthy"}
		lookInCalm(t.Context(), func() bool { return !time.Now().Before(firstSample) }, func() *status {
			if since := time.Since(firstSample); since < time.Duration(noticeWithin) {
				t.Errorf("a status was asked for %v after the first sample, too soon to be judged", since)
			}
			level := levels[0]
			levels = levels[1:]
			return &status{Level: level}
		})
		if len(levels) > 0 {
			t.Errorf("the faults began before the statuses %v", levels)
		}
	})
}

func TestAStreamIsUsedSoonAfterItIsHeardAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &client{ctx: t.Context()}
		s := &stream{anyFinal: &c.anyFinal}
		s.lastHeard.Store(int64(now() - second))
		c.current.Store(&[]*stream{s})
		from := time.Now()
		time.AfterFunc(time.Millisecond, func() { s.lastHeard.Store(int64(now() + second)) })
		if c.next(); time.Since(from) > 50*time.Millisecond {
			t.Errorf("a payment waited %v for a stream that was heard after a millisecond", time.Since(from))
		}
	})
}
