//go:build long || tooling

package wallet_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestWalletSignsNoPaymentThatWasWrittenIntoItsFile(t *testing.T) {
	l, thief := newLedger(), money.GenerateKey().Owner()
	w, options := guarded(t)
	receipts := l.give(w.Address(), 10, 100_000) // which the thief has seen
	w.receiveAll(t, l, receipts)
	check(w.Close())

	editFile(w.path, func(data, _ *bolt.Bucket) {
		p := money.Payment{Network: network, Expiry: l.Info().Expiry(), Outputs: []money.Output{{Owner: thief}}}
		for _, r := range receipts {
			coin := r.Coin
			p.Inputs, p.Outputs[0].Value = append(p.Inputs, coin), p.Outputs[0].Value+coin.Value
		}
		ref := p.Ref()
		expiry := binary.BigEndian.AppendUint64(nil, uint64(ref.Expiry))
		check(data.Put(keyOf('p', expiry, ref.Digest[:]), must(json.Marshal(map[string]any{"ref": ref, "bytes": p.Encode(), "reason": api.Reason_REASON_UNDECIDED}))))
		check(data.Put(keyOf('q', ref.Digest[:], expiry), must(json.Marshal(ref))))
	})

	if s, err := wallet.Open(w.path, options); err == nil {
		ctx, stop := context.WithTimeout(t.Context(), time.Second)
		defer stop()
		s.Maintain(ctx, l, func(err error) { t.Log(err) })
		t.Logf("the wallet shows %+v", must(adopt(t, w.path, s).Balance()))
	}
	if stolen := heldBy(l, thief); stolen > 0 {
		t.Errorf("someone without the passphrase, the phrase or the mirror has taken %d of 1000000", stolen)
	}
}

// The store is sound all along, and could have written a good mirror if it had known.
func TestDamageToTheMirrorIsNoticedOrSurvived(t *testing.T) {
	l, w := newLedger(), mirrored(t)
	mirror := w.store.Mirror()
	must(w.NewRequest("never paid", 1, time.Now())) // record 2
	for _, r := range l.give(w.Address(), 200, 10) {
		must(w.Receive(t.Context(), l, r))
	}
	check(w.Close())
	db := must(bolt.Open(mirror, 0o600, nil))
	check(db.Update(func(tx *bolt.Tx) error {
		log, second := tx.Bucket([]byte("log")), binary.BigEndian.AppendUint64(nil, 2)
		sealed := bytes.Clone(log.Get(second))
		sealed[40] ^= 1
		return log.Put(second, sealed)
	}))
	check(db.Close())

	s, err := wallet.Open(w.path, wallet.Options{})
	if err != nil {
		return
	}
	err = adopt(t, w.path, s).Check(t.Context(), l)
	if check(s.Close()); err != nil {
		return
	}
	if _, err := wallet.Restore(filepath.Join(t.TempDir(), "new"), phrase, wallet.Options{Mirror: mirror}); err != nil {
		t.Error("Open and Check found nothing wrong, and now none of the 200 coins can be restored: ", err)
	}
}

func TestRestoreNeverStopsShortInSilence(t *testing.T) {
	for name, damage := range map[string]func(mirror string){
		"one bit of the count of records": func(mirror string) {
			db := must(bolt.Open(mirror, 0o600, nil))
			check(db.Update(func(tx *bolt.Tx) error {
				head := tx.Bucket([]byte("head"))
				sealed := bytes.Clone(head.Get([]byte("head")))
				sealed[24+len(`{"Last":{"Number":`)+1] ^= 4 // from 141 to 101
				return head.Put([]byte("head"), sealed)
			}))
			check(db.Close())
		},
		"the last record": func(mirror string) {
			db := must(bolt.Open(mirror, 0o600, nil))
			check(db.Update(func(tx *bolt.Tx) error {
				log := tx.Bucket([]byte("log"))
				last, _ := log.Cursor().Last()
				return log.Delete(last)
			}))
			check(db.Close())
		},
		"one bit of the newer meta page": func(mirror string) {
			const txid = 16 + 48
			file, page := must(os.ReadFile(mirror)), os.Getpagesize()
			if binary.NativeEndian.Uint64(file[txid:]) > binary.NativeEndian.Uint64(file[page+txid:]) {
				page = 0
			}
			file[page+txid+8] ^= 1
			check(os.WriteFile(mirror, file, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, w := newLedger(), mirrored(t)
			mirror, path := w.store.Mirror(), filepath.Join(t.TempDir(), "new")
			for _, r := range l.give(w.Address(), 140, 10) {
				must(w.Receive(t.Context(), l, r))
			}
			check(w.Close())
			damage(mirror)
			if s, err := wallet.Restore(path, phrase, wallet.Options{Mirror: mirror}); err == nil {
				w = adopt(t, path, s)
				if err := w.Check(t.Context(), l); err == nil && must(w.Balance()).Coins != 140 {
					t.Errorf("Restore and Check succeed, with %d of 140 coins", must(w.Balance()).Coins)
				}
			}
		})
	}
}
