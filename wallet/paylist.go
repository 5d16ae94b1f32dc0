package wallet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// A list is paid in batches, each of which is one payment. The list's key is bound to all its payees, in any order, before any
// batch is paid. The batches follow from the sorted payees, and each is a [debt]. So a repeat finds the same batches.

const (
	// MaxPayees bounds a list that is paid.
	MaxPayees = 250_000
	// A batch leaves room in its payment for change, and for the most inputs and signatures. These are part of the stored format.
	batchPayees, batchBytes = 1000, 64 << 10
)

// A Payee is one line of a list.
type Payee struct {
	To        money.Owner
	Amount    uint64
	Reference string // for the payer's statement; it may be empty
}

// A PayeeResult is what has become of one line of a list.
type PayeeResult struct {
	// Reason is that of the line's latest payment, or 0 if it has none.
	Reason  api.Reason
	Receipt Receipt // if that is confirmed
	// Repeated says that an earlier call made the payment.
	Repeated bool
}

// DryRun makes [Wallet.PayList] check everything and say what is paid already, but save and pay nothing.
func DryRun() PayOption { return func(o *payOptions) { o.dryRun = true } }

// WithAlias gives a list a second key, which is refused if it belongs to anything else. It does not make a list a repeat, and no list can have it as its key afterwards.
func WithAlias(key string) PayOption { return func(o *payOptions) { o.alias = key } }

// sortedPayees returns the places of some payees in an order that does not depend on their own.
func sortedPayees(payees []Payee) (order []int, digest string) {
	texts := make([]string, len(payees))
	for i, p := range payees {
		order, texts[i] = append(order, i), string(slices.Concat(p.To.Append(nil), bigEndian(p.Amount), []byte(p.Reference), []byte{0}))
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(strings.Compare(texts[a], texts[b]), a-b) })
	hash := sha256.New()
	for _, i := range order {
		hash.Write([]byte(texts[i]))
	}
	return order, hex.EncodeToString(hash.Sum(nil)[:16])
}

// ListDigest names the contents of a list, whatever the order of its lines.
func ListDigest(payees []Payee) string {
	_, digest := sortedPayees(payees)
	return digest
}

// ContentsKey returns a key for a list whose payer has given it none. Such a key does not say that the payer means a
// new list. So [Wallet.PayList] refuses it if a list that is unfinished has paid any of the same lines.
func ContentsKey(payees []Payee) string { return contentsKeyPrefix + ListDigest(payees) }

const contentsKeyPrefix = "list "

// checkNoCorrection refuses a new list that looks like a corrected copy of one that failed part of the way.
func (a account) checkNoCorrection(batches []*batch) error {
	lines, earlier := map[Payee]bool{}, map[string][]money.Ref{}
	for _, b := range batches {
		for _, payee := range b.payees {
			lines[payee] = true
		}
	}
	for row, text := range a.tx.Ascend(a.key(batchTable), nil) {
		var ref money.Ref
		decodeRow(text, &ref)
		earlier[listOfBatch(row)] = append(earlier[listOfBatch(row)], ref)
	}
	for _, key := range slices.Sorted(maps.Keys(earlier)) {
		var confirmed uint64
		shared := 0
		for _, ref := range earlier[key] {
			s, found := a.payment(ref)
			if !found || !s.mayHavePaid() {
				continue
			}
			references := append(slices.Clip(s.References), "")
			for i, output := range s.decode().Outputs[:max(len(s.References), 1)] {
				if lines[Payee{output.Owner, output.Value, references[i]}] {
					shared++
				}
				if s.confirmed() {
					confirmed += output.Value
				}
			}
		}
		if use, _ := a.keyRow(key); shared > 0 && confirmed != use.Terms.Amount {
			return fmt.Errorf("%w: %d of these lines are paid or pending in the unfinished list %q: finish that as it was, and then pay only what is still owed. To pay them again, give this list a key", ErrConflict, shared, key)
		}
	}
	return nil
}

// Check returns why no wallet of an issuer's money would pay a payee. The issuer may be left zero.
func (p Payee) Check(issuer money.Owner) error {
	return cmp.Or(checkAmount(p.Amount), checkOptional("a reference", p.Reference), checkPayable(p.To, issuer))
}

// checkPayees returns the total, or names the first bad lines.
func (w *Wallet) checkPayees(payees []Payee, most int) (total uint64, _ error) {
	const maxNamed = 20
	if len(payees) == 0 || len(payees) > most {
		return 0, invalid(fmt.Errorf("a list must have from 1 to %d payees, and this has %d", most, len(payees)))
	}
	errs := make([]error, len(payees))
	forEach(maxParallel, slices.Collect(slices.Chunk(places(len(payees)), batchPayees)), func(some []int) error {
		for _, i := range some {
			if err := payees[i].Check(w.store.genesis.Issuer); err != nil {
				errs[i] = fmt.Errorf("payee %d: %w", i+1, err)
			}
		}
		return nil
	})
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		return 0, invalid(errors.Join(errs[:min(len(errs), maxNamed)]...))
	}
	for _, p := range payees {
		if total += p.Amount; total > money.MaxValue {
			return 0, invalid(errors.New("a list must add up to less than 2^56"))
		}
	}
	return total, nil
}

func places(count int) []int {
	all := make([]int, count)
	for i := range all {
		all[i] = i
	}
	return all
}

// A batch is the [debt] for some lines of a list.
type batch struct {
	list   string // its key
	number uint64
	places []int
	payees []Payee
	began  int64 // when the key was bound, by the cluster's clock
}

func batchesOf(list string, payees []Payee, order []int) (batches []*batch) {
	size := batchBytes
	for _, i := range order {
		more := 9 + len(payees[i].To.Append(nil))
		if size += more; size > batchBytes || len(batches[len(batches)-1].places) == batchPayees {
			batches, size = append(batches, &batch{list: list, number: uint64(len(batches))}), more
		}
		b := batches[len(batches)-1]
		b.places, b.payees = append(b.places, i), append(b.payees, payees[i])
	}
	return batches
}

func (b *batch) row(a account) []byte {
	return a.key(batchTable, []byte(b.list), []byte{0}, bigEndian(b.number))
}

// listOfBatch returns the key of the list that a row belongs to, or "" for any other row.
func listOfBatch(row []byte) string {
	if len(row) == 0 || row[0] != batchTable {
		return ""
	}
	return string(bytes.SplitN(row, []byte{0}, 3)[1])
}

func (b *batch) terms() (t terms) {
	for _, p := range b.payees {
		t.Amount += p.Amount
	}
	return t
}

func (b *batch) latest(a account) (s saved, asked terms, found bool) {
	var ref money.Ref
	if load(a.tx, b.row(a), &ref) {
		s, found = a.payment(ref)
	}
	return s, b.terms(), found
}

func (b *batch) checkUnpaid(a account, c Cluster) error {
	if _, _, found := b.latest(a); !found && a.tx.Get(b.row(a)) != nil {
		return errLostBySalvage
	}
	if a.history(c.Info()).mayLackSince(b.began) {
		return errLostHistory
	}
	return nil
}

func (b *batch) note(a account, ref money.Ref) []byte {
	save(a.tx, b.row(a), ref)
	return b.row(a)
}

func (b *batch) record(results []PayeeResult, p Payment) {
	receipts := p.Receipts()
	for i, place := range b.places {
		if results[place] = (PayeeResult{Reason: p.Result.Reason, Repeated: p.Repeated}); p.Result.Confirmed() {
			results[place].Receipt = receipts[i]
		}
	}
}

// PayList pays each payee once for the list's key, which [WithKey] must give. It checks every line, and that the
// money is there, before it pays any. The same key with other lines gives [ErrConflict], but their order does not count.
//
// It returns a result for each payee, and no error only if all are confirmed. After any error it is safe to call again, and then
// pays the lines that have no payment or a rejected one. Once the list has begun, every error is [ErrPending] or [ErrMaybePaid].
func (w *Wallet) PayList(ctx context.Context, c Cluster, payees []Payee, options ...PayOption) ([]PayeeResult, error) {
	total, err := w.checkPayees(payees, MaxPayees)
	if err != nil {
		return nil, err
	}
	order, digest := sortedPayees(payees)
	o := gatherOptions(options)
	key, err := keyFor(terms{Amount: total, List: digest}, options)
	if err := cmp.Or(err, checkOptional("a list's alias", o.alias)); err != nil || key.Name == "" {
		return nil, cmp.Or(err, invalid(errors.New("a list needs a key")))
	}
	if err := w.checkNetwork(c); err != nil {
		return nil, maybePaid(err)
	}
	results, batches := make([]PayeeResult, len(payees)), batchesOf(key.Name, payees, order)
	var knownNew bool
	var open []*batch
	err = w.update(func(a account) (err error) {
		if open, knownNew, err = a.beginList(c, key, o, batches, results); err == nil && o.dryRun {
			return errDryRun // which saves nothing
		}
		return err
	})
	if err == errDryRun {
		return results, nil
	} else if err != nil && (!knownNew || errors.Is(err, errStopped)) {
		return results, w.dateIfDoubted(c, maybePaid(err))
	} else if err != nil {
		return nil, err
	}
	var failed atomic.Bool
	err = forEach(maxParallel, open, func(b *batch) error {
		if failed.Load() {
			return nil
		}
		p, err := w.payOnce(ctx, c, b.terms(), math.MaxInt64, b, []PayOption{func(o *payOptions) { o.payees = b.payees }})
		if p.Inputs != nil {
			b.record(results, p)
		}
		if err == nil && forgotten(p.Result) {
			return errLostHistory
		} else if err == nil && !p.Result.Confirmed() {
			err = fmt.Errorf("a payment of %d lines was %s", len(b.places), p.Result)
		}
		failed.CompareAndSwap(false, err != nil)
		return err
	})
	if err != nil && !errors.Is(err, errLostHistory) {
		err = fmt.Errorf("some lines may be unpaid, so pay the same list again (%w): %v", ErrPending, err)
	}
	return results, err
}

var errDryRun = errors.New("a dry run")

// beginList binds a list's keys, fills in the results of earlier calls, and returns the batches that are not confirmed.
func (a account) beginList(c Cluster, key callerKey, o payOptions, batches []*batch, results []PayeeResult) (open []*batch, knownNew bool, _ error) {
	alias := callerKey{normalName(o.alias), key.Terms}
	use, used, err := a.keyUse(key)
	if err == nil && use.AliasOf != "" {
		err = fmt.Errorf("%w: this list has been begun under the key %q: repeat the key that you gave to finish it, or give a new one to pay all its lines again", ErrConflict, use.AliasOf)
	}
	if err == nil && !used {
		_, _, err = a.keyUse(alias)
		err = cmp.Or(err, a.mayPay(), a.history(c.Info()).checkKeyIsNew(key, o.keyMade))
		if err == nil && key.Name == contentsKeyPrefix+key.Terms.List {
			err = a.checkNoCorrection(batches)
		}
		knownNew, use.Began = err == nil, clusterTime(c.Info()).Unix()
	}
	if err != nil {
		return nil, false, err
	}
	var owed uint64
	for _, b := range batches {
		s, t, found := b.latest(a)
		if b.began = use.Began; found {
			p := s.decode()
			p.Repeated = true
			b.record(results, p)
		}
		if !found || !s.mayHavePaid() {
			owed += t.Amount
		}
		if !found || !s.confirmed() {
			open = append(open, b)
		}
	}
	if b := a.balance(); (!used || o.dryRun) && b.Spendable+b.Change < owed {
		return nil, knownNew, b.shortOf(owed)
	}
	bind := func(name, aliasOf string) {
		if row := a.key(keyTable, []byte(name)); name != "" && a.tx.Get(row) == nil {
			save(a.tx, row, keyUse{Terms: key.Terms, Began: use.Began, AliasOf: aliasOf})
		}
	}
	bind(key.Name, "")
	bind(alias.Name, key.Name)
	return open, knownNew, nil
}

// ListProgress returns how many lines of the list with a key are confirmed.
func (w *Wallet) ListProgress(key string) (paid int, _ error) {
	counts, err := list(w, func(a account) (counts []int) {
		for _, ref := range decodeAll[money.Ref](a.tx.Ascend(a.key(batchTable, []byte(normalName(key)), []byte{0}), nil)) {
			if s, _ := a.payment(ref); s.confirmed() {
				counts = append(counts, len(s.References))
			}
		}
		return counts
	})
	for _, count := range counts {
		paid += count
	}
	return paid, err
}
