package restore

import (
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/claims"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

const (
	// claimsAtOnce is how many go to a checker together, and signaturesAtOnce how many of their signatures it verifies together.
	claimsAtOnce     = 512
	signaturesAtOnce = 64
)

// A ClaimFile is one provider's claims.
type ClaimFile struct {
	Path, Provider string
	Covers         claims.Period
	Read           func(take func(claims.Claim) error) error
}

// openClaims reads a file through, and checks that a provider has signed it. Its credential may be newer than any map that is left.
func openClaims(path string, network money.Network, trust pki.Trust, revoked []string) (f ClaimFile, _ error) {
	f.Path = path
	f.Read = func(take func(claims.Claim) error) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		var signer pki.Identity
		read, err := claims.Read(file, network, take)
		if err == nil {
			signer, err = trust.Holder(read.Signer)
		}
		if err == nil && (signer.Role != protocol.Provider || slices.Contains(revoked, signer.Serial)) {
			err = fmt.Errorf("%s has signed it, with a credential that is revoked or is not a provider's", signer)
		}
		if f.Provider, f.Covers = signer.Name, read.Covers; err != nil {
			return fmt.Errorf("%s: %w. Ask the provider for another file, or take this one away", path, err)
		}
		return nil
	}
	err := f.Read(func(claims.Claim) error { return nil })
	return f, err
}

// A claim is a valid payment that some providers have listed, and to which the logs give no outcome.
type claim struct {
	payment
	id        money.ID
	providers []string
	// asserted says that a provider saw it confirmed, or saw another confirmed that spends its output.
	asserted bool
	proven   bool
	logged   *payment // the same payment, if the logs have all of it
}

func (c *claim) result() Verdict {
	if c.logged != nil {
		return c.logged.verdict
	}
	return c.verdict
}

// A lot is some claims of one provider.
type lot struct {
	provider   string
	payments   [][]byte
	unanswered []bool
}

// readClaims judges every claim as a validator would, and returns those that need screening, in the order of their ids. It only counts the rest.
func (w *Ledger) readClaims(ctx context.Context) ([]*claim, error) {
	running, ctx := errgroup.WithContext(ctx)
	lots, byID := make(chan lot, queueLength), map[money.ID]*claim{}
	running.Go(func() error {
		defer close(lots)
		var reading errgroup.Group
		reading.SetLimit(runtime.GOMAXPROCS(0))
		for _, file := range w.Claims {
			reading.Go(func() error { return w.deal(ctx, file, lots) })
		}
		return reading.Wait()
	})
	var mu sync.Mutex
	for range min(runtime.GOMAXPROCS(0), len(w.Claims)*claimsAtOnce) {
		running.Go(func() error {
			checker := verify.NewChecker(w.Machines.Issuer.Network, w.Machines.Issuer.Owner, w.Keys)
			for l := range lots {
				open, counts, err := w.judge(checker, l)
				if err != nil {
					return err
				}
				w.screened.Add(uint64(len(l.payments)))
				mu.Lock()
				for verdict, count := range counts {
					w.Report.count(l.provider, verdict, count)
				}
				for _, c := range open {
					if same := byID[c.id]; same != nil {
						c.asserted, c.providers = c.asserted || same.asserted, slices.Compact(slices.Sorted(slices.Values(append(same.providers, l.provider))))
					}
					byID[c.id] = c
				}
				mu.Unlock()
			}
			return nil
		})
	}
	err := running.Wait()
	return slices.SortedFunc(maps.Values(byID), func(a, b *claim) int { return slices.Compare(a.id[:], b.id[:]) }), err
}

func (w *Ledger) deal(ctx context.Context, f ClaimFile, to chan<- lot) error {
	l := lot{provider: f.Provider}
	if err := f.Read(func(c claims.Claim) (err error) {
		if c.Turn != nil && w.takeClaimedTurn(c.Turn) { // or else it is counted, as an invalid payment
			return nil
		}
		if l.payments, l.unanswered = append(l.payments, c.Payment), append(l.unanswered, c.Unanswered); len(l.payments) == claimsAtOnce {
			err, l = send(ctx, to, l), lot{provider: f.Provider}
		}
		return err
	}); err != nil {
		return err
	}
	return send(ctx, to, l)
}

// judge verifies the signatures only of the claims that the logs leave open, since the others change nothing.
// It fails for a confirmed one whose key version it lacks, which may have come into use after the last map that survives.
func (w *Ledger) judge(checker *verify.Checker, l lot) (open []*claim, counts map[Verdict]int, err error) {
	counts = map[Verdict]int{}
	var queued []*claim
	checker.AddAll(l.payments, func(i int, r *verify.Reduced) bool {
		verdict := Invalid
		if r.Err == nil {
			verdict = w.logged(r.Swap.Ref)
		} else if r.LacksKey() && !l.unanswered[i] {
			err = fmt.Errorf("%s says that payment %s was confirmed, and this coin.key cannot judge it: %w. Use the latest offline/, or copy the file from a validator. "+
				"If that version was never in use, the claim is false: ask for a file without it", l.provider, r.ID, r.Err)
		}
		if verdict != "" {
			counts[verdict]++
			return false
		}
		queued = append(queued, &claim{id: r.ID, providers: []string{l.provider}, asserted: !l.unanswered[i]})
		return true
	})
	swaps, passed := checker.Verify(signaturesAtOnce)
	for i, c := range queued {
		if !passed[i] {
			counts[Invalid]++
			continue
		}
		swap := &swaps[len(open)]
		c.payment = payment{Ref: swap.Ref, hashes: slices.Concat(swap.Inputs, swap.Outputs), ins: len(swap.Inputs), home: w.placement.Of(&swap.Ref)}
		if open = append(open, c); swap.Order != nil {
			w.mu.Lock()
			c.order = new(w.homes[c.home].JudgeOrder(swap.Ref, swap.Order))
			w.mu.Unlock()
		}
	}
	return open, counts, err
}

// logged returns the verdict on a claim that the logs leave nothing to do for, if so.
func (w *Ledger) logged(ref protocol.Ref) Verdict {
	switch h := w.homes[w.placement.Of(&ref)]; {
	case h.Outcome(ref) == protocol.Confirmed:
		return InTheLogs
	case h.Outcome(ref) == protocol.InputAbsent:
		return Rejected
	case h.Closed(ref):
		return LongSettled
	case h.Outcome(ref.Short()) != 0: // another payment has the tag
		return NeverAdmitted
	}
	return ""
}
