package main

import (
	"cmp"
	"net/http"
	"slices"
)

// A BankCall is the answer to one Pay or Receive at the bank's service.
type BankCall struct {
	Method, Owner, Key string
	Order              string // the key of the payment whose receipt was handed in
	Amount             int64
	Code               int
	Result, ID         string // Result is the state, the verdict or the error
	Repeated           bool
}

// A BankLine is one line of the service's feed.
type BankLine struct {
	Number                   int // its place in the feed
	Owner, Kind, Key         string
	PaidIn, PaidOut, Balance int64 `json:",string"`
}

// An entry names a line that the feed must have.
type entry struct{ kind, owner, key string }

// booksAgree wants each key to have one result, each receipt to be taken once, and the feed to have just their lines.
func (l *ledger) booksAgree(v *verdict) {
	firsts, fresh, takers, want := map[string]BankCall{}, map[string]int{}, map[string]string{}, map[entry]int64{}
	var repeats, conflicts int
	for _, c := range l.BankCalls {
		first, seen := firsts[c.Key]
		switch {
		case c.Code == http.StatusConflict:
			conflicts++
		case c.Code != http.StatusOK || c.Method == "Receive" && c.Result != "VERDICT_ACCEPTED":
			v.violate("a sound call failed: %+v", c)
		case c.Method == "Receive":
			if other, taken := takers[c.Order]; taken && other != c.Key {
				v.violate("the receipt of %s was accepted under %s and under %s", c.Order, other, c.Key)
			}
			takers[c.Order], want[entry{"received", c.Owner, c.Key}] = c.Key, c.Amount
		case seen && (c.Result != first.Result || c.ID != first.ID || c.Amount != first.Amount):
			v.violate("one key had two results: %+v and %+v", first, c)
		default:
			if firsts[c.Key] = c; c.Repeated {
				repeats++
			} else if fresh[c.Key]++; fresh[c.Key] > 1 {
				v.violate("two calls were each told that they had made the payment %s", c.Key)
			}
			if c.Result == "STATE_CONFIRMED" {
				want[entry{"paid", c.Owner, c.Key}] = c.Amount
			}
		}
	}
	for _, c := range l.BankCalls {
		if first, paid := firsts[c.Key]; c.Method == "Pay" && c.Code == http.StatusConflict && (!paid || first.Amount == c.Amount) {
			v.violate("a key was said to have other contents, and had none: %+v", c)
		} else if c.Result == "STATE_CONFIRMED" && takers[c.Key] == "" {
			v.violate("the receipt of %s was never accepted", c.Key)
		}
	}
	l.feedHas(want, v)
	v.need(len(takers), "payments confirmed and received")
	v.need(repeats, "repeats that had the first result")
	v.need(conflicts, "changed orders and second takers of a receipt refused")
	for _, mishap := range l.Mishaps {
		v.violate("%s", mishap)
	}
}

func (l *ledger) feedHas(want map[entry]int64, v *verdict) {
	slices.SortFunc(l.BankLines, func(a, b BankLine) int { return cmp.Compare(a.Number, b.Number) })
	balances := map[string]int64{}
	for _, line := range l.BankLines {
		if before := balances[line.Owner]; line.Balance != before+line.PaidIn-line.PaidOut {
			v.violate("a balance of %d was followed by %+v", before, line)
		}
		balances[line.Owner] = line.Balance
		e := entry{line.Kind, line.Owner, line.Key}
		if amount, wanted := want[e]; line.Kind != "minted" && (!wanted || amount != line.PaidIn+line.PaidOut) {
			v.violate("no answer explains the line %+v", line)
		}
		delete(want, e)
	}
	for e := range want {
		v.violate("the feed lacks the line %+v", e)
	}
	v.need(len(l.BankLines), "lines of the feed")
}
