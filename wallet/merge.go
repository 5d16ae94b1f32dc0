package wallet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet/internal/kv"
)

const (
	// A wallet with more than mergeAboveCoins merges its smallest, down to
	// keptCoins. Those let as many payments be in flight at once.
	mergeAboveCoins = 256
	keptCoins       = 128

	// maxMaintained bounds the owners that are worked on at a time. A crash can leave thousands with a pending payment.
	maxMaintained = 1024

	maintainInterval = 200 * time.Millisecond
	// maintainTimeout keeps a wallet whose payment is stuck from holding its place for long.
	maintainTimeout = timing.Recover
	// verifyInterval is the longest that damage to a part of a file which is not in use goes unnoticed.
	verifyInterval = time.Hour
	// firstVerifyAfter is for a store that was too large to be checked when it was opened.
	firstVerifyAfter = 5 * time.Minute
)

var errNothingToMerge = errors.New("there is nothing to merge")

// Merge turns up to 1,024 of the smallest coins into one, if the wallet has more
// than a few hundred. It leaves those of a prepared order. It reports whether it merged any.
func (w *Wallet) Merge(ctx context.Context, c Cluster) (merged bool, _ error) {
	return w.merge(ctx, c, func(a account) []money.Coin {
		coins := a.balance().Coins
		if coins <= mergeAboveCoins || w.hasDevice() {
			return nil
		}
		return gather(without(a.held(clusterTime(c.Info())), a.smallest(spendableTable, 0)), min(coins-keptCoins+1, money.MaxInputs), money.MaxValue)
	})
}

func (w *Wallet) merge(ctx context.Context, c Cluster, choose func(account) []money.Coin) (merged bool, _ error) {
	p, err := w.send(ctx, c, func(a account) (saved, error) {
		p := w.toSelf(c.Info(), choose(a))
		if len(p.Outputs) >= len(p.Inputs) {
			return saved{}, errNothingToMerge
		}
		return w.reserve(a, p)
	})
	if errors.Is(err, errNothingToMerge) {
		return false, nil
	}
	if err == nil && !p.Result.Confirmed() {
		err = fmt.Errorf("a merge of small coins was %s", p.Result)
	}
	return err == nil, err
}

// toSelf returns a payment of some coins to the wallet's own address.
func (w *Wallet) toSelf(info client.Info, inputs []money.Coin) money.Payment {
	p := w.draft(info)
	p.Inputs = inputs
	for value := valueOf(inputs); value > 0; value -= min(value, money.MaxValue) {
		p.Outputs = append(p.Outputs, money.Output{KeyVersion: info.KeyVersion, Owner: w.Address(), Value: min(value, money.MaxValue)})
	}
	if len(inputs) > 0 {
		info.Steer(&p)
	}
	return p
}

// Maintain works in the background of a long-lived program, until ctx ends. For
// every wallet in the store, it finishes pending payments and merges small coins. It sends any mark that the store owes. Once
// an hour it calls [Store.Verify]. It passes each failure to report, and tries again later. Run one for each store.
func (s *Store) Maintain(ctx context.Context, c Cluster, report func(error)) {
	s.activity.takeTouched()
	var background sync.WaitGroup
	defer background.Wait()
	var reporting sync.Mutex
	complain := func(err error) {
		reporting.Lock()
		defer reporting.Unlock()
		if err != nil && ctx.Err() == nil {
			report(err)
		}
	}
	more := make(chan struct{}, 1)
	wake := func() {
		select {
		case more <- struct{}{}:
		default:
		}
	}
	background.Go(func() {
		complain(s.touchOwners(ctx))
		wake()
		s.verifyOften(ctx, complain)
	})
	background.Go(func() { s.keepFence(ctx, c, complain) })
	background.Go(func() { s.db.KeepSnapshots(ctx, complain) })
	var working sync.Map // the owners' names
	var workers errgroup.Group
	workers.SetLimit(maxMaintained)
	defer workers.Wait()
	for {
		select {
		case <-time.After(maintainInterval):
		case <-more:
		case <-ctx.Done():
			return
		}
		s.hear(c)
		for _, name := range s.activity.takeTouched() {
			if _, busy := working.LoadOrStore(name, true); busy {
				s.activity.touch(name)
				continue
			}
			workers.Go(func() error {
				merged, err := s.maintain(ctx, c, name)
				if working.Delete(name); err != nil {
					s.activity.touch(name)
					complain(fmt.Errorf("owner %q: %w", name, err))
				} else if merged {
					wake()
				}
				return nil
			})
		}
	}
}

// touchOwners finds those that have pending payments or open sales, and then those that have too many coins.
func (s *Store) touchOwners(ctx context.Context) error {
	return s.db.View(func(tx *kv.Tx) error {
		for _, table := range []byte{pendingTable, openSaleTable, balanceTable} {
			for key, row := range tx.Ascend([]byte{table}, nil) {
				var t totals
				if ctx.Err() != nil {
					break
				} else if table == balanceTable {
					decodeRow(row, &t)
				}
				if table != balanceTable || t.Coins > mergeAboveCoins {
					name, _, _ := strings.Cut(string(key[1:]), "\x00")
					s.activity.touch(name)
				}
			}
		}
		return nil
	})
}

func (s *Store) verifyOften(ctx context.Context, report func(error)) {
	wait := verifyInterval
	if s.db.IsLarge() {
		wait = firstVerifyAfter
	}
	for ; ; wait = verifyInterval {
		select {
		case <-time.After(wait):
			report(s.Verify())
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) maintain(ctx context.Context, c Cluster, name string) (merged bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, maintainTimeout)
	defer cancel()
	w, err := s.Wallet(name)
	if err != nil {
		return false, err
	}
	if err := w.Resume(ctx, c); err != nil {
		return false, err
	}
	if b, err := w.Balance(); err != nil || b.Coins <= mergeAboveCoins || b.Stale != NotStale {
		return false, err
	}
	return w.Merge(ctx, c)
}
