package wallet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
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
	Provider  string // to which the receipt is delivered, if any: see [ToProvider]
}

// Line returns what makes two lines the same, which leaves out where their receipts go.
func (p Payee) Line() Payee { return Payee{To: p.To, Amount: p.Amount, Reference: p.Reference} }

func (p Payee) namesProvider() bool { return p.Provider != "" }

// A PayeeResult is what has become of one line of a list.
type PayeeResult struct {
	// Reason is that of the line's latest payment, or 0 if it has none.
	Reason  api.Reason
	Receipt Receipt // if that is confirmed
	// Repeated says that an earlier call made the payment.
	Repeated bool
	// OtherList is the key of another list, if the payment is that list's.
	OtherList string
	// Unsigned is the line's payment, if that waits for the owner's device. Through a [Remote], only the error names it.
	Unsigned *Payment
}

// DryRun makes [Wallet.PayList] check everything and say what is paid already, but save and pay nothing.
func DryRun() PayOption { return func(o *payOptions) { o.dryRun = true } }

// GiveUp makes [Wallet.PayList] end an unfinished list, so that it holds up no other. It begins no
// payment, then or later, and gives [ErrConflict] with its results if any line is unpaid.
// A caller that no longer has the list's lines gives none, and gets no results: the statement shows what was paid.
func GiveUp() PayOption { return func(o *payOptions) { o.giveUp = true } }

// WithAlias gives a list a second key, which is refused if it belongs to anything else. It does not make a list a repeat, and no list can have it as its key afterwards.
func WithAlias(key string) PayOption { return func(o *payOptions) { o.alias = key } }

// AlsoKnownAs is [WithAlias] for a name that many lists may have, such as that of their file. It refuses nothing now, but only a later list that has that name as its alias.
func AlsoKnownAs(name string) PayOption { return func(o *payOptions) { o.knownAs = name } }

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
// new list. So [Wallet.PayList] refuses it if any list has paid any of the same lines.
func ContentsKey(payees []Payee) string { return contentsKeyPrefix + ListDigest(payees) }

const contentsKeyPrefix = "list "

func (k callerKey) namesContents() bool { return k.Name == contentsKeyPrefix+k.Terms.List }

// Check returns why no wallet of an issuer's money would pay a payee. The issuer may be left zero.
func (p Payee) Check(issuer money.Owner) error {
	return cmp.Or(checkAmount(p.Amount), checkOptional("a reference", p.Reference), checkProviderName(p.Provider), checkPayable(p.To, issuer))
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
	// unfinished is its payment, if that had no outcome as the call began. The call has then not checked that it may pay afresh.
	unfinished *money.Ref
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
	switch s, _, found := b.latest(a); {
	case !found && a.tx.Get(b.row(a)) != nil:
		return errLostBySalvage
	case a.history(c.Info()).mayLackSince(b.began):
		return errLostHistory
	case s.lost():
		return errListLost
	}
	return nil
}

var errListLost = errors.New("lines of this list were lost in a restore of the cluster, so it pays no more: pay whatever is still owed as a new list, under a new key")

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
// pays the lines that have no payment or a rejected one. Once the list has begun, every error is [ErrPending] or [ErrMaybePaid],
// until a restore of the cluster has lost some of its lines, or another list has paid some that it had left. Then it pays no more.
//
// A list is unfinished until a call has returned its outcome. A new list gives [ErrConflict] if an unfinished one has paid any of its payees.
// So does one that repeats a line of a finished list, unless it has [After].
// Without [AlsoKnownAs] or [ContentsKey], a list that differs from the other first waits for it, and is paid if a call under the other's key succeeds meanwhile.
func (w *Wallet) PayList(ctx context.Context, c Cluster, payees []Payee, options ...PayOption) (_ []PayeeResult, err error) {
	if o := gatherOptions(options); o.giveUp && !o.dryRun && len(payees) == 0 {
		return nil, w.giveUpByKey(ctx, c, options)
	}
	total, err := w.checkPayees(payees, MaxPayees)
	if err != nil {
		return nil, err
	}
	order, digest := sortedPayees(payees)
	o := gatherOptions(options)
	key, err := keyFor(terms{Amount: total, List: digest}, options)
	if err := cmp.Or(err, checkOptional("a list's alias", o.alias), checkOptional("a list's other name", o.knownAs)); err != nil || key.Name == "" {
		return nil, cmp.Or(err, invalid(errors.New("a list needs a key")))
	}
	if err := w.checkNetwork(c); err != nil {
		return nil, maybePaid(err)
	}
	seemsUnpaid := func(a account) bool { return key.isNew(a) || !a.isListPaid(key.Name) }
	if o.dryRun || o.giveUp { // which call lines unpaid, and have no payment to hold back
		err = w.lookIf(ctx, c, seemsUnpaid)
	} else {
		err = w.lookBeforePaying(ctx, c, seemsUnpaid)
	}
	if err != nil {
		return nil, maybePaid(err)
	}
	results := make([]PayeeResult, len(payees))
	run := listRun{key: key, options: o, batches: batchesOf(key.Name, payees, order), results: results}
	if !o.dryRun {
		call := w.joinListQueue(key.Name)
		defer func() {
			toldPaid := call.hasTurn && ctx.Err() == nil && err == nil
			if toldPaid {
				w.finishList(key.Name)
			}
			call.leave(toldPaid && !o.giveUp)
		}()
		if !o.giveUp { // by its turn, a list at which it is a second try will be finished
			early := listRun{key: key, options: o, batches: run.batches, results: make([]PayeeResult, len(payees)), early: true}
			if err := w.update(func(a account) error {
				run.ahead = a.unfinishedLists()
				return cmp.Or(early.begin(a, c), errDryRun)
			}); errors.Is(err, errUnfinishedList) {
				return early.results, err
			}
		}
		if err := w.awaitListTurn(ctx, call, &run); err != nil {
			return nil, maybePaid(err)
		}
	}
	run.unpayable = cmp.Or(w.store.checkNotSuccessor(payees, c.Info()), o.unroutable)
	err = w.update(func(a account) error {
		if err := run.begin(a, c); err != nil {
			return err
		} else if o.dryRun {
			return errDryRun // which saves nothing
		} else if o.unroutable == nil {
			w.deliverAgain(a, run.batches)
		}
		return nil
	})
	if err == errDryRun {
		return results, w.dateIfDoubted(c, run.ended)
	} else if err != nil && (!run.knownNew || errors.Is(err, errStopped)) {
		return results, w.noteDoubted(c, key, maybePaid(err))
	} else if err != nil {
		return nil, w.noteDoubted(c, key, w.doubtRefusal(ctx, c, err))
	}
	if o.giveUp { // or another copy could pay the rest
		if err := w.takeTurnSoon(ctx, c); err != nil {
			return nil, maybePaid(err)
		}
	}
	if err = w.payBatches(ctx, c, run.open, results); run.doubted {
		err = mark(err, ErrMaybePaid)
	}
	return results, cmp.Or(err, run.ended)
}

func (w *Wallet) payBatch(ctx context.Context, c Cluster, b *batch) (Payment, error) {
	if b.unfinished == nil {
		return w.payOnce(ctx, c, b.terms(), math.MaxInt64, b, []PayOption{func(o *payOptions) { o.payees = b.payees }})
	}
	p, err := w.resume(ctx, c, *b.unfinished)
	p.Repeated = true
	return p, w.doubtRejection(p, err)
}

func (w *Wallet) payBatches(ctx context.Context, c Cluster, batches []*batch, results []PayeeResult) error {
	var failed atomic.Bool
	err := forEach(maxParallel, batches, func(b *batch) error {
		if failed.Load() {
			return nil
		}
		p, err := w.payBatch(ctx, c, b)
		if p.Inputs != nil {
			b.record(results, p)
		}
		switch {
		case errors.Is(err, ErrUnsigned):
			for _, place := range b.places {
				results[place].Unsigned = &p
			}
		case err == nil && forgotten(p.Result):
			return errLostHistory
		case err == nil && !p.Result.Confirmed():
			err = fmt.Errorf("a payment of %d lines was %s", len(b.places), p.Result)
		}
		failed.CompareAndSwap(false, err != nil && !w.hasDevice()) // one that lacks coins must not hide the unsigned one that holds them
		return err
	})
	if err == nil || errors.Is(err, errLostHistory) {
		return err
	}
	unfinished := fmt.Errorf("some lines may be unpaid, so pay the same list again (%w): %v", ErrPending, err)
	if errors.Is(err, ErrUnsigned) {
		return mark(unfinished, ErrUnsigned)
	}
	return unfinished
}

var errDryRun = errors.New("a dry run")

// A listRun is one call of [Wallet.PayList].
type listRun struct {
	key       callerKey
	options   payOptions
	batches   []*batch
	results   []PayeeResult
	ahead     []string // the keys of the lists that were under way while the call waited, and at which it may be a second try
	early     bool     // it has yet to wait for its turn
	unpayable error    // why no new list may have these payees

	seenThrough map[string]bool // the lists whose callers were told, while this one waited, that they are paid

	knownNew bool
	doubted  bool     // the wallet may lack some of the list's payments
	open     []*batch // those to pay or to finish
	ended    error    // why others stay unpaid
}

// begin binds the list's keys, fills in the results of earlier calls, and finds what is left to do.
func (r *listRun) begin(a account, c Cluster) error {
	use, used, err := r.checkKey(a, c)
	if r.knownNew, r.open, r.ended = err == nil && !used, nil, nil; err != nil {
		return err
	} else if !used && r.options.giveUp {
		return notFound(fmt.Errorf("no list has been begun under the key %q", r.key.Name))
	} else if err := cmp.Or(r.unpayable, a.checkNotFrozen()); !used && err != nil {
		return err
	}
	var unpaid []*batch
	var owed uint64
	for _, b := range r.batches {
		s, t, found := b.latest(a)
		if b.began, b.unfinished = use.Began, nil; found {
			p := s.decode()
			p.Repeated = true
			b.record(r.results, p)
		}
		if !found || !s.mayHavePaid() {
			unpaid, owed = append(unpaid, b), owed+t.Amount
		} else if !s.confirmed() {
			r.open, b.unfinished = append(r.open, b), &s.Ref
		}
	}
	if r.options.giveUp && !use.GivenUp {
		use.GivenUp = true
		a.giveUpList(r.key.Name, use)
	}
	if used {
		r.doubted = a.history(c.Info()).mayLackSince(use.Began)
		if r.ended = r.checkMayGoOn(a, c, use, unpaid); r.ended != nil {
			return nil
		}
	}
	if b := a.balance(); (!used || r.options.dryRun) && b.Spendable+b.Change < owed {
		return b.shortOf(owed)
	}
	if r.open = append(r.open, unpaid...); !used {
		use.Number, use.Beside = a.addList(r.key.Name)
		save(a.tx, a.key(keyTable, []byte(r.key.Name)), use)
	}
	for _, name := range []string{normalName(r.options.alias), normalName(r.options.knownAs)} {
		if row := a.key(keyTable, []byte(name)); name != "" && a.tx.Get(row) == nil {
			save(a.tx, row, keyUse{Terms: use.Terms, Began: use.Began, AliasOf: r.key.Name})
		}
	}
	return nil
}

// checkKey returns the row that the list's key has, or is to have.
func (r *listRun) checkKey(a account, c Cluster) (_ keyUse, used bool, _ error) {
	use, used, err := a.keyUse(r.key)
	switch {
	case err != nil:
	case use.AliasOf != "":
		err = errBegunUnder(use.AliasOf)
	case used && r.key.namesContents():
		err = a.checkKeyNotForgotten(r.key, use)
	case !used:
		use = keyUse{Terms: r.key.Terms, Began: clusterTime(c.Info()).Unix()}
		_, _, err = a.keyUse(callerKey{normalName(r.options.alias), r.key.Terms})
		err = cmp.Or(err, a.mayPay(), a.checkKeyIsNew(c.Info(), r.key, r.options.keyMade), r.checkListIsNew(a))
	}
	return use, used, err
}

// checkMayGoOn returns why a list that has begun must leave its unpaid batches so. It also records that the list
// is finished, if the payer is now told all that the wallet will ever know, and owes nothing that the wallet knows of.
func (r *listRun) checkMayGoOn(a account, c Cluster, use keyUse, unpaid []*batch) (refusal error) {
	if len(unpaid) > 0 {
		if err := a.mayPay(); err != nil {
			return maybePaid(err)
		}
		refusal = r.checkNotTakenOver(a, use, unpaid)
		for _, b := range unpaid {
			refusal = cmp.Or(refusal, b.checkUnpaid(a, c))
		}
		if use.GivenUp && (refusal == nil || refusal == errListLost) {
			refusal = fmt.Errorf("%w: this list has been given up, and holds up no other", ErrConflict)
		}
		if refusal == errListLost && len(unpaid) < len(r.batches) { // a plain refusal would say that no line is paid
			return fmt.Errorf("%w: %w", ErrConflict, refusal)
		} else if refusal == errListLost || refusal == nil {
			return refusal
		}
	}
	if !slices.ContainsFunc(a.paymentsOfList(r.key.Name), saved.pending) {
		a.finishList(r.key.Name)
	}
	return refusal
}

// ListProgress returns how many lines of the list with a key are confirmed. A wallet that may have forgotten some gives [ErrMaybePaid].
func (w *Wallet) ListProgress(key string) (paid int, _ error) {
	var forgotten bool
	payments, err := list(w, func(a account) []saved {
		use, used := a.keyRow(normalName(key))
		forgotten = a.savedHistory(client.Info{}).mayLackSince(use.Began) && (!used || !a.isListPaid(normalName(key)))
		return a.paymentsOfList(normalName(key))
	})
	if forgotten {
		return 0, cmp.Or(err, errLostHistory)
	}
	for _, s := range payments {
		if s.confirmed() {
			paid += len(s.References)
		}
	}
	return paid, err
}
