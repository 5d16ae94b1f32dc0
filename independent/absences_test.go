package main

import "testing"

// out adds absences to a record from second 150 to 165, when the honest one is calm.
func out(r *Record, group string, places ...string) {
	for _, sites := range places {
		r.Absences = append(r.Absences, Absence{sites, group, 150 * second, 165 * second})
	}
}

func TestAStatusMustOwnUpToPausedAndCutOffSites(t *testing.T) {
	cutOff := []string{"ea", "eb", "ec", "ed"}
	for _, c := range []struct {
		what, group string
		places      []string
		asked       Moment
		level       string
		settling    bool
		spare       int
		want        string
	}{
		{"a replica is paused", "shard-0", []string{"a"}, 151, "degraded", true, 1, "KEPT"},
		{"a replica is paused", "shard-0", []string{"a"}, 151, "degraded", true, 2, "BROKEN"},
		{"two replicas are paused", "coordinator-1", []string{"a", "d"}, 151, "degraded", true, 0, "KEPT"},
		{"two replicas are paused", "coordinator-1", []string{"a", "d"}, 151, "degraded", true, 1, "BROKEN"},
		{"a validator is paused", "validator-0", []string{"a"}, 151, "degraded", true, 1, "KEPT"},
		{"a validator is paused", "validator-0", []string{"a"}, 151, "degraded", true, 2, "BROKEN"},
		{"a validator is paused", "validator-0", []string{"a"}, 151, "healthy", true, 2, "BROKEN"},
		{"every validator but one is paused", "validator-0", []string{"a", "b", "c", "d"}, 151, "degraded", true, 0, "KEPT"},
		{"every validator but one is paused", "validator-0", []string{"a", "b", "c", "d"}, 151, "degraded", true, 1, "BROKEN"},
		{"the map is lost", "map-0", []string{"a", "b", "c"}, 151, "degraded", true, 2, "KEPT"},
		{"the map is lost", "map-0", []string{"a", "b", "c"}, 151, "healthy", true, 2, "BROKEN"},
		{"a site has only just lost its voice", "", cutOff, 151, "healthy", true, 2, "KEPT"},
		{"a site cannot send", "", cutOff, 155, "degraded", true, 1, "KEPT"},
		{"a site cannot send", "", cutOff, 155, "degraded", true, 2, "BROKEN"},
		{"one link is cut", "", []string{"ab"}, 155, "degraded", true, 2, "KEPT"},
		{"one link is cut", "", []string{"ab"}, 155, "healthy", true, 2, "BROKEN"},
		{"a site is cut from two", "", []string{"ab", "ca"}, 155, "degraded", true, 2, "BROKEN"},
		{"a fault is under way", "", nil, 151, "critical", false, 0, "KEPT"},
		{"a fault is under way", "", nil, 151, "critical", false, 2, "BROKEN"},
		{"a fault is under way", "", nil, 151, "critical", true, 2, "BROKEN"},
		{"a fault is under way", "", nil, 151, "degraded", false, 0, "BROKEN"},
		{"a fault is under way", "", nil, 151, "healthy", true, 1, "BROKEN"},
	} {
		r := honest()
		r.Groups = []string{"validator-0", "coordinator-1", "shard-0", "map-0"}
		r.Faults = append(r.Faults, Fault{c.what, drawn, 150 * second, 165 * second})
		r.Rests = []Rest{{145 * second, 165 * second}}
		out(r, c.group, c.places...)
		r.Looks = append(r.Looks, Look{c.level, "", c.settling, c.spare, 0, c.asked * second, (c.asked + 1) * second})
		if v := newLedger(r).judge()[15-1]; v.result() != c.want {
			t.Errorf("%s, and the status is %s with %d to spare (settling: %v), but %q is %s: %v", c.what, c.level, c.spare, c.settling, v.promise, v.result(), v.examples)
		}
	}
}

func TestAnAlarmIsFalseIfEveryPaymentIsPrompt(t *testing.T) {
	for wait, want := range map[Moment]string{second / 2: "BROKEN", 3 * second / 2: "KEPT"} {
		r := honest()
		r.Faults = append(r.Faults, Fault{"a site restarts", drawn, 150 * second, 165 * second})
		for due := 150 * second; due < 160*second; due += second {
			r.Answers = append(r.Answers, Answer{int32(len(r.Payments)), 'a', false, settled, due, due + wait})
			r.Payments = append(r.Payments, Payment{Class: ordinary, Due: due, Sent: due})
		}
		r.Looks = append(r.Looks, Look{"critical", "", false, 0, 0, 156 * second, 157 * second})
		if v := newLedger(r).judge()[15-1]; v.result() != want {
			t.Errorf("the status is critical while payments take %v s, but %q is %s: %v", wait, v.promise, v.result(), v.examples)
		}
	}
}

func TestEvenARightAnswerNeedsAMajority(t *testing.T) {
	lookUp := func(r *Record, at Moment) { read(r, at, CoinRef{winner, 0}, true) }
	lose := func(r *Record, groups ...string) {
		for _, group := range groups {
			out(r, group, "a", "b", "c")
		}
	}
	for _, c := range []struct {
		what, want string
		doctor     func(*Record)
	}{
		{"a look-up is answered in an outage", "BROKEN", func(r *Record) { lookUp(r, 50) }},
		{"a look-up is answered while only the coordinators are lost", "KEPT", func(r *Record) {
			r.Faults[2].Effect = coordinatorsLost
			lookUp(r, 50)
		}},
		{"a look-up is answered while drawn faults leave no shard", "BROKEN", func(r *Record) {
			lose(r, "shard-0", "shard-1")
			lookUp(r, 155)
		}},
		{"a look-up is answered while drawn faults leave one shard", "KEPT", func(r *Record) {
			lose(r, "shard-0", "coordinator-0")
			lookUp(r, 155)
		}},
		{"a payment is confirmed while drawn faults leave no coordinator", "BROKEN", func(r *Record) {
			lose(r, "coordinator-0")
			spendEarly(r, CoinRef{winner, 0}, 155, 156, settled)
		}},
	} {
		r := honest()
		r.Groups = []string{"coordinator-0", "shard-0", "shard-1"}
		c.doctor(r)
		if v := newLedger(r).judge()[8-1]; v.result() != c.want {
			t.Errorf("%s, but %q is %s: %v", c.what, v.promise, v.result(), v.examples)
		}
	}
}

func TestOnlyARetentionPeriodLetsAnOutcomeBeForgotten(t *testing.T) {
	for _, c := range []struct {
		plan  string
		asked Moment
		want  string
	}{{"random", 190, "BROKEN"}, {"retention", 190, "KEPT"}, {"retention", 25, "BROKEN"}} {
		r := honest()
		r.Plans = []string{c.plan}
		r.Answers = append(r.Answers, Answer{winner, 'a', true, tooOld, c.asked * second, c.asked * second})
		if v := newLedger(r).judge()[7-1]; v.result() != c.want {
			t.Errorf("in the plan %s a payment that expired at 13 is too old at %d, but %q is %s", c.plan, c.asked, v.promise, v.result())
		}
	}
}
