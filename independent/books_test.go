package main

import "testing"

func honestBooks() *Record {
	return &Record{
		Plans: []string{"bank"},
		BankCalls: []BankCall{
			{"Pay", "ann", "k", "", 5, 200, "STATE_CONFIRMED", "id", false},
			{"Pay", "ann", "k", "", 5, 200, "STATE_CONFIRMED", "id", true},
			{"Pay", "ann", "k", "", 6, 409, "", "", false},
			{"Receive", "bob", "first", "k", 5, 200, "VERDICT_ACCEPTED", "", false},
			{"Receive", "bob", "second", "k", 5, 409, "", "", false},
		},
		BankLines: []BankLine{{0, "ann", "minted", "", 20, 0, 20}, {1, "ann", "paid", "k", 0, 5, 15}, {2, "bob", "received", "first", 5, 0, 5}},
	}
}

func TestEachFalsehoodOfABanksServiceIsCaught(t *testing.T) {
	if v := newLedger(honestBooks()).judge()[24-1]; v.result() != "KEPT" {
		t.Fatalf("honest books are %s: %v", v.result(), v.examples)
	}
	for what, plant := range map[string]func(*Record){
		"a key pays twice":             func(r *Record) { r.BankCalls[1].ID = "another" },
		"a result changes":             func(r *Record) { r.BankCalls[1].Result = "STATE_REJECTED" },
		"a repeat is called new":       func(r *Record) { r.BankCalls[1].Repeated = false },
		"a changed order is taken":     func(r *Record) { r.BankCalls[1].Amount = 6 },
		"a true repeat is refused":     func(r *Record) { r.BankCalls[2].Amount = 5 },
		"a receipt is taken twice":     func(r *Record) { r.BankCalls[4].Code, r.BankCalls[4].Result = 200, "VERDICT_ACCEPTED" },
		"a receipt is never taken":     func(r *Record) { r.BankCalls[3].Code, r.BankLines = 409, r.BankLines[:2] },
		"history is lost":              func(r *Record) { r.BankCalls[2].Code = 500 },
		"the feed misses a line":       func(r *Record) { r.BankLines = r.BankLines[:2] },
		"the feed repeats a line":      func(r *Record) { r.BankLines = append(r.BankLines, BankLine{3, "ann", "paid", "k", 0, 5, 10}) },
		"a line has the wrong balance": func(r *Record) { r.BankLines[1].Balance-- },
	} {
		r := honestBooks()
		plant(r)
		if v := newLedger(r).judge()[24-1]; v.result() != "BROKEN" {
			t.Errorf("%s, and the books are %s", what, v.result())
		}
	}
}

func TestNothingMayBeDecidedWithoutACheckerButAuditsMayFinish(t *testing.T) {
	r := honest()
	for i := range r.Faults {
		if r.Faults[i].Effect == majorityLost {
			r.Faults[i].Effect = checkersLost
			r.Audits = append(r.Audits, Audit{Asked: r.Faults[i].From + 2*second, At: r.Faults[i].From + 2*second})
		}
	}
	if v := newLedger(r).judge()[8-1]; v.result() != "KEPT" {
		t.Errorf("an honest record is %s: %v", v.result(), v.examples)
	}
	r.Faults = append(r.Faults, Fault{"every checker killed", checkersLost, 0, never})
	if v := newLedger(r).judge()[8-1]; v.result() != "BROKEN" {
		t.Errorf("confirmations without a checker are %s", v.result())
	}
}
