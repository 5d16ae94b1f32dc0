package drill

import (
	"context"
	"maps"
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/clients"
	"kestrel.example/kestrel/money"
)

// books are what follows from the payments that the restored cluster confirms.
type books struct {
	// made has every output of any payment, and spent every input, with whether a confirmed payment has it.
	made, spent map[money.Coin]bool
	supply      uint64
	coins       int64
	repeats     []repeat
}

// A repeat is a payment from before the restore, and the answer that it must get if it is sent again.
type repeat struct {
	raw    []byte
	reason api.Reason
}

func (b *books) enter(raw []byte, confirmed bool, r *Result) {
	var p money.Payment
	ref, _ := p.Decode(raw) // as it did when it was sent
	id := ref.ID(p.Network)
	for _, coin := range p.Inputs {
		if confirmed && b.spent[coin] {
			r.wrong("%s spends a coin that another confirmed payment has spent", id)
		}
		b.spent[coin] = b.spent[coin] || confirmed
	}
	for i := range p.Outputs {
		if coin := p.Coin(id, i); confirmed || coin.KeyVersion == money.FirstKeyVersion && coin.Value <= money.MaxValue {
			b.made[coin] = confirmed
		}
	}
	if !confirmed {
		return
	}
	if b.coins += int64(len(p.Outputs) - len(p.Inputs)); p.Kind == money.Mint {
		b.supply += p.Amount
	} else if p.Kind == money.Redeem {
		b.supply -= p.Amount
	}
}

// repeat sends every lost payment again, and some that stand. None may take effect now.
func (b *books) repeat(ctx context.Context, provider *client.Client, r *Result) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	results := make([]chan client.Result, len(b.repeats))
	for i, again := range b.repeats {
		results[i] = make(chan client.Result, 1)
		if err := provider.Send(client.Request{Payment: again.raw, Done: func(result client.Result) { results[i] <- result }}); err != nil {
			return err
		}
	}
	for i, again := range b.repeats {
		select {
		case result := <-results[i]:
			if result.Reason != again.reason {
				r.wrong("a payment whose outcome is %v was sent again, and is %s", again.reason, result)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// compare looks up the coins, and takes an audit. An input that nothing confirmed spends, and that no payment makes, may be a funded coin or an invented one, so it is only counted.
func (b *books) compare(ctx context.Context, provider, auditor *client.Client, r *Result) error {
	coins := slices.Collect(maps.Keys(b.made))
	for coin, spent := range b.spent {
		if made, known := b.made[coin]; spent && !known {
			coins = append(coins, coin)
		} else if spent && !made {
			r.wrong("a confirmed payment spends an output of %s, which is not confirmed", coin.Payment)
		}
	}
	unspent, err := askAll(ctx, coins, func(ctx context.Context, coins []money.Coin) ([]bool, error) {
		return clients.Unspent(ctx, provider, coins...)
	})
	if err != nil {
		return err
	}
	for i, coin := range coins {
		if want := b.made[coin] && !b.spent[coin]; unspent[i] != want {
			r.wrong("output %d of %s is unspent: %t, where the payments' outcomes say %t", coin.Index, coin.Payment, unspent[i], want)
		}
	}
	audit, err := clients.Insist(ctx, patience, auditor.Audit)
	if err != nil {
		return err
	}
	totals, err := clients.Totals(audit)
	if r.AuditBalanced = audit.Balanced; err != nil || !audit.Balanced || totals.Unspent != b.supply || totals.Coins != b.coins {
		r.wrong("the audit finds %s in %d coins, where the payments' outcomes make %d in %d", audit.UnspentValue, audit.Coins, b.supply, b.coins)
	}
	return nil
}
