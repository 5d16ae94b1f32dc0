package wallet

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrel.example/kestrel/money"
)

// A list's key keeps that list from paying a line twice. This file keeps two lists from doing so. A new key is the payer's word that
// a list is new, but only once the earlier one is finished: until then the second may well be a second try at the first. So
//
//   - a new list is refused if an unfinished one has paid any of its lines, or any of its addresses while its payer has had no outcome;
//   - an unfinished list pays no more once another, which was under way at the same time, has paid any of the lines that it has left;
//   - a new list is refused if a finished one has paid any of its lines, unless the payer shows that it has heard of that: the wallet cannot see a reply being lost;
//   - a new list with no key is refused if any list has paid any of its lines.
//
// A list is unfinished until its payer has been told the outcome. That the wallet has paid it all by itself shows the payer nothing.
// A program may well have several lists under way that share a payee. So one that comes from no file first waits for the other, unless the two are identical (listturns.go).

// lists is the row of listsTable.
type lists struct {
	Begun uint64 `json:"begun"`
	// Open has the key of every list that is unfinished, and perhaps of some that have finished since.
	Open []string `json:"open"`
	// Inherited has the keys of an earlier release's lists that have been put in Open. Such a release may add more whenever it has the store.
	Inherited []string `json:"inherited,omitempty"`
	// Untold has the keys in Open whose lists are unfinished even if all their lines are paid. Earlier releases did not note that.
	Untold []string `json:"untold,omitempty"`
}

func (a account) lists() (l lists) {
	found := load(a.tx, a.key(listsTable), &l)
	for _, key := range a.listKeys() {
		place, known := slices.BinarySearch(l.Inherited, key)
		if known {
			continue
		}
		if use, _ := a.keyRow(key); use.Number == 0 || !found {
			if l.Inherited = slices.Insert(l.Inherited, place, key); !found || !slices.Contains(l.Open, key) {
				l.Open = append(l.Open, key)
			}
		}
	}
	return l
}

func (a account) reopenList(key string) {
	if l := a.lists(); !slices.Contains(l.Open, key) {
		l.Open = append(l.Open, key)
		save(a.tx, a.key(listsTable), l)
	}
}

// finishList reports whether the list was unfinished.
func (a account) finishList(key string) bool {
	l, is := a.lists(), func(other string) bool { return other == key }
	if !slices.Contains(l.Open, key) {
		return false
	}
	l.Open, l.Untold = slices.DeleteFunc(l.Open, is), slices.DeleteFunc(l.Untold, is)
	save(a.tx, a.key(listsTable), l)
	return true
}

// addList returns the number of a new list, and the others that are unfinished.
func (a account) addList(key string) (number uint64, beside []string) {
	l := a.lists()
	number, beside = l.Begun+1, a.unfinishedLists()
	save(a.tx, a.key(listsTable), lists{number, append(beside, key), l.Inherited, append(l.Untold, key)})
	return number, beside
}

// listsAfter returns the key of every list that has a payment, and was begun after another.
func (a account) listsAfter(own keyUse) []string {
	return slices.DeleteFunc(a.listKeys(), func(key string) bool {
		use, _ := a.keyRow(key)
		return compareLists(use, own) <= 0
	})
}

// compareLists puts two lists in the order in which they were begun.
func compareLists(x, y keyUse) int {
	byNumber, byTime := cmp.Compare(x.Number, y.Number), cmp.Compare(x.Began, y.Began)
	if x.Number == 0 || y.Number == 0 { // an earlier release numbers no list, and may have had the store at any time
		return cmp.Or(byTime, byNumber)
	}
	return cmp.Or(byNumber, byTime)
}

// listKeys returns the key of every list that has a payment.
func (a account) listKeys() (keys []string) {
	for row := range a.tx.Ascend(a.key(batchTable), nil) {
		keys = append(keys, listOfBatch(row))
	}
	return slices.Compact(keys)
}

func (a account) unfinishedLists() []string {
	l := a.lists()
	return slices.DeleteFunc(l.Open, func(key string) bool { return !slices.Contains(l.Untold, key) && a.isListPaid(key) })
}

func (a account) isListPaid(key string) bool {
	var confirmed uint64
	for _, s := range a.paymentsOfList(key) {
		if s.confirmed() {
			confirmed += (&batch{payees: payeesOf(s)}).terms().Amount
		}
	}
	use, _ := a.keyRow(key)
	return confirmed >= use.Terms.Amount
}

// paymentsOfList returns the latest payment of each batch that has one.
func (a account) paymentsOfList(key string) (payments []saved) {
	for _, ref := range decodeAll[money.Ref](a.tx.Ascend(a.key(batchTable, []byte(key), []byte{0}), nil)) {
		if s, found := a.payment(ref); found {
			payments = append(payments, s)
		}
	}
	return payments
}

func payeesOf(s saved) (payees []Payee) {
	for i, output := range s.decode().Outputs[:max(len(s.References), 1)] {
		payees = append(payees, Payee{To: output.Owner, Amount: output.Value, Reference: s.reference(i)})
	}
	return payees
}

// firstToShare returns the first of some lists that has paid any lines of some batches, or may have, and how many.
func (a account) firstToShare(keys []string, batches []*batch) (key string, shared int) {
	if len(keys) == 0 {
		return "", 0
	}
	lines := map[Payee]bool{}
	for _, b := range batches {
		for _, payee := range b.payees {
			lines[payee.Line()] = true
		}
	}
	for _, key := range keys {
		for _, s := range a.paymentsOfList(key) {
			if s.mayHavePaid() {
				shared += len(slices.DeleteFunc(payeesOf(s), func(p Payee) bool { return !lines[p] }))
			}
		}
		if shared > 0 {
			return key, shared
		}
	}
	return "", 0
}

func (r *listRun) isFromFile() bool { return r.key.namesContents() || r.options.knownAs != "" }

// mayWaitFor reports whether this list is to be paid once a call has finished another, though it could be taken for a second try at that one.
// The store has no lines of a list that has yet to make a payment.
func (r *listRun) mayWaitFor(a account, key string) bool {
	use, begun := a.keyRow(key)
	if !begun || use.Terms == r.key.Terms || r.isFromFile() || r.options.giveUp || !r.key.isNew(a) {
		return false
	}
	return r.mayRepeat(a, key) || len(a.paymentsOfList(key)) == 0
}

// mayRepeat reports whether this list may be an edited copy of another that has made a payment. Any amount or reference may have been
// corrected. So while the other's payer cannot know what is paid, one address in common is enough.
func (r *listRun) mayRepeat(a account, key string) bool {
	if !slices.Contains(a.lists().Untold, key) {
		_, shared := a.firstToShare([]string{key}, r.batches)
		return shared > 0
	}
	paid := map[money.Owner]bool{}
	for _, s := range a.paymentsOfList(key) {
		for _, payee := range payeesOf(s) {
			paid[payee.To] = paid[payee.To] || s.mayHavePaid()
		}
	}
	return slices.ContainsFunc(r.batches, func(b *batch) bool {
		return slices.ContainsFunc(b.payees, func(p Payee) bool { return paid[p.To] })
	})
}

// refusedAtOnceBy returns those of some lists for which this one does not wait.
func (r *listRun) refusedAtOnceBy(a account, keys []string) []string {
	return slices.DeleteFunc(keys, func(key string) bool {
		use, _ := a.keyRow(key)
		return r.early && !r.isFromFile() && use.Terms != r.key.Terms
	})
}

var errUnfinishedList = errors.New("the unfinished list")

// checkListIsNew is for a list whose key has no row.
func (r *listRun) checkListIsNew(a account) error {
	for _, other := range r.refusedAtOnceBy(a, a.unfinishedLists()) {
		if !r.mayRepeat(a, other) {
			continue
		}
		what := "some of these payees"
		if _, shared := a.firstToShare([]string{other}, r.batches); shared > 0 {
			what = fmt.Sprint(shared, " of these lines")
		}
		return fmt.Errorf("%w: %s are paid or pending in %w %q: run that again as it was, and then pay only what is still owed. To leave the rest of it unpaid, run it with --give-up, or give that and its key alone", ErrConflict, what, errUnfinishedList, other)
	}
	if other, shared := a.firstToShare(r.refusedAtOnceBy(a, slices.Clone(r.ahead)), r.batches); other != "" {
		return fmt.Errorf("%w: %d of these lines have been paid in the list %q, which was under way when this one came: if both are meant, repeat this one", ErrConflict, shared, other)
	}
	if !r.key.namesContents() {
		return r.checkRepeatsAreMeant(a)
	}
	if other, shared := a.firstToShare(a.listKeys(), r.batches); other != "" {
		return fmt.Errorf("%w: %d of these lines have been paid in the list %q: take them out, or give this list a key and --after to pay them again", ErrConflict, shared, other)
	}
	return nil
}

// After tells [Wallet.PayList] the key of the last list whose outcome the payer knows. A new list may repeat lines of that one, and of those before it.
// Without it, a list is refused if any other has paid any of the same lines, since its payer may never have had that reply.
// It also spares the wallet reading all of those, which takes about a second for each million lines.
func After(key string) PayOption { return func(o *payOptions) { o.after = key } }

// checkRepeatsAreMeant passes over the lists that a call has seen through while this one waited, whose payer evidently means both.
func (r *listRun) checkRepeatsAreMeant(a account) error {
	if r.early { // a list for which it may wait is not finished yet
		return nil
	}
	unheard := a.listKeys()
	if r.options.after != "" {
		known, used := a.keyRow(normalName(r.options.after))
		if known.AliasOf != "" || used && known.Terms.List == "" {
			return invalid(fmt.Errorf("%q is not the key of a list, so none can come after it", r.options.after))
		} else if used { // a key that the wallet lacks excuses nothing
			unheard = a.listsAfter(known)
		}
	}
	uses := make(map[string]keyUse)
	unheard = slices.DeleteFunc(unheard, func(key string) bool {
		uses[key], _ = a.keyRow(key)
		return r.seenThrough[key]
	})
	slices.SortFunc(unheard, func(x, y string) int { return compareLists(uses[y], uses[x]) })
	if other, shared := a.firstToShare(unheard, r.batches); other != "" {
		return fmt.Errorf("%w: %d of these lines have been paid in the list %q: if this is another try at that, repeat it under its own key to see its outcome; to pay them again, give its key as --after, or as \"after\"", ErrConflict, shared, other)
	}
	return nil
}

// checkKeyNotForgotten is for the repeat of a list with no key, whose old receipts must not pass for those of a second run.
func (a account) checkKeyNotForgotten(key callerKey, own keyUse) error {
	others := a.unfinishedLists()
	if slices.ContainsFunc(a.paymentsOfList(key.Name), saved.confirmed) {
		others = append(others, a.listsAfter(own)...)
	}
	for _, other := range others {
		if use, _ := a.keyRow(other); other != key.Name && use.Terms == key.Terms {
			return errBegunUnder(other)
		}
	}
	return nil
}

func errBegunUnder(key string) error {
	return fmt.Errorf("%w: this list has been begun under the key %q: repeat the key that you gave to finish it, or give a new one to pay all its lines again", ErrConflict, key)
}

// checkNotTakenOver is for the batches that a list has left unpaid.
func (r *listRun) checkNotTakenOver(a account, own keyUse, unpaid []*batch) error {
	others := append(a.listsAfter(own), own.Beside...)
	other, shared := a.firstToShare(others, unpaid)
	if other == "" {
		return nil
	}
	r.recordOthers(a, others, unpaid)
	which := "later"
	if slices.Contains(own.Beside, other) {
		which = "earlier"
	}
	return fmt.Errorf("%w: the %s list %q has paid %d of the lines that this one had left, so this one pays no more: pay whatever is still owed as a new list, under a new key", ErrConflict, which, other, shared)
}

// recordOthers gives the unpaid lines the results that some other lists have for them. Each payment of a line counts once.
func (r *listRun) recordOthers(a account, keys []string, unpaid []*batch) {
	left := map[Payee][]int{}
	for _, b := range unpaid {
		for i, payee := range b.payees {
			left[payee.Line()] = append(left[payee.Line()], b.places[i])
		}
	}
	for _, key := range keys {
		for _, s := range a.paymentsOfList(key) {
			receipts := s.decode().Receipts()
			for i, payee := range payeesOf(s) {
				if places := left[payee]; len(places) > 0 && s.mayHavePaid() {
					result := PayeeResult{Reason: s.Reason, Repeated: true, OtherList: key}
					if s.confirmed() {
						result.Receipt = receipts[i]
					}
					r.results[places[0]], left[payee] = result, places[1:]
				}
			}
		}
	}
}

// recoverLists makes the row of the lists agree with their keys' rows.
func (a account) recoverLists() {
	l := lists{Open: a.listKeys()}
	for _, key := range l.Open {
		use, _ := a.keyRow(key)
		l.Begun = max(l.Begun, use.Number)
	}
	if len(l.Open) > 0 {
		save(a.tx, a.key(listsTable), l)
	}
}
