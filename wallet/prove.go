package wallet

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"kestrel.example/kestrel/money"
)

const fullReceiptPrefix = "kesr2"

// A FullReceipt is a [Receipt] that binds its coin to its payment's id. With attestations it is a proof of payment.
// Of a payment in format 3 it shows no input and no other output.
type FullReceipt struct {
	Network      money.Network
	Excerpt      money.Excerpt
	Attestations []money.Attestation
}

// FullReceipt returns that of the first payee, if the payment is in format 3. With it a payee can prove the payment by itself.
func (p Payment) FullReceipt() (FullReceipt, bool) {
	r, found := p.Receipt()
	if !found || p.Format == money.Format1 {
		return FullReceipt{}, false
	}
	return fullReceiptOf(p.Payment, int(r.Coin.Index)), true
}

func fullReceiptOf(p money.Payment, output int) FullReceipt {
	return FullReceipt{Network: p.Network, Excerpt: p.Excerpts(output, output+1)[0]}
}

// Receipt returns the short receipt for the same coin.
func (f FullReceipt) Receipt() Receipt { return Receipt{f.Excerpt.Ref(), f.Excerpt.Coin(f.Network)} }

// String returns the receipt as one word.
func (f FullReceipt) String() string {
	return checkedWord(fullReceiptPrefix, must(binary.Append(f.Excerpt.Append(f.Network[:]), binary.BigEndian, f.Attestations)))
}

// ParseFullReceipt is the inverse of [FullReceipt.String]. It ignores all that [CleanWord] drops.
func ParseFullReceipt(text string) (f FullReceipt, _ error) {
	raw := parseCheckedWord(fullReceiptPrefix, CleanWord(text))
	excerpt, rest, err := money.CutExcerpt(raw[copy(f.Network[:], raw):])
	size := binary.Size(money.Attestation{})
	if err != nil || len(rest)%size != 0 || len(rest)/size > money.Sites {
		return FullReceipt{}, errNotAWord("a full receipt", fullReceiptPrefix)
	}
	f.Excerpt, f.Attestations = excerpt, make([]money.Attestation, len(rest)/size)
	must(binary.Decode(rest, binary.BigEndian, f.Attestations))
	return f, nil
}

// Verify returns the coin that the receipt proves to have been paid. It needs no cluster, and cannot tell whether the coin is still unspent.
func (f FullReceipt) Verify(keys *money.ProofKeys) (money.Coin, error) {
	if f.Network != keys.Network {
		return money.Coin{}, fmt.Errorf("the receipt is of network %s, and the keys are of %s", f.Network, keys.Network)
	}
	if len(f.Attestations) == 0 {
		return money.Coin{}, errors.New(`the receipt has no signatures: its payer or payee gets them with "kestrel wallet prove"`)
	}
	if err := keys.Verify(f.Excerpt.Ref(), f.Attestations); err != nil {
		return money.Coin{}, err
	}
	return f.Excerpt.Coin(f.Network), nil
}

// A Prover is a [Cluster] that gives proofs, as a [client.Client] does.
type Prover interface {
	Proofs(ctx context.Context, refs ...money.Ref) ([][]money.Attestation, error)
}

// ErrShowsAll means that a payment is in format 1, whose proof would show more than its one payee.
var ErrShowsAll = errors.New("the payment is in the first format, so its proof would show all its inputs, its change and any other payees")

// Prove returns a proof of the payment that a receipt is for. The receipt is a full one of anybody's, or a short one of a
// payment that this wallet has made. Unless showAll is set, a short receipt of a payment in format 1 gives [ErrShowsAll].
func (w *Wallet) Prove(ctx context.Context, c Cluster, receipt string, showAll bool) (FullReceipt, error) {
	f, err := w.fillOut(receipt, showAll)
	if err := cmp.Or(err, w.checkNetwork(c)); err != nil {
		return FullReceipt{}, err
	}
	prover, proves := c.(Prover)
	if !proves || c.Info().Format == money.Format1 {
		return FullReceipt{}, errOldFormat
	}
	// A replica knows of a confirmation a little after the payer does, so it is worth asking again, but only if there is one.
	refs, isShort := []money.Ref{f.Excerpt.Ref()}, func(a []money.Attestation) bool { return len(a) < money.ProofSites }
	results, err := outcomes(ctx, c, refs, isUnanswered)
	if err != nil {
		return FullReceipt{}, passing(err)
	}
	if err := fmt.Errorf("there is nothing to prove: the answer for the payment is %q", results[0]); results[0].WorthRetrying() {
		return FullReceipt{}, passing(err)
	} else if !results[0].Confirmed() {
		return FullReceipt{}, err
	}
	proofs, err := patiently(ctx, prover.Proofs, refs, isShort)
	if err != nil || isShort(proofs[0]) {
		return FullReceipt{}, passing(errors.Join(errors.New("too few sites have signed for the payment: try again"), err))
	}
	f.Attestations = proofs[0]
	return f, nil
}

var errOldFormat = errors.New(`the cluster cannot do that until its operator has upgraded it, and run "kestrel upgrade finalise"`)

func (w *Wallet) fillOut(receipt string, showAll bool) (FullReceipt, error) {
	r, err := ParseReceipt(receipt)
	if err != nil {
		return FullReceipt{}, invalid(err)
	} else if r.Ref.ID(w.store.genesis.Network) != r.Coin.Payment {
		return FullReceipt{}, errOtherNetwork
	}
	if f, err := ParseFullReceipt(receipt); err == nil {
		return f, nil
	}
	found, err := list(w, func(a account) []FullReceipt {
		s, found := a.payment(r.Ref)
		if !found { // an order is saved under the expiry of its first copy
			s, found = a.findPayment(func(ref money.Ref) bool { return ref.Digest == r.Ref.Digest })
		}
		if !found || int(r.Coin.Index) >= len(s.decode().Outputs) {
			return nil
		}
		return []FullReceipt{fullReceiptOf(s.decode().Payment, int(r.Coin.Index))}
	})
	switch {
	case err != nil:
		return FullReceipt{}, err
	case len(found) == 0 || found[0].Receipt() != r:
		return FullReceipt{}, notFound(fmt.Errorf("this wallet made no such payment: a payee needs the full receipt, which begins with %q", fullReceiptPrefix))
	case found[0].Excerpt.ShowsAll() && !showAll:
		return FullReceipt{}, ErrShowsAll
	}
	return found[0], nil
}
