package wallet

import (
	"cmp"
	"context"
	"slices"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

// A receipt that another provider delivers names only an address, and an address follows from its owner's name but not the other way round.
// So a store whose service takes deliveries keeps an index. A row that is missing only delays a receipt, which is handed in until it is taken.

// indexedAtOnce keeps each change short, since it holds up all others.
const indexedAtOnce = 250

// addressKey has the address as text, since [Salvage] takes what comes before a zero byte for an owner's name.
func addressKey(address money.Owner) []byte {
	return append([]byte{addressTable}, address.String()...)
}

func (a account) indexAddress(address money.Owner) { a.tx.Set(addressKey(address), []byte(a.name)) }

// indexOwners saves the addresses of some wallets.
func (s *Store) indexOwners(wallets []*Wallet) error {
	return forEach(maxParallel, slices.Collect(slices.Chunk(wallets, indexedAtOnce)), func(some []*Wallet) error {
		return s.db.Update(func(tx *kv.Tx) error {
			for _, w := range some {
				a := s.account(tx, w.name)
				if o, _ := a.owner(); !o.Indexed {
					o.Indexed = true
					a.setOwner(o)
					a.indexAddress(w.Address())
				}
			}
			return nil
		})
	})
}

// IndexOwners lets [Store.TakeDelivered] find the owners that were added while no service took deliveries. Other calls go on meanwhile.
func (s *Store) IndexOwners(ctx context.Context) error {
	for after, more := "", true; more; {
		var lacking []added
		err := s.db.View(func(tx *kv.Tx) error {
			read := 0
			for key, row := range tx.Ascend([]byte{ownerTable}, append([]byte(after), 1)) {
				var o owner
				after = ownerInKey(key)
				if decodeRow(row, &o); !o.Indexed {
					lacking = append(lacking, added{name: after, device: o.Device})
				}
				if read++; read == MaxLines {
					break
				}
			}
			more = read == MaxLines
			return nil
		})
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if err := s.indexOwners(s.walletsOf(lacking)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) walletsOf(owners []added) []*Wallet {
	return mapAll(owners, func(o added) *Wallet { return s.wallet(o.name, o.device) })
}
