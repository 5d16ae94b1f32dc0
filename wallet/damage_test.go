package wallet_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	bolt "go.etcd.io/bbolt"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A history is a closed wallet that has done a little of everything, and has left a payment pending.
type history struct {
	ledger       *ledger
	path, mirror string
	files, older map[string][]byte // as they are now, and as they were half way
	books        string
	address      money.Owner
	pending      wallet.Payment
	request      wallet.Request // someone else's, which it has paid
	receipts     []wallet.Receipt
	resetTurns   func(uint64) // as each trial lays the same files again
}

func newHistory(t testing.TB, withMirror bool) *history {
	h, ctx := &history{ledger: newLedger()}, t.Context()
	if withMirror {
		h.mirror = filepath.Join(t.TempDir(), "mirror")
	}
	l, w := h.ledger, createWith(t, phrase, wallet.Options{Mirror: h.mirror})
	h.path, h.address = w.path, w.Address()
	for i := range 30 {
		request := must(w.NewRequest(fmt.Sprint(i), 100, time.Now().Add(24*time.Hour)))
		if i == 15 {
			h.older = h.read()
		}
		h.receipts = append(h.receipts, l.give(request.To, 1, 100+uint64(i/29))...) // the last is a mismatch
		w.Receive(ctx, l, h.receipts[i])
	}
	h.request = must(create(t).NewRequest("rent", 250, time.Now().Add(24*time.Hour)))
	must(w.PayRequest(ctx, l, h.request))
	l.before = func() error { return errLost }
	h.pending, _ = w.Pay(ctx, l, stranger, 30)
	l.before = nil
	h.books = must(booksOf(w))
	check(w.Close())
	h.files, h.resetTurns = h.read(), l.turns.BackUp()
	return h
}

func (h *history) read() map[string][]byte {
	files := map[string][]byte{h.path: must(os.ReadFile(h.path))}
	if h.mirror != "" {
		files[h.mirror] = must(os.ReadFile(h.mirror))
	}
	return files
}

// booksOf returns all that a wallet shows.
func booksOf(w wallet.Handle) (string, error) {
	balance, err1 := w.Balance()
	payments, err2 := w.Payments()
	requests, err3 := w.Requests()
	receipts, err4 := w.Receipts()
	refunds, err5 := refundsInFile(w)
	for i := range payments {
		payments[i].Saved = payments[i].Saved.UTC()
	}
	return fmt.Sprint(w.Address(), balance, payments, requests, receipts, len(refunds)), errors.Join(err1, err2, err3, err4, err5)
}

// onlyOne is a ledger that reports any payment but one, and settles none.
type onlyOne struct {
	*ledger
	t       *testing.T
	allowed money.Ref
}

func (o onlyOne) Submit(_ context.Context, raw []byte) (client.Result, error) {
	var p money.Payment
	if ref, err := p.Decode(raw); err != nil || ref != o.allowed {
		o.t.Errorf("it signed and sent %+v", p)
	}
	return client.Result{}, errLost
}

// A harm is one change to a file.
type harm struct {
	kind         uint8
	page, offset uint16
	bytes        []byte
}

func (h harm) apply(sound, older []byte) []byte {
	file, size := bytes.Clone(sound), os.Getpagesize()
	at := (int(h.page)*size + int(h.offset)%size) % len(file)
	page := at - at%size
	switch h.kind % 6 {
	case 0:
		for i := range min(len(h.bytes), len(file)-at) {
			file[at+i] ^= h.bytes[i]
		}
	case 1:
		copy(file[at:], h.bytes)
	case 2:
		file = file[:at]
	case 3: // a write that was lost
		copy(file[page:page+size], older[min(page, len(older)):])
	case 4: // a write that went to the wrong page
		copy(file[page:page+size], sound[int(h.offset)*size%len(file):])
	case 5:
		clear(file[at : page+size])
	}
	return file
}

// judge harms one file. Whatever then opens must show exactly what the sound wallet showed, and sign
// nothing new. Whatever refuses must name a remedy, and the file that was not harmed must have everything.
func (h *history) judge(t *testing.T, target string, harm harm) (noticed bool) {
	lay := func() {
		h.resetTurns(0)
		onAnotherMachine()
		for path, content := range h.files {
			if path == target {
				content = harm.apply(content, h.older[path])
			}
			removeAll(filepath.Join(filepath.Dir(path), "*")) // and so whatever an earlier mend has left
			check(os.WriteFile(path, content, 0o600))
		}
	}
	lay()
	fresh := filepath.Join(filepath.Dir(h.path), "fresh")
	defer os.Remove(fresh)
	whole := func(s *wallet.Store, err error) bool {
		if err != nil {
			if !errors.Is(err, wallet.ErrDamaged) || !strings.Contains(err.Error(), "restore") {
				t.Errorf("%+v: the error names no remedy: %v", harm, err)
			}
			return false
		}
		defer s.Close()
		w, l := must(s.Wallet(wallet.DefaultOwner)), onlyOne{h.ledger, t, h.pending.Ref()}
		if books, err := booksOf(w); books != h.books {
			t.Errorf("%+v: it opened, and shows %s (%v)", harm, books, err)
		}
		must(w.PayRequest(t.Context(), l, h.request))
		wantErrorIs(t, errorOf(w.Receive(t.Context(), l, h.receipts[int(harm.offset)%len(h.receipts)])), wallet.ErrReceived)
		wantErrorIs(t, w.Resume(t.Context(), l), errLost)
		check(s.Verify())
		return true
	}
	restore := func() bool { return whole(wallet.Restore(fresh, phrase, wallet.Options{Mirror: h.mirror})) }
	opens := func() bool {
		s, err := wallet.Open(h.path, wallet.Options{})
		if errors.Is(err, wallet.ErrMended) && !(whole(wallet.Open(h.path, wallet.Options{})) && restore() && os.Remove(fresh) == nil) {
			t.Errorf("%+v: it is not whole after %v", harm, err)
		}
		return whole(s, err)
	}
	noticed = !opens()
	if target == h.mirror {
		lay() // since opening has written to the mirror
		return !restore()
	}
	if h.mirror != "" && !restore() {
		t.Errorf("%+v: harm to the store has spread to the mirror", harm)
	}
	return noticed
}

type target struct {
	*history
	file string
}

func targets(t testing.TB) []target {
	alone, both := newHistory(t, false), newHistory(t, true)
	return []target{{alone, alone.path}, {both, both.path}, {both, both.mirror}}
}

// keepFilesInMemory does so if the system can. An input syncs dozens of times, and the fuzzer takes one that a busy disk holds up for hung.
func keepFilesInMemory(f *testing.F) {
	dir, err := os.MkdirTemp("/dev/shm", "kestrel-fuzz")
	if err != nil {
		return
	}
	f.Cleanup(func() { os.RemoveAll(dir) })
	for _, variable := range []string{"TMPDIR", "GOTMPDIR", "XDG_CACHE_HOME"} {
		f.Setenv(variable, dir)
	}
}

func FuzzChangedFilesCauseNoWrongPaymentAndNoSilentLoss(f *testing.F) {
	keepFilesInMemory(f)
	all := targets(f)
	for i := range uint8(18) {
		f.Add(i, i/3, uint16(i), uint16(10), []byte{1})
	}
	f.Fuzz(func(t *testing.T, which, kind uint8, page, offset uint16, bytes []byte) {
		target := all[int(which)%len(all)]
		target.judge(t, target.file, harm{kind, page, offset, bytes})
	})
}

// bbolt would follow such a page until the stack overflowed.
func TestPageThatIsItsOwnChildIsAnError(t *testing.T) {
	h := newHistory(t, false)
	var root uint64
	db := must(bolt.Open(h.path, 0o600, nil))
	db.View(func(tx *bolt.Tx) error { root = uint64(tx.Bucket([]byte("data")).Root()); return nil })
	check(db.Close())
	if !h.judge(t, h.path, harm{kind: 1, page: uint16(root), offset: 24, bytes: []byte{byte(root)}}) {
		t.Error("it was not noticed")
	}
}

// Searches still work if a branch's first key is made lower, but bbolt's next write to that child would list it twice.
func TestBranchKeyThatIsTooLowIsAnError(t *testing.T) {
	h := newHistory(t, false)
	var root int
	db := must(bolt.Open(h.path, 0o600, nil))
	db.View(func(tx *bolt.Tx) error { root = int(tx.Bucket([]byte("data")).Root()); return nil })
	check(db.Close())
	const firstElement = 16
	firstKey := firstElement + binary.NativeEndian.Uint32(h.files[h.path][root*os.Getpagesize()+firstElement:])
	if !h.judge(t, h.path, harm{kind: 1, page: uint16(root), offset: uint16(firstKey), bytes: []byte("0")}) {
		t.Error("it was not noticed")
	}
}

// rowsOf returns the sealed rows of a store, which may be open.
func rowsOf(t *testing.T, content []byte) map[string][]byte {
	rows, path := map[string][]byte{}, filepath.Join(t.TempDir(), "copy")
	check(os.WriteFile(path, content, 0o600))
	editFile(path, func(data, _ *bolt.Bucket) {
		data.ForEach(func(key, sealed []byte) error { rows[string(key)] = bytes.Clone(sealed); return nil })
	})
	return rows
}

func TestRowThatIsRemovedMovedOrPutBackIsNoticed(t *testing.T) {
	h := newHistory(t, false)
	rows, older := rowsOf(t, h.files[h.path]), rowsOf(t, h.older[h.path])
	try := func(key string, sealed []byte) {
		check(os.WriteFile(h.path, h.files[h.path], 0o600))
		editFile(h.path, func(data, _ *bolt.Bucket) {
			if check(data.Delete([]byte(key))); sealed != nil {
				check(data.Put([]byte(key), sealed))
			}
		})
		s, err := wallet.Open(h.path, wallet.Options{})
		if wantErrorIs(t, err, wallet.ErrDamaged); err == nil {
			s.Close()
		}
	}
	tables := map[byte]bool{}
	for key, sealed := range rows {
		if !tables[key[0]] {
			tables[key[0]] = true
			try(key, nil)
			try(key+"x", sealed)
		}
	}
	for key, sealed := range older {
		if !bytes.Equal(rows[key], sealed) {
			try(key, sealed)
		}
	}
}

// overwrite changes a file in place, as another process can while the wallet has it open.
func overwrite(path string, old, new []byte) {
	content, file := must(os.ReadFile(path)), must(os.OpenFile(path, os.O_WRONLY, 0))
	if !bytes.Contains(content, old) || len(old) != len(new) {
		panic("there is nothing to overwrite")
	}
	must(file.Write(bytes.ReplaceAll(content, old, new)))
	check(file.Close())
}

func TestRowThatIsPutBackWhileTheStoreIsOpenIsNotActedOn(t *testing.T) {
	l, w := newLedger(), create(t)
	balance := func() []byte { return rowsOf(t, must(os.ReadFile(w.path)))[string(keyOf('b'))] }
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	old := balance()
	w.receiveAll(t, l, l.give(w.Address(), 1, 100))
	overwrite(w.path, balance(), old)
	wantErrorIs(t, errorOf(w.Pay(t.Context(), onlyOne{l, t, money.Ref{}}, stranger, 1)), wallet.ErrDamaged)
}

func TestRunningWalletFindsDamageToItsMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, w := newLedger(), mirrored(t)
		w.receiveAll(t, l, l.give(w.Address(), 1, 100))
		db := must(bolt.Open(copyOf(t, w.store.Mirror()), 0o600, nil))
		db.View(func(tx *bolt.Tx) error {
			_, first := tx.Bucket([]byte("log")).Cursor().First()
			overwrite(w.store.Mirror(), first, make([]byte, len(first)))
			return nil
		})
		check(db.Close())
		ctx, stop := context.WithTimeout(t.Context(), 61*time.Minute)
		defer stop()
		var reported error
		w.store.Maintain(ctx, l, func(err error) { reported = err; stop() })
		wantErrorIs(t, reported, wallet.ErrDamaged)
		wantErrorIs(t, errorOf(w.Pay(t.Context(), l, stranger, 1)), wallet.ErrDamaged)
	})
}

// nextRecord returns the number that a short mirror's next record will have.
func nextRecord(t *testing.T, w testWallet) (number byte) {
	db := must(bolt.Open(copyOf(t, w.store.Mirror()), 0o600, &bolt.Options{ReadOnly: true}))
	defer db.Close()
	check(db.View(func(tx *bolt.Tx) error {
		last, _ := tx.Bucket([]byte("log")).Cursor().Last()
		number = last[7] + 1
		return nil
	}))
	return number
}

func salvageAfterBadRecords(t *testing.T, spareToo bool, wantLost uint64) {
	l, w := newLedger(), mirrored(t)
	receipts := l.give(w.Address(), 50, 10)
	var records []byte
	for _, r := range receipts {
		records = append(records, nextRecord(t, w))
		must(w.Receive(t.Context(), l, r))
	}
	saving := nextRecord(t, w)
	must(w.Pay(t.Context(), l, stranger, 25))
	mirror, path := w.store.Mirror(), filepath.Join(t.TempDir(), "new")
	check(w.Close())
	db := must(bolt.Open(copyOf(t, mirror), 0o600, nil))
	db.View(func(tx *bolt.Tx) error {
		for _, number := range []byte{1, records[0], records[28], saving} { // its network, a coin that is spent, one that is not, and the payment's saving, which has a spare
			record := tx.Bucket([]byte("log")).Get([]byte{7: number})
			overwrite(mirror, record, make([]byte, len(record)))
		}
		if spare := tx.Bucket([]byte("spare")).Get([]byte{7: saving, 8: 0}); spareToo {
			overwrite(mirror, spare, make([]byte, len(spare)))
		}
		return nil
	})
	check(db.Close())
	wantErrorIs(t, errorOf(wallet.Restore(path, phrase, wallet.Options{Mirror: mirror})), wallet.ErrDamaged)
	_, _, err := wallet.Salvage(path, wallet.NewPhrase(), mirror, network, issuer, wallet.Options{})
	wantError(t, err, "recovery phrase is wrong")

	s, lost, err := wallet.Salvage(path, phrase, mirror, network, issuer, wallet.Options{Mirror: mirror + ".new"})
	w = adopt(t, path, must(s, err))
	if b := must(w.Balance()); lost != wantLost || b.Spendable != 465 || b.Stale != wallet.Salvaged {
		t.Errorf("%d records are lost, and it has %+v", lost, b)
	}
	for _, r := range receipts {
		if _, err := w.Receive(t.Context(), l, r); err == nil || errors.Is(err, wallet.ErrDoubtful) != (r == receipts[28]) {
			t.Errorf("showing a receipt again: %v", err)
		}
	}
	check(w.Accept())
	wantBalance(t, l, w, 475)
}

// Bug 5000. Such a table could still be read, so the wallet opened, and its first write failed.
func TestATableThatHasLostItsFlagIsNoticedAtTheOpening(t *testing.T) {
	h, size, noticed := newHistory(t, true), os.Getpagesize(), 0
	for page, content := range slices.Collect(slices.Chunk(h.files[h.path], size)) {
		for element := 0; element < 5 && bytes.Contains(content, []byte("recent")); element++ {
			if h.judge(t, h.path, harm{kind: 1, page: uint16(page), offset: uint16(16 + 16*element), bytes: []byte{0}}) {
				noticed++
			}
		}
	}
	if noticed < 5 {
		t.Errorf("the harm was noticed in only %d of the five tables", noticed)
	}
}
