package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

// mostListed is how many items of each list a plan prints for a person.
const mostListed = 20

type planText struct{ strings.Builder }

func (t *planText) line(format string, args ...any) { fmt.Fprintf(t, format+"\n", args...) }

// listIn prints the last of some items under a heading, unless there are none.
func listIn[T any](t *planText, heading string, items []T, describe func(T) string) {
	if len(items) == 0 {
		return
	}
	t.line("\n%s (%d):", heading, len(items))
	if len(items) > mostListed {
		t.line("  %d more, which --json lists, and:", len(items)-mostListed)
	}
	for _, item := range items[max(len(items)-mostListed, 0):] {
		t.line("  %s", describe(item))
	}
}

func unixTime(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }

func describePlan(p restore.Plan) string {
	t, asItIs := new(planText), func(text string) string { return text }
	if p.Base != 0 {
		t.line("From base %d.", p.Base)
	}
	for _, log := range p.Logs {
		fmt.Fprintf(t, "The store has the log of %s up to entry %d", log.Group, log.Stored)
		if !log.StoredAt.IsZero() {
			fmt.Fprintf(t, ", from %s", log.StoredAt.Format(time.RFC3339))
		}
		if log.Kept > 0 {
			fmt.Fprintf(t, ", and %s has %d more", log.Keeper, log.Kept)
		}
		t.line(". %s.", map[bool]string{true: "It is complete", false: "IT MAY LACK ITS END"}[log.Complete])
	}
	values := func(r restore.PaymentReport) string {
		return fmt.Sprintf("inputs of %s, and outputs of %s", r.Inputs, r.Outputs)
	}
	listIn(t, "The issuer's orders since the base", p.Orders, func(o restore.OrderReport) string {
		return fmt.Sprintf("%s minted %s, and redeemed %s", o.ID, o.Minted, o.Redeemed)
	})
	for _, provider := range slices.Sorted(maps.Keys(p.Providers)) {
		t.line("\nThe claims of %s:", provider)
		for _, verdict := range slices.Sorted(maps.Keys(p.Providers[provider])) {
			t.line("  %d: %s", p.Providers[provider][verdict], verdict)
		}
	}
	claims := func(heading string, wanted func(restore.ClaimReport) bool) {
		listIn(t, heading, slices.DeleteFunc(slices.Clone(p.Claims), func(c restore.ClaimReport) bool { return !wanted(c) }), func(c restore.ClaimReport) string {
			return fmt.Sprintf("%s, from %s, with %s: %s", c.ID, strings.Join(c.Providers, " and "), values(c.PaymentReport), c.Verdict)
		})
	}
	open := func(c restore.ClaimReport) bool {
		return c.Verdict == restore.RivalOfAClaim || c.Verdict == restore.UnchosenOrder
	}
	claims("Claims that are redone on their providers' word", func(c restore.ClaimReport) bool { return c.Verdict == restore.Redone && !c.Proven })
	claims("Claims that are redone only if you --choose them", open)
	claims("Claims that are refused", func(c restore.ClaimReport) bool {
		return c.Verdict != restore.Redone && c.Verdict != restore.NeverAnswered && !open(c)
	})
	for _, node := range slices.SortedFunc(maps.Keys(p.OnOneSitesWord), protocol.Node.Compare) {
		listIn(t, fmt.Sprintf("Payments that rest on the word of %s alone, unless you --distrust it", node), p.OnOneSitesWord[node], values)
	}
	listIn(t, "CONFIRMED PAYMENTS THAT ARE LOST", p.Lost, func(r restore.PaymentReport) string {
		return fmt.Sprintf("expiry %s, with %s: %s", unixTime(r.Expiry), values(r), r.Verdict)
	})
	listIn(t, "SHARDS' PARTS OF CONFIRMED PAYMENTS THAT ARE LOST, since nobody has claimed them", p.UnclaimedShares, values)
	if p.Span != (protocol.Span{}) {
		listIn(t, "PROVIDERS THAT HAVE SENT NO CLAIMS, or not all since "+unixTime(p.ClaimsSince)+", and whose last payments may be lost", p.Silent, asItIs)
		listIn(t, "WALLET FILES WHOSE LAST PAYMENTS MAY BE LOST, so ask every provider for the claims of these stores", p.UnclaimedStores, func(s restore.StoreReport) string {
			return s.Store + map[bool]string{true: " has given claims from an old copy, or too soon", false: " has given no claims"}[s.Outdated]
		})
	}
	listIn(t, "Notes", p.Notes, asItIs)
	listIn(t, "A BUILD IS REFUSED until three replicas of each of these are retired or destroyed", p.Unfenced, asItIs)

	t.line("\nAfter %s, the ledger balances: the supply is %s, in %s.", plural(p.Redone, "redone payment"), p.Supply, plural(int(p.Coins), "coin"))
	t.line("The new cluster's clock starts at %s, and can never go back. Its level is %d.", unixTime(p.LogTime), p.Level)
	if p.Span == (protocol.Span{}) {
		t.WriteString("No confirmed payment is lost.")
	} else {
		fmt.Fprintf(t, "A payment that the ledger lacks, and that expires from %s to %s, will be answered \"lost in restore\".", unixTime(p.Span.From), unixTime(p.Span.Before))
	}
	return t.String()
}
