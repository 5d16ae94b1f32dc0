package bank

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	deposit, dearestSale, wage = 1 << 30, 5000, 250_000
	treasury                   = money.MaxValue / 2
	// patience is how long a caller repeats itself, and how long deliveries may stand still.
	patience = time.Minute
)

// customers is how many owners get money. More than one for each sale would only take time.
func (o Options) customers() int { return min(o.Owners, o.sales()) }

// fund mints for the first bank, which pays its customers through its own delivery.
func (r *run) fund(ctx context.Context) error {
	own, err := call(ctx, r.payers, service.GetOwner, &walletapi.GetOwnerRequest{Owner: wallet.DefaultOwner})
	if err != nil {
		return err
	}
	receipt, err := r.mint(ctx, own.Owner.Address)
	if err != nil {
		return err
	}
	if _, err := call(ctx, r.payers, service.Receive, &walletapi.ReceiveRequest{Owner: wallet.DefaultOwner, Key: minted, Reference: minted, Receipt: receipt.String()}); err != nil {
		return err
	}
	for first := 0; first < r.customers(); first += wallet.MaxPayees {
		err := r.payList(ctx, fmt.Sprint("deposits ", first), min(r.customers()-first, wallet.MaxPayees), min(deposit, treasury/2/uint64(r.customers())), func(line int) (string, account) {
			return r.payers.addresses[first+line], account{r.payers.name, ownerName(first + line)}
		})
		if err != nil {
			return err
		}
	}
	if left, err := r.awaitDeliveries(ctx, r.payers.name); err != nil || left {
		return cmp.Or(err, errors.New("the customers' deposits were not delivered"))
	}
	return nil
}

func (r *run) mint(ctx context.Context, address string) (wallet.Receipt, error) {
	to, unread := money.ParseAddress(address)
	keys, err := r.cluster.Config.TrialIssuerKeys()
	if err := cmp.Or(unread, err); err != nil {
		return wallet.Receipt{}, err
	}
	c, err := r.cluster.Config.Connect(ctx, protocol.Provider, "", 0)
	if err != nil {
		return wallet.Receipt{}, err
	}
	defer c.Close()
	info := c.Info()
	authority := money.GenesisAuthority(info.Network, info.Issuer)
	p := money.Payment{Kind: money.Mint, Network: info.Network, Expiry: info.Expiry(), Amount: treasury, Inputs: []money.Coin{authority}, Outputs: []money.Output{authority.Output, {Owner: to, Value: treasury}}}
	id := p.Sign(keys...)
	result, err := c.Submit(ctx, p.Encode())
	if err == nil && !result.Confirmed() {
		err = fmt.Errorf("the mint was %s", result)
	}
	r.ledger.note(minted, transfer{to: account{r.payers.name, wallet.DefaultOwner}, amount: treasury, confirmed: true, seen: true})
	return wallet.Receipt{Ref: p.Ref(), Coin: p.Coin(id, 1)}, err
}

// payList pays from the first bank's own money.
func (r *run) payList(ctx context.Context, key string, lines int, amount uint64, payee func(line int) (address string, _ account)) error {
	in, accounts := &walletapi.PayListRequest{Owner: wallet.DefaultOwner, Key: key}, make([]account, lines)
	for line := range lines {
		var address string
		address, accounts[line] = payee(line)
		in.Payees = append(in.Payees, &walletapi.Payee{To: address, Amount: amount, Reference: fmt.Sprint(key, " ", line)})
	}
	out, err := call(ctx, r.payers, service.PayList, in)
	for line, result := range out.GetResults() {
		confirmed := result.State == walletapi.State_STATE_CONFIRMED
		r.ledger.note(in.Payees[line].Reference, transfer{from: account{r.payers.name, wallet.DefaultOwner}, to: accounts[line], amount: amount, confirmed: confirmed})
	}
	return err
}

// awaitDeliveries reports whether any receipts are left for a bank, once none are or they have stood still.
func (r *run) awaitDeliveries(ctx context.Context, to string) (left bool, _ error) {
	var last int
	for moved := time.Now(); time.Since(moved) < patience && ctx.Err() == nil; sleep.For(ctx, repeatAfter) {
		out, err := call(ctx, r.payers, service.ListDeliveries, &walletapi.ListDeliveriesRequest{Destination: to, CountOnly: true})
		if err != nil || out.Count == 0 {
			return false, err
		} else if int(out.Count) != last {
			last, moved = int(out.Count), time.Now()
		}
	}
	return true, ctx.Err()
}

func (r *run) timePayroll(ctx context.Context, result *Result) error {
	began, before := time.Now(), r.cpu.read()
	err := r.payList(ctx, "wages", r.Payroll, wage, func(line int) (string, account) {
		return r.shops.addresses[line%r.Owners], account{r.shops.name, ownerName(line % r.Owners)}
	})
	if err != nil {
		return err
	}
	r.say("it is paid after %v", time.Since(began).Round(time.Millisecond))
	_, err = r.awaitDeliveries(ctx, r.shops.name)
	result.ReceiptsPerSecond = math.Round(float64(r.Payroll) / time.Since(began).Seconds())
	all, byPart := r.cpu.since(before, r.Payroll)
	r.say("it is delivered after %v; µs for each receipt: %v", time.Since(began).Round(time.Millisecond), byPart)
	result.CPUPerReceipt = all
	return err
}

// A span is when a sale was due and when it ended, from the start of the load.
type span struct {
	due, ended time.Duration
	answered   bool
	// These are when its request was made, and when its payer had an answer.
	requested, paid time.Duration
}

// sell offers the load, with the fault.
func (r *run) sell(ctx context.Context) (Result, error) {
	random, spans := rand.New(rand.NewPCG(r.Seed, 0)), make([]span, r.sales())
	popularity := rand.NewZipf(random, 1.1, 10, uint64(max(r.Owners/100, 1)-1))
	var selling sync.WaitGroup
	var faultErr error
	began, before := time.Now(), r.cpu.read()
	selling.Go(func() { faultErr = r.strike(ctx) })
	for i := 0; i < len(spans) && ctx.Err() == nil; i++ {
		s := &spans[i]
		s.due = time.Duration(float64(i) / r.SalesPerSecond * float64(time.Second))
		sleep.For(ctx, s.due-time.Since(began))
		t := transfer{from: account{r.payers.name, ownerName(random.IntN(r.customers()))}, to: account{r.shops.name, ownerName(int(popularity.Uint64()))}, amount: 1 + random.Uint64N(dearestSale)}
		selling.Go(func() {
			reference := fmt.Sprint("sale ", i)
			err := r.sale(ctx, reference, &t, func() { s.requested = time.Since(began) }, func() { s.paid = time.Since(began) })
			if s.ended, s.answered = time.Since(began), err == nil; err != nil && !errors.Is(err, context.DeadlineExceeded) {
				t.refusal = err
			}
			r.ledger.note(reference, t)
		})
	}
	selling.Wait()
	result := figuresOf(spans, r.Duration)
	result.Seed = r.Seed
	result.CPU, result.CPUByPart = r.cpu.since(before, result.Sales-result.Unanswered)
	return result, cmp.Or(faultErr, ctx.Err())
}

// sale notes in the transfer what the customer and the till are told.
func (r *run) sale(ctx context.Context, reference string, t *transfer, isRequested, isPaid func()) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	made, err := call(ctx, r.shops, service.MakeRequest, &walletapi.MakeRequestRequest{Owner: t.to.owner, Reference: reference, Amount: t.amount, Deliver: true})
	if err != nil {
		return err
	}
	isRequested()
	var till sync.WaitGroup
	var seen *walletapi.GetRequestResponse
	var unseen error
	till.Go(func() {
		for unseen == nil && seen.GetRequest().GetPaidBy() == "" {
			seen, unseen = call(ctx, r.shops, service.GetRequest, &walletapi.GetRequestRequest{Owner: t.to.owner, Reference: reference, WaitSeconds: 20})
		}
	})
	paid, err := call(ctx, r.payers, service.Pay, &walletapi.PayRequest{Owner: t.from.owner, Key: reference, Request: made.Request.Uri})
	isPaid()
	if t.confirmed = paid.GetPayment().GetState() == walletapi.State_STATE_CONFIRMED; !t.confirmed {
		err = cmp.Or(err, fmt.Errorf("the payment is %s", paid.GetPayment().GetState()))
		cancel()
	}
	till.Wait()
	if t.seen = unseen == nil; t.confirmed && t.seen && (seen.Request.PaidBy != paid.Payment.Id || seen.Request.Doubtful) {
		return fmt.Errorf("payment %s was made, and the till was told %v", paid.Payment.Id, seen.Request)
	}
	return cmp.Or(err, unseen)
}

func figuresOf(spans []span, duration time.Duration) Result {
	r, ms := Result{Sales: len(spans)}, func(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
	var waits []time.Duration
	stages := make(map[string][]time.Duration)
	for _, s := range spans {
		if waits = append(waits, s.ended-s.due); !s.answered {
			r.Unanswered++
			continue
		}
		for name, took := range map[string]time.Duration{"request": s.requested - s.due, "pay": s.paid - s.requested, "deliver": s.ended - s.paid} {
			stages[name] = append(stages[name], took)
		}
	}
	r.StageP50 = make(map[string]float64)
	for name, all := range stages {
		slices.Sort(all)
		r.StageP50[name] = math.Round(ms(all[len(all)/2]))
	}
	slices.Sort(waits)
	r.P50, r.P99, r.Max = ms(waits[len(waits)/2]), ms(waits[len(waits)*99/100]), ms(waits[len(waits)-1])
	// From one end to the next, the sales that are due are among those that have yet to end.
	spans = slices.SortedFunc(slices.Values(spans), func(a, b span) int { return cmp.Compare(a.ended, b.ended) })
	firstDue := time.Duration(math.MaxInt64)
	for i, s := range slices.Backward(spans) {
		from := time.Duration(0)
		if firstDue = min(firstDue, s.due); i > 0 {
			from = spans[i-1].ended
		}
		r.LongestGap = max(r.LongestGap, ms(s.ended-max(from, firstDue)))
	}
	r.SalesPerSecond = float64(r.Sales-r.Unanswered) / max(duration, spans[len(spans)-1].ended).Seconds()
	return r
}
