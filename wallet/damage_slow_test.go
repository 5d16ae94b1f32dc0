//go:build long || tooling

package wallet_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

func TestLastCommitSurvivesDamageToEitherMetaPage(t *testing.T) {
	for _, target := range targets(t) {
		for page := range uint16(2) {
			if target.judge(t, target.file, harm{page: page, offset: 64, bytes: []byte{1}}) {
				t.Error("the other meta page should have served")
			}
		}
	}
}

func TestRowThatIsChangedWhileTheStoreIsOpenIsNotActedOn(t *testing.T) {
	flipLast := func(b []byte) []byte { return append(bytes.Clone(b[:len(b)-1]), b[len(b)-1]^1) }
	for _, table := range []byte("ac") { // the record of a request that it has paid, and of each coin that it has taken
		for name, change := range map[string]func(key, sealed []byte) []byte{
			"hidden":  func(key, sealed []byte) []byte { return append(flipLast(key), sealed...) },
			"damaged": func(key, sealed []byte) []byte { return append(key, flipLast(sealed)...) },
		} {
			t.Run(string(table)+" "+name, func(t *testing.T) {
				h := newHistory(t, true)
				w, l := open(t, h.path), onlyOne{h.ledger, t, money.Ref{}}
				for key, sealed := range rowsOf(t, h.files[h.path]) {
					if key[0] == table {
						overwrite(h.path, append([]byte(key), sealed...), change([]byte(key), sealed))
					}
				}
				if table == 'a' {
					wantErrorIs(t, errorOf(w.PayRequest(t.Context(), l, h.request)), wallet.ErrDamaged)
				} else {
					wantErrorIs(t, errorOf(w.Receive(t.Context(), l, h.receipts[29])), wallet.ErrDamaged)
				}
				wantErrorIs(t, w.store.Verify(), wallet.ErrDamaged)
				check(w.Close())
				if books := must(booksOf(restore(t, h.mirror))); books != h.books {
					t.Errorf("the mirror restores %s", books)
				}
			})
		}
	}
}

func TestOpenStoreNoticesThatAFileWasOverwritten(t *testing.T) {
	for i := range 4 {
		h := newHistory(t, true)
		w, path := open(t, h.path), []string{h.path, h.mirror}[i%2]
		check(os.WriteFile(path, h.older[path][:len(h.older[path])*(i/2)], 0o600)) // with nothing, or with an old copy
		if _, err := w.Pay(t.Context(), onlyOne{h.ledger, t, money.Ref{}}, stranger, 1); err == nil || errors.Is(err, wallet.ErrPending) {
			t.Errorf("got %v", err)
		}
	}
}

// Each page in turn is wiped. That may lose coins whose receipts can be shown again, and nothing else.
func TestSalvageAndTheReceiptsRecoverEverythingAfterOneLostPage(t *testing.T) {
	for _, target := range targets(t)[1:] {
		sound := target.files[target.file]
		for page := range uint16(len(sound) / os.Getpagesize()) {
			l, ctx := newLedger(), t.Context()
			l.unspent, l.outcomes = maps.Clone(target.ledger.unspent), maps.Clone(target.ledger.outcomes)
			l.turns = target.ledger.turns
			target.resetTurns(0)
			damaged, path := filepath.Join(t.TempDir(), "damaged"), filepath.Join(t.TempDir(), "new")
			check(os.WriteFile(damaged, harm{kind: 5, page: page}.apply(sound, nil), 0o600))
			s, _, err := wallet.Salvage(path, phrase, damaged, network, issuer, wallet.Options{})
			w := adopt(t, path, must(s, err))
			w.Resume(ctx, onlyOne{l, t, money.Ref{}})
			claim := must(w.store.ClaimTurn()).Turn
			keptTurn := w.store.IsConverted() && claim != nil && must(l.Advance(ctx, claim)).Verdict == turn.Won
			wantErrorIs(t, errorOf(w.Pay(ctx, l, stranger, 1)), wallet.ErrStale)
			wantErrorIs(t, w.Check(ctx, l), wallet.ErrStale)
			check(w.Accept())
			if err := w.Resume(ctx, l); keptTurn {
				check(err)
			} else if err != nil { // it has lost its last turn with the page, or that the last marks are its own, and so cannot tell that no other copy has gone further
				wantError(t, err, "an old copy of the wallet made it")
				l.elapsed = window
				check(w.Resume(ctx, l))
			}
			for i, r := range target.receipts {
				w.NewRequest(fmt.Sprint(i), 100, time.Now().Add(time.Hour))
				w.Receive(ctx, l, r)
			}
			wantBalance(t, l, w, 3001-250-heldBy(l, stranger))
		}
	}
}

func TestSalvageTakesWhatFollowsABadRecord(t *testing.T) {
	salvageAfterBadRecords(t, false, 3)
	salvageAfterBadRecords(t, true, 4)
}
