package wallet

import (
	"context"
	"errors"
	"fmt"

	"kestrel.example/kestrel/api/walletapi"
)

// Controls are a bank's limits on one owner. They are checked in the commit that would break them, so no call can slip past.
type Controls struct {
	// Frozen keeps the owner from beginning a payment, or submitting an order. Those that have begun go on, and it still receives.
	Frozen bool `json:"frozen,omitempty"`
	// MaxHolding, if set, refuses a receipt that would bring what the owner holds above it. Its own money can always come back.
	MaxHolding *uint64 `json:"max_holding,omitempty"`
}

// Controls returns the wallet's.
func (w *Wallet) Controls() (Controls, error) { return read(w, account.controls) }

// ChangeControls returns them as they then stand.
func (w *Wallet) ChangeControls(change func(*Controls)) (now Controls, _ error) {
	defer w.store.fence.owed.Store(true) // so that a copy which lacks them is stale
	err := w.update(func(a account) error {
		o, _ := a.owner()
		change(&o.Controls)
		now = o.Controls
		a.setOwner(o)
		return nil
	})
	return now, err
}

// Refusing makes [Wallet.Take] keep a coin only as one of the [Wallet.Refunds], whatever the owner's limit. Nobody but its payee can send a coin back.
func Refusing() PayOption { return func(o *payOptions) { o.refusing = true } }

const refusedMark = "the receipt was refused"

func (a account) controls() Controls {
	o, _ := a.owner()
	return o.Controls
}

var errFrozen = errors.New("the owner is frozen, and begins no payment until its bank has thawed it")

func (a account) checkNotFrozen() error {
	if a.controls().Frozen {
		return errFrozen
	}
	return nil
}

// checkLimit counts the inputs of pending payments, which may come back.
func (a account) checkLimit(value uint64) error {
	b, limit := a.balance(), a.controls().MaxHolding
	if held := b.Spendable + b.Reserved; limit != nil && held+value > *limit {
		return fmt.Errorf("the owner holds %d and may hold %d, which leaves no room for %d: make room and try again, or refuse the receipt and return it", held, *limit, value)
	}
	return nil
}

func controlsMessage(c Controls) *walletapi.Controls {
	return &walletapi.Controls{Frozen: c.Frozen, MaxHolding: c.MaxHolding}
}

func (h handler) setControls(ctx context.Context, w *Wallet, in *walletapi.SetControlsRequest) (*walletapi.SetControlsResponse, error) {
	if in.Unlimited && in.MaxHolding != nil || !in.Unlimited && in.MaxHolding == nil && in.Frozen == nil {
		return nil, invalid(errors.New("give frozen, or one of maxHolding and unlimited, or both"))
	}
	now, err := w.ChangeControls(func(c *Controls) {
		if in.Frozen != nil {
			c.Frozen = *in.Frozen
		}
		if in.MaxHolding != nil || in.Unlimited {
			c.MaxHolding = in.MaxHolding
		}
	})
	if err == nil {
		if err = w.takeTurnSoon(ctx, h.cluster); err != nil { // without which a copy from before could go on, and pay
			err = fmt.Errorf("the controls hold in this copy of the wallet, but may not in another: %w", err)
		}
	}
	return &walletapi.SetControlsResponse{Controls: controlsMessage(now)}, err
}
