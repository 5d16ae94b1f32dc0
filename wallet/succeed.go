package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// PrepareSuccession returns an unsigned order that makes another owner the issuer. The holders of both sign it.
// The operator must first have said that it expects that successor. Otherwise it is like [Wallet.PrepareMint].
func (w *Wallet) PrepareSuccession(ctx context.Context, c Cluster, successor money.Owner, validFor time.Duration, options ...PayOption) (*Order, error) {
	if err := successor.Check(); err != nil {
		return nil, invalid(err)
	}
	p := w.draft(c.Info())
	p.Kind, p.Outputs = money.Succession, []money.Output{{KeyVersion: c.Info().KeyVersion, Owner: successor}}
	return w.prepareOnAuthority(ctx, c, p, validFor, options)
}

// prepareOnAuthority prepares a mint or a succession, which lacks only the authority coin.
func (w *Wallet) prepareOnAuthority(ctx context.Context, c Cluster, p money.Payment, validFor time.Duration, options []PayOption) (*Order, error) {
	key, first, err := w.preparedFor(ctx, c, termsOf(p), options)
	if first != nil || err != nil {
		return first, err
	}
	authority, err := w.presentAuthority(ctx, c)
	if err != nil {
		return nil, err
	}
	return w.prepareOnce(ctx, c, key, func(account) (*Order, error) { return prepare(c.Info(), validFor, spendAuthority(p, authority)) })
}

// spendAuthority completes an order whose first output is to be the next authority coin. Until the issuer
// has changed, a mint stays in format 1, which the holders' programs can sign whatever their release.
func spendAuthority(p money.Payment, a money.Authority) money.Payment {
	p.Format, p.Inputs, p.Lineage = money.Format3, slices.Insert(p.Inputs, 0, a.Coin), a.Lineage
	if p.Kind != money.Succession {
		p.Outputs[0].Owner = a.Coin.Owner
	}
	if p.Kind == money.Mint && a.Lineage.Len() == 0 {
		p.Format, p.Lineage = money.Format1, nil
	}
	return p
}

func (w *Wallet) authority(a account) money.Authority {
	if o, _ := a.owner(); o.Authority != nil {
		return money.Authority{Coin: *o.Authority, Lineage: o.Lineage}
	}
	return money.Authority{Coin: money.GenesisAuthority(w.store.genesis.Network, w.store.genesis.Issuer)}
}

// presentAuthority fails unless the authority coin that the wallet knows is unspent.
func (w *Wallet) presentAuthority(ctx context.Context, c Cluster) (money.Authority, error) {
	authority, err := read(w, w.authority)
	if err := errors.Join(err, w.checkNetwork(c)); err != nil {
		return authority, err
	}
	unspent, _, err := lookUp(ctx, c, authority.Coin)
	// A succession that was submitted again from a file with too few signatures leaves a lineage that does not hold.
	if g := w.store.genesis; err == nil && (len(unspent) == 0 || authority.Verify(g.Network, g.Issuer) != nil) {
		err = fmt.Errorf(`%s does not know the latest mint: use the wallet that submitted it, or submit that order again from this one, or run "kestrel issuer recover"`, w.store.path)
	}
	return authority, err
}

// RecoverAuthority teaches the wallet the present authority coin, and returns its owner. The candidates
// are those of [client.Client.Authorities]. It takes only one whose lineage holds and whose coin is unspent.
func (w *Wallet) RecoverAuthority(ctx context.Context, c Cluster, candidates []money.Authority) (issuer money.Owner, _ error) {
	g := w.store.genesis
	known, err := read(w, w.authority)
	if err := errors.Join(err, w.checkNetwork(c)); err != nil {
		return issuer, err
	}
	candidates = append([]money.Authority{known}, candidates...)
	unspent, _, err := lookUp(ctx, c, mapAll(candidates, func(a money.Authority) money.Coin { return a.Coin })...)
	if err != nil {
		return issuer, err
	}
	for _, found := range candidates {
		if slices.Contains(unspent, found.Coin) && found.Verify(g.Network, g.Issuer) == nil {
			return found.Coin.Owner, w.update(func(a account) error { a.setAuthority(found); return nil })
		}
	}
	return issuer, errors.New("the cluster has named no authority coin that is unspent: try another site; if the last mint is from before the cluster's upgrade, submit its order again instead")
}

// checkExpected fails for an order that the cluster would keep waiting, since it leaves another issuer than the operator expects.
func checkExpected(o *Order, info client.Info) error {
	leaves, expected := cmp.Or(o.Successor(), o.Issuer()), cmp.Or(info.Successor, info.Issuer)
	if leaves != expected {
		return fmt.Errorf(`the order would leave %s as the issuer, and the operator expects %s: see "kestrel issuer expect"`, leaves, expected)
	}
	return nil
}

var errLineageUnknown = passing(errors.New("the issuer has changed or is about to, and no validator has told the wallet the former issuers' addresses, at which money would be lost: try again, and if this lasts, ask the operator to upgrade the validators"))

// checkNotSuccessor is the part of [checkPayable] that only the cluster can tell. It refuses every issuer since the first, and the one that is expected.
// A former issuer's address is like any other, so it refuses all until the cluster has told the lineage, or the store has one that leads to the expected issuer.
func (s *Store) checkNotSuccessor(payees []Payee, info client.Info) error {
	lineage := s.heard.Load().with(info).Lineage
	for _, p := range payees {
		if p.To == info.Successor || lineage.Names(p.To) {
			return invalid(fmt.Errorf("%s: %w", p.To, checkPayable(p.To, p.To)))
		}
	}
	if len(payees) > 0 && info.LineageUnknown && !lineage.LeadsTo(info.Successor) {
		return errLineageUnknown
	}
	return nil
}
