package bank

import (
	"context"
	"fmt"
	"strings"
	"sync"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/wallet"
)

// minted is the reference of the money's way in.
const minted = "minted"

type account struct{ bank, owner string }

// A transfer is a sale or a line of a list, and what its callers were told. Each has a reference of its own.
type transfer struct {
	from, to  account
	amount    uint64
	confirmed bool  // the payer was told so
	seen      bool  // the payee was told that it has the money
	refusal   error // a final answer that a sound call should not get
}

type ledger struct {
	mu        sync.Mutex
	transfers map[string]transfer
}

func (l *ledger) note(reference string, t transfer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.transfers == nil {
		l.transfers = make(map[string]transfer)
	}
	l.transfers[reference] = t
}

// books are all that the banks say in the end.
type books struct {
	lines    map[string][]*walletapi.Line // by bank
	balances map[account]*walletapi.Balance
	waiting  []*walletapi.Delivery
	doubts   []string // of the banks' own checks, and of the audit
}

// A Verdict is what the books show.
type Verdict struct {
	// Lost counts the transfers that a caller was told of and a bank's books lack, or that were paid and are neither received nor waiting.
	Lost      int `json:"lost"`
	PaidTwice int `json:"paid_twice"`
	// Undelivered counts the receipts that still wait for a bank that is alive.
	Undelivered int `json:"undelivered"`
	// BooksAgree says that each balance is the sum of its lines, that each line is of a transfer that was asked for, and that the cluster has every coin.
	BooksAgree bool `json:"books_agree"`
	// Refused counts the sound sales that got a final error, or whose till was told of another payment.
	Refused    int      `json:"refused"`
	Complaints []string `json:"complaints,omitempty"` // the first few
}

const maxComplaints = 10

// Violations is 0 if nothing is wrong.
func (v Verdict) Violations() int {
	count := v.Lost + v.PaidTwice + v.Undelivered + v.Refused
	if !v.BooksAgree {
		count++
	}
	return count
}

func (v Verdict) String() string {
	text := fmt.Sprintf("lost %d, paid twice %d, undelivered %d, refused %d; the books agree: %t", v.Lost, v.PaidTwice, v.Undelivered, v.Refused, v.BooksAgree)
	return strings.Join(append([]string{text}, v.Complaints...), "\n")
}

func (v *Verdict) complain(count *int, format string, args ...any) {
	if *count++; len(v.Complaints) < maxComplaints {
		v.Complaints = append(v.Complaints, fmt.Sprintf(format, args...))
	}
}

// A coinSign names a coin by all that both ends' lines say of it. Lines of a list that have the same one are alike.
type coinSign struct {
	payment string
	to      account
	amount  uint64
}

// judge holds the books against what callers were told.
func (l *ledger) judge(b books) (v Verdict) {
	var disagreements int
	for _, doubt := range b.doubts {
		v.complain(&disagreements, "%s", doubt)
	}
	paid, receipts := make(map[string][]*walletapi.Line), make(map[string]bool)
	received, sums := make(map[coinSign]int), make(map[account]uint64)
	for bank, lines := range b.lines {
		for _, line := range lines {
			at, t := account{bank, line.Owner}, l.transfers[line.Reference]
			switch sums[at] += line.PaidIn - line.PaidOut; {
			case line.Kind == string(wallet.LinePaid) && t.from == at && t.amount == line.PaidOut:
				paid[line.Reference] = append(paid[line.Reference], line)
			case line.Kind == string(wallet.LineReceived) && line.Reference == minted && t.to == at && t.amount == line.PaidIn && paid[minted] == nil:
				paid[minted] = []*walletapi.Line{line}
				fallthrough
			case line.Kind == string(wallet.LineReceived):
				received[coinSign{line.Payment, at, line.PaidIn}]++
			default:
				v.complain(&disagreements, "nobody asked for the line %v of %s", line, bank)
			}
		}
	}
	for _, d := range b.waiting {
		receipts[d.Receipt] = true
	}
	for reference, t := range l.transfers {
		switch lines := paid[reference]; {
		case len(lines) > 1:
			v.complain(&v.PaidTwice, "%q was paid %d times", reference, len(lines))
		case len(lines) == 0 && (t.confirmed || t.seen):
			v.complain(&v.Lost, "the payer's books lack %q", reference)
		case t.refusal != nil:
			v.complain(&v.Refused, "%q: %v", reference, t.refusal)
		}
		for _, line := range paid[reference] {
			switch coin := (coinSign{line.Payment, t.to, t.amount}); {
			case received[coin] > 0:
				received[coin]--
			case t.seen || !receipts[line.Receipt]:
				v.complain(&v.Lost, "the payee's books lack %q", reference)
			case t.to.bank != deadName:
				v.complain(&v.Undelivered, "%q is still waiting", reference)
			}
		}
	}
	for coin, count := range received {
		if count > 0 {
			v.complain(&v.PaidTwice, "%v was received more often than it was paid", coin)
		}
	}
	for at, balance := range b.balances {
		if balance.Spendable+balance.Reserved != sums[at] || balance.Missing > 0 || balance.Stale != "" {
			v.complain(&disagreements, "%v has %v, and its lines add up to %d", at, balance, sums[at])
		}
		delete(sums, at)
	}
	for at := range sums {
		v.complain(&disagreements, "%v has lines, and no balance", at)
	}
	v.BooksAgree = disagreements == 0
	return v
}

func (r *run) checkBooks(ctx context.Context) (Verdict, error) {
	if _, err := r.awaitDeliveries(ctx, r.shops.name); err != nil {
		return Verdict{}, err
	}
	all := books{lines: make(map[string][]*walletapi.Line), balances: make(map[account]*walletapi.Balance)}
	for _, b := range []*bank{r.payers, r.shops} {
		if err := b.readBooks(ctx, &all); err != nil {
			return Verdict{}, err
		}
	}
	balanced, err := r.auditBalances(ctx)
	if !balanced {
		all.doubts = append(all.doubts, "the cluster's audit does not balance")
	}
	return r.ledger.judge(all), err
}

func (b *bank) readBooks(ctx context.Context, all *books) error {
	writer, err := b.writer(ctx)
	if err != nil {
		return err
	}
	if err := b.command(ctx, writer, append([]string{"check", "--all", "--timeout", "1h"}, b.clusterFlags()...)...); err != nil {
		all.doubts = append(all.doubts, err.Error())
	}
	for in, more := new(walletapi.ListDeliveriesRequest), true; more; {
		out, err := call(ctx, b, service.ListDeliveries, in)
		if err != nil {
			return err
		}
		all.waiting, in.Cursor, more = append(all.waiting, out.Deliveries...), out.Next, out.Next != ""
	}
	for in, more := new(walletapi.FeedRequest), true; more; {
		out, err := call(ctx, b, service.Feed, in)
		if err != nil {
			return err
		}
		all.lines[b.name], in.Cursor, more = append(all.lines[b.name], out.Lines...), out.Cursor, len(out.Lines) > 0
	}
	for in, more := new(walletapi.ListOwnersRequest), true; more; {
		out, err := call(ctx, b, service.ListOwners, in)
		if err != nil {
			return err
		}
		for _, owner := range out.Owners {
			all.balances[account{b.name, owner.Name}], in.After = owner.Balance, owner.Name
		}
		more = len(out.Owners) > 0
	}
	return nil
}
