package restore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/money"
)

// The logs cannot show what came after their ends. This file asks whether the providers' files and the issuer's books account for that time.

// judgeClaimFiles counts a provider as silent if any of its files may lack a payment that the logs lack too.
func (p *planning) judgeClaimFiles() {
	if p.Span == (protocol.Span{}) {
		return
	}
	for _, name := range p.revoked {
		p.note("%s has no credential left. If it could still pay after %s, give it a new one with which to sign its claims, as docs/restore.md says.", name, instant(p.ClaimsSince))
	}
	stopped, undated := p.stoppedAt().Unix(), len(p.records) == 0 && p.StoppedBy.IsZero()
	if undated && len(p.input.Claims) > 0 {
		p.note("No node was retired, so nothing shows that the files of claims were written after the old cluster's end. Give --stopped-by, with a time by which it had stopped for good.")
	}
	for _, f := range p.input.Claims {
		if undated {
			p.Silent = append(p.Silent, f.Provider)
		}
		var lack string
		switch {
		case f.Covers == claims.Period{}:
			lack = "does not say which time it covers"
		case f.Covers.Written < stopped:
			lack = fmt.Sprintf("was written at %s, and the cluster may have run until %s", instant(f.Covers.Written), instant(stopped))
		case f.Covers.Since > p.ClaimsSince:
			lack = "begins only at " + instant(f.Covers.Since)
		default:
			continue
		}
		p.note("%s may lack claims, since it %s. Have %s write it again, with --since %s.", f.Path, lack, f.Provider, instant(p.ClaimsSince))
		p.Silent = append(p.Silent, f.Provider)
	}
	slices.Sort(p.Silent)
	p.Silent = slices.Compact(p.Silent)
}

// stoppedAt returns when the last node was retired, so that no slow clock can hide a payment. The operator's word can put it later, as can when the backup last heard of them,
// and the earliest at which each redone claim can have been admitted. None is after now, so a file that is written again always passes.
func (p *planning) stoppedAt() time.Time {
	at := p.StoppedBy
	for _, r := range p.records {
		if r.At.After(at) {
			at = r.At
		}
	}
	for _, log := range p.Logs {
		if log.StoredAt.After(at) {
			at = log.StoredAt
		}
	}
	longestLife := p.LogTime - p.input.Now.Unix()
	for _, c := range p.Report.Claims {
		if admitted := time.Unix(c.Expiry-longestLife, 0); c.Verdict == Redone && admitted.After(at) {
			at = admitted
		}
	}
	return at
}

// checkWhole demands all that an order can change. No log, map or claim need show that one was lost, and what is left out would be taken on trust.
func (t Terms) checkWhole() error {
	if t.Supply == "" || t.Redeemed == "" || t.Issuer == (money.Owner{}) {
		return errors.New("only the issuer's own books can show a lost order, so ask the issuer, and give all of --supply, --redeemed and --issuer: " +
			"all that was minted less all that was redeemed, all that was redeemed even if that is 0, and the address that has the authority coin")
	}
	return nil
}

// compareBooks fails unless the ledger has all the orders that the issuer's books have. Both totals only grow, so no two lost orders can cancel out.
func (p *planning) compareBooks(books Terms) error {
	const advice = "so an order is lost or the books lack one: compare them with the orders that `kestrel restore plan` lists"
	switch {
	case p.Issuer != books.Issuer:
		return fmt.Errorf("the ledger's issuer is %s, and not %s, so a succession is lost: ask the issuer for its claims, and --choose it", p.Issuer, books.Issuer)
	case p.Supply != books.Supply:
		return fmt.Errorf("the ledger's supply is %s, and not %s, %s", p.Supply, books.Supply, advice)
	case p.Redeemed != books.Redeemed:
		return fmt.Errorf("the ledger has redeemed %s, and not %s, %s", p.Redeemed, books.Redeemed, advice)
	}
	return nil
}

// checkSuccessions fails if the ledger would lack one that a provider saw confirmed. It changes neither total of the books, and
// its loss would give the authority coin back to the former issuer.
func (p *planning) checkSuccessions() error {
	for _, c := range p.Report.Claims {
		if c.Succession && c.Confirmed && (c.Verdict == UnchosenOrder || c.Verdict == LacksAnInput) {
			return fmt.Errorf("%s saw succession %s confirmed, and without it the former issuer could mint again. If the new issuer's books have it, "+
				"--choose it and the orders before it, which must be claimed too. If not, the claim is false: ask for a file without it", c.Providers[0], c.ID)
		}
	}
	return nil
}

const (
	// longestRestore is how long after the records and the claims were written a build may come, by one clock's word.
	longestRestore = 7 * 24 * time.Hour
	// typingTime is how far the operator's word for the time may be from this machine's clock.
	typingTime = 5 * time.Minute
)

// compareClocks fails if this machine's clock is outvoted by those that have dated the records and the claims. Each site and provider has one vote.
// By a clock that is behind, lost payments would be called expired. One that is ahead would become the new cluster's.
func (p *planning) compareClocks(byTheOperator time.Time) error {
	now := p.input.Now
	if !byTheOperator.IsZero() {
		if now.Sub(byTheOperator).Abs() > typingTime {
			return fmt.Errorf("this machine's clock says %s, and not %s: set it right", instant(now.Unix()), instant(byTheOperator.Unix()))
		}
		return nil
	}
	if p.InsteadOf != "" {
		return errors.New("if this machine's clock is behind, the other build may have run: add --now with the time by another clock")
	}
	latest := map[string]int64{}
	note := func(witness string, at int64) {
		if at > latest[witness] {
			latest[witness] = at
		}
	}
	for _, r := range p.records {
		note("site "+r.node.Site.String(), r.At.Unix())
	}
	for _, f := range p.input.Claims {
		note(f.Provider, f.Covers.Written)
	}
	var against []string
	for _, witness := range slices.Sorted(maps.Keys(latest)) {
		if since := now.Sub(time.Unix(latest[witness], 0)); since < -clockSlack || since > longestRestore {
			against = append(against, witness+" at "+instant(latest[witness]))
		}
	}
	if agreeing := 1 + len(latest) - len(against); len(against) > agreeing {
		return fmt.Errorf("this machine's clock says %s, but the files were written by %s. Set it right. If it is right, add --now with the time by another clock",
			instant(now.Unix()), strings.Join(against, ", "))
	}
	return nil
}

// checkClock fails if this machine's clock alone would refuse a payment that a provider saw confirmed.
func (p *planning) checkClock() error {
	for _, c := range p.Report.Claims {
		if c.Verdict == TooLate && c.Confirmed && p.Span != (protocol.Span{}) {
			return fmt.Errorf("%s saw payment %s confirmed, which expires at %s, and this machine's clock says only %s. Set it right. If it is right, the claim is false: ask for a file without it",
				c.Providers[0], c.ID, instant(c.Expiry), instant(p.input.Now.Unix()))
		}
	}
	return nil
}

func instant(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.RFC3339) }
