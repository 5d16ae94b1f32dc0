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

func TestTheStatusInCalmWaitsForALateFirstSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstSample, asked := time.Now().Add(3*time.Second), time.Now()
		lookInCalm(t.Context(), func() bool { return !time.Now().Before(firstSample) }, func() { asked = time.Now() })
		if since := asked.Sub(firstSample); since < time.Duration(noticeWithin) {
			t.Errorf("the status was asked for %v after the first sample, too soon to be judged", since)
		}
	})
}

func TestAStreamIsUsedSoonAfterItIsHeardAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &client{ctx: t.Context()}
		s := &stream{validator: &validator{site: 'a'}, anyFinal: &c.anyFinal}
		s.lastHeard.Store(int64(now() - second))
		c.current.Store(&[]*stream{s})
		from := time.Now()
		time.AfterFunc(time.Millisecond, func() { s.lastHeard.Store(int64(now() + second)) })
		if c.next(); time.Since(from) > 50*time.Millisecond {
			t.Errorf("a payment waited %v for a stream that was heard after a millisecond", time.Since(from))
		}
	})
}

func TestAPaymentGoesElsewhereAfterUnavailableIfItCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, streams := &client{ctx: t.Context()}, []*stream{}
		for _, site := range []byte("abc") {
			s := &stream{validator: &validator{site: site}, anyFinal: &c.anyFinal}
			s.lastHeard.Store(int64(now()))
			streams = append(streams, s)
		}
		c.current.Store(&streams)
		avoided := streams[0].avoidedAfter("UNAVAILABLE") | streams[1].avoidedAfter("UNAVAILABLE") | streams[2].avoidedAfter("OVERLOADED")
		tried := map[byte]bool{}
		for range 6 {
			if s := c.nextAvoiding(avoided); s.site != 'c' {
				t.Errorf("it went back to site %c", s.site)
			}
		}
		for range 6 {
			tried[c.nextAvoiding(avoided|streams[2].siteSet()).site] = true
		}
		if len(tried) != len(streams) {
			t.Errorf("once every site had refused it, it tried %d of them", len(tried))
		}
	})
}
