package bank

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"kestrel.example/kestrel/api/walletapi"
)

func TestTheLedgerFindsEachKindOfFault(t *testing.T) {
	ann, shop := account{"payers", "ann"}, account{"shops", "shop"}
	paid := &walletapi.Line{Owner: "ann", Kind: "paid", PaidOut: 5, Reference: "tea", Payment: "p", Receipt: "r"}
	taken := &walletapi.Line{Owner: "shop", Kind: "received", PaidIn: 5, Reference: "tea", Payment: "p"}
	type scene struct {
		books
		sale transfer
	}
	unreceive := func(s *scene) { s.lines["shops"], s.balances[shop].Spendable = nil, 0 }
	waits := func(s *scene) { unreceive(s); s.waiting = []*walletapi.Delivery{{Receipt: "r"}} }
	for name, c := range map[string]struct {
		spoil func(*scene)
		want  Verdict
	}{
		"nothing":                      {func(*scene) {}, Verdict{BooksAgree: true}},
		"the receipt is forgotten":     {func(s *scene) { unreceive(s); s.sale.seen = false }, Verdict{Lost: 1, BooksAgree: true}},
		"the till's sale is forgotten": {waits, Verdict{Lost: 1, BooksAgree: true}},
		"the receipt waits":            {func(s *scene) { waits(s); s.sale.seen = false }, Verdict{Undelivered: 1, BooksAgree: true}},
		"it waits for the dead":        {func(s *scene) { waits(s); s.sale.seen, s.sale.to.bank = false, deadName }, Verdict{BooksAgree: true}},
		"the payment is forgotten": {func(s *scene) {
			unreceive(s)
			s.lines["payers"], s.balances[ann].Spendable = s.lines["payers"][:1], 100
		}, Verdict{Lost: 1, BooksAgree: true}},
		"it is paid twice": {func(s *scene) {
			s.lines["payers"], s.balances[ann].Spendable = append(s.lines["payers"], paid), 90
		}, Verdict{PaidTwice: 1, Lost: 1, BooksAgree: true}},
		"it is received twice": {func(s *scene) {
			s.lines["shops"], s.balances[shop].Spendable = append(s.lines["shops"], taken), 10
		}, Verdict{PaidTwice: 1, BooksAgree: true}},
		"it is refused":         {func(s *scene) { s.sale.refusal = errors.New("no") }, Verdict{Refused: 1, BooksAgree: true}},
		"a balance is wrong":    {func(s *scene) { s.balances[shop].Spendable++ }, Verdict{}},
		"an owner is gone":      {func(s *scene) { delete(s.balances, shop) }, Verdict{}},
		"a coin does not exist": {func(s *scene) { s.doubts = []string{"stale"} }, Verdict{}},
	} {
		s := scene{books{
			lines:    map[string][]*walletapi.Line{"payers": {{Owner: "ann", Kind: "received", PaidIn: 100, Reference: minted}, paid}, "shops": {taken}},
			balances: map[account]*walletapi.Balance{ann: {Spendable: 95}, shop: {Spendable: 5}},
		}, transfer{from: ann, to: shop, amount: 5, confirmed: true, seen: true}}
		c.spoil(&s)
		var l ledger
		l.note(minted, transfer{to: ann, amount: 100, confirmed: true, seen: true})
		l.note("tea", s.sale)
		got := l.judge(s.books)
		if got.Complaints = nil; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAGapCountsOnlyWhileASaleIsDue(t *testing.T) {
	const s = time.Second
	got := figuresOf([]span{{ended: s, answered: true}, {due: 10 * s, ended: 14 * s, answered: true}, {due: 11 * s, ended: 13 * s, answered: true}, {due: 12 * s, ended: 15 * s}}, 20*s)
	if got.LongestGap != 3000 || got.Max != 4000 || got.Unanswered != 1 || got.SalesPerSecond != 0.15 {
		t.Errorf("%+v", got)
	}
}
