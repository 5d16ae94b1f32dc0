package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
)

const (
	// DefaultRequestLife is how long a payer has, unless the merchant says.
	DefaultRequestLife = 15 * time.Minute
	maxWait            = 20 * time.Second
)

// ServiceOptions say how a store is served.
type ServiceOptions struct {
	// Delivers, if set, says whether the receipts for an address will be posted: see [Store.Deliveries].
	Delivers func(address string) bool
	// FindsProvider, if set, says whether a provider's receipts can be delivered: see [Store.Parcels]. No new payment goes to one whose cannot.
	FindsProvider func(ctx context.Context, name string) (bool, error)
	// Provider is the name under which the service takes other providers' receipts, or "" if it takes none: see [Store.TakeDelivered].
	Provider string
	// CheckCaller, if set, is asked before a call that has waited returns what it has read. Its error is the answer instead.
	CheckCaller func(context.Context) error
}

// Handler returns the calls of walletapi, in gRPC and HTTP/JSON. They only translate, and leave every rule to the wallet.
// It admits whoever reaches it, and bounds nothing, so put it behind something that does, as "kestrel wallet serve" does.
func (s *Store) Handler(c Cluster, options ServiceOptions) http.Handler {
	return handler{s, c, options, false}.routes()
}

type handler struct {
	store   *Store
	cluster Cluster
	ServiceOptions
	// forCommands is set if the caller has proved that it has the store's keys. It may then pay without a key.
	forCommands bool
}

// serves adds a call that is about the whole store.
func serves[In, Out any](mux *http.ServeMux, name string, run func(context.Context, *In) (*Out, error)) {
	path := "/" + walletapiconnect.WalletServiceName + "/" + name
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, func(ctx context.Context, in *In) (*Out, error) {
		out, err := run(ctx, in)
		if refused, ok := err.(refusal); ok {
			return nil, refused.error
		} else if detail, failed := failureOf(ctx, out, err); failed {
			return nil, wireError(err, detail)
		}
		return out, nil
	}, connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")), connect.WithCompression("gzip", nil, nil)))
}

// failureOf returns the detail of a call's error, unless its caller is to have the response.
func failureOf(ctx context.Context, out any, err error) (_ *walletapi.Failure, failed bool) {
	if err == nil {
		return nil, false
	}
	detail := new(walletapi.Failure)
	if out, pays := out.(interface{ GetPayment() *walletapi.Payment }); pays {
		detail.Payment = out.GetPayment()
	}
	if out, lists := out.(*walletapi.PayListResponse); lists && ctx.Value(commandsKey{}) != nil { // too long for gRPC's trailers
		detail.Results = out.GetResults()
	}
	if errors.Is(err, ErrUnsigned) && detail.Payment != nil && ctx.Value(commandsKey{}) == nil {
		detail.Payment.State = walletapi.State_STATE_UNSIGNED
		return nil, false
	}
	return detail, true
}

// A refusal is the error of [ServiceOptions.CheckCaller].
type refusal struct{ error }

func (h handler) checkCaller(ctx context.Context) error {
	if h.CheckCaller != nil {
		if err := h.CheckCaller(ctx); err != nil {
			return refusal{err}
		}
	}
	return nil
}

type commandsKey struct{}

// ofOwner makes a call about one owner's wallet. An error that keeps it from the wallet says nothing of earlier calls.
func ofOwner[In interface{ GetOwner() string }, Out any](h handler, run func(context.Context, *Wallet, In) (*Out, error)) func(context.Context, In) (*Out, error) {
	return func(ctx context.Context, in In) (*Out, error) {
		if in.GetOwner() == "" { // or a caller that lost its customer's name would spend the bank's own coins
			return nil, invalid(fmt.Errorf("the call names no owner: give one, or %q for the store's first", DefaultOwner))
		}
		w, err := h.store.Wallet(in.GetOwner())
		if errors.Is(err, errNotFound) {
			return nil, h.doubtOwner(ctx, in, err)
		} else if err != nil {
			return nil, err
		}
		return run(ctx, w, in)
	}
}

// doubtOwner is for a call whose owner the store lacks. If the call has a key, or a token for one, the store may have lost its payment with that owner.
func (h handler) doubtOwner(ctx context.Context, in any, absence error) error {
	var since time.Time
	switch in := in.(type) {
	case interface{ GetKeyMade() *timestamppb.Timestamp }:
		since = timeFrom(in.GetKeyMade())
	case interface{ GetKey() string }, interface{ GetToken() string }:
	default:
		return absence
	}
	w, err := h.store.Wallet(DefaultOwner)
	if err != nil {
		return err
	}
	return w.doubtAbsence(ctx, h.cluster, absence, since)
}

func (h handler) routes() http.Handler {
	mux := http.NewServeMux()
	serves(mux, "AddOwners", h.addOwners)
	serves(mux, "GetOwner", ofOwner(h, h.getOwner))
	serves(mux, "ListOwners", h.listOwners)
	serves(mux, "SetControls", ofOwner(h, h.setControls))
	serves(mux, "CutOff", h.cutOff)
	serves(mux, "ClosingBalances", h.closingBalances)
	serves(mux, "MakeRequest", ofOwner(h, h.makeRequest))
	serves(mux, "GetRequest", ofOwner(h, h.getRequest))
	serves(mux, "Receive", ofOwner(h, h.receive))
	serves(mux, "Pay", ofOwner(h, h.pay))
	serves(mux, "PayMany", h.payMany)
	serves(mux, "ReceiveMany", h.receiveMany)
	serves(mux, "ListDeliveries", h.listDeliveries)
	serves(mux, "Refund", ofOwner(h, h.refund))
	serves(mux, "PayList", ofOwner(h, h.payList))
	serves(mux, "GetListProgress", ofOwner(h, h.getListProgress))
	serves(mux, "GetPayment", ofOwner(h, h.getPayment))
	serves(mux, "Cancel", ofOwner(h, h.cancel))
	serves(mux, "Statement", ofOwner(h, h.statement))
	serves(mux, "Feed", h.feed)
	serves(mux, "GetBook", ofOwner(h, h.getBook))
	serves(mux, "PrepareOrder", ofOwner(h, h.prepareOrder))
	serves(mux, "SubmitOrder", ofOwner(h, h.submitOrder))
	serves(mux, "ListOrders", ofOwner(h, h.listOrders))
	serves(mux, "Claims", h.claims)
	serves(mux, "Recheck", h.recheck)
	serves(mux, "RecoverAuthority", ofOwner(h, h.recoverAuthority))
	serves(mux, "Sign", ofOwner(h, h.sign))
	serves(mux, "Prove", ofOwner(h, h.prove))
	serves(mux, "Reserve", ofOwner(h, h.reserve))
	serves(mux, "TakeToken", ofOwner(h, h.takeToken))
	serves(mux, "Capture", ofOwner(h, h.capture))
	serves(mux, "Reclaim", ofOwner(h, h.reclaim))
	if h.forCommands {
		serves(mux, "Maintain", ofOwner(h, h.maintain))
		serves(mux, "Callers", h.callers)
	}
	return mux
}

// keyed returns the options for a caller's key. An empty key is refused as any bad key is, unless it comes from a command.
func (h handler) keyed(key string, made *timestamppb.Timestamp, more ...PayOption) []PayOption {
	if key == "" && h.forCommands {
		return more
	}
	return append(more, WithKey(key), KeyMadeAt(timeFrom(made)))
}

func (h handler) addOwners(_ context.Context, in *walletapi.AddOwnersRequest) (*walletapi.AddOwnersResponse, error) {
	if len(in.Names) == 0 || len(in.Names) > MaxLines {
		return nil, invalid(fmt.Errorf("give from 1 to %d names", MaxLines))
	}
	names, find := mapAll(in.Names, normalName), findOwner
	if in.Exact {
		names, find = in.Names, findExactOwner
	}
	device, err := ParseDeviceKey(in.GetDeviceKey())
	if in.DeviceKey != nil && (err != nil || len(names) > 1) {
		return nil, cmp.Or(err, invalid(errors.New("a device's key is for one owner: give one name")))
	}
	owners, err := h.store.addAll(names, find, device)
	out, wallets := new(walletapi.AddOwnersResponse), h.store.walletsOf(owners)
	if err == nil && h.Provider != "" {
		err = h.store.indexOwners(wallets)
	}
	for i, w := range wallets {
		out.Owners = append(out.Owners, h.ownerMessage(w))
		out.Owners[i].Repeated = owners[i].existed
	}
	return out, err
}

func (h handler) getOwner(_ context.Context, w *Wallet, _ *walletapi.GetOwnerRequest) (*walletapi.GetOwnerResponse, error) {
	b, err := w.Balance()
	controls, unread := w.Controls()
	owner := h.ownerMessage(w)
	owner.Balance, owner.Controls = balanceMessage(b), controlsMessage(controls)
	return &walletapi.GetOwnerResponse{Owner: owner}, cmp.Or(err, unread)
}

func (h handler) listOwners(_ context.Context, in *walletapi.ListOwnersRequest) (*walletapi.ListOwnersResponse, error) {
	owners, err := h.store.Balances(in.After)
	return &walletapi.ListOwnersResponse{Owners: mapAll(owners, func(o OwnerBalance) *walletapi.Owner {
		return &walletapi.Owner{Name: o.Name, Balance: balanceMessage(o.Balance)}
	})}, err
}

func (h handler) makeRequest(_ context.Context, w *Wallet, in *walletapi.MakeRequestRequest) (*walletapi.MakeRequestResponse, error) {
	now := timeOfDay(h.cluster.Info())
	expires := now.Add(DefaultRequestLife)
	if in.Expires != nil {
		expires = in.Expires.AsTime()
	}
	options := []RequestOption{WithReceiptURL(in.ReceiptUrl)}
	if in.Deliver && h.Provider == "" {
		return nil, errTakesNoDeliveries
	} else if in.Deliver {
		options = append(options, WithProvider(h.Provider))
	}
	r, err := w.newRequest(in.Reference, in.Amount, now, expires, options...)
	return &walletapi.MakeRequestResponse{Request: requestMessage(r)}, err
}

func (h handler) getRequest(ctx context.Context, w *Wallet, in *walletapi.GetRequestRequest) (*walletapi.GetRequestResponse, error) {
	r, err := w.Request(in.Reference)
	if err == nil && !r.Paid() && !r.Pending && in.WaitSeconds > 0 {
		waiting, cancel := context.WithTimeout(ctx, min(time.Duration(in.WaitSeconds)*time.Second, maxWait))
		defer cancel()
		r, err = w.awaitPaid(waiting, r)
		if err := h.checkCaller(ctx); err != nil {
			return nil, err
		}
	}
	if r.Pending && !h.forCommands { // which is how a posted receipt's sale is reported
		r, err = w.closeRequest(ctx, h.cluster, r)
	}
	return &walletapi.GetRequestResponse{Request: requestMessage(r)}, err
}

func (h handler) receive(ctx context.Context, w *Wallet, in *walletapi.ReceiveRequest) (*walletapi.ReceiveResponse, error) {
	r, err := ParseReceipt(in.Receipt)
	if err != nil {
		return nil, invalid(err)
	}
	options := h.keyed(in.Key, nil, WithReference(in.Reference), FromPayer(in.Payer), OneSiteUpTo(in.OneSiteUpTo))
	if in.Refuse {
		options = append(options, Refusing())
	}
	t, err := w.Take(ctx, h.cluster, r, options...)
	out := &walletapi.ReceiveResponse{Verdict: walletapi.Verdict_VERDICT_ACCEPTED, Repeated: t.Repeated, Amount: r.Coin.Value, Request: requestMessage(t.Request), Mismatch: t.Mismatch}
	if t.Mismatch != "" {
		out.Coin = r.Coin.Append(nil)
	}
	if t.Doubtful {
		out.Verdict = walletapi.Verdict_VERDICT_DOUBTFUL
	} else if t.Mismatch != "" {
		out.Verdict = walletapi.Verdict_VERDICT_MISMATCH
	}
	return out, err
}

func (h handler) pay(ctx context.Context, w *Wallet, in *walletapi.PayRequest) (*walletapi.PayResponse, error) {
	options := h.keyed(in.Key, in.KeyMade)
	if in.Request == "" {
		to, provider, err := ParseFullAddress(in.To)
		if err != nil {
			return nil, invalid(err)
		}
		options = append(options, WithReference(in.Reference), ToProvider(provider), h.routable(ctx, Payee{Provider: provider}))
		p, err := w.Pay(ctx, h.cluster, to, in.Amount, options...)
		return payResponse(p, provider != "", options), err
	}
	r, err := ParseRequest(in.Request)
	if err == nil && (in.To != "" || in.Reference != "" || in.Amount != 0 && in.Amount != r.Amount) {
		err = fmt.Errorf("the request is for %d, and has its own address and reference: leave those out", r.Amount)
	}
	if err != nil {
		return nil, invalid(err)
	}
	delivers := r.ReceiptURL != "" && h.Delivers != nil && h.Delivers(r.ReceiptURL)
	if delivers {
		options = append(options, delivering(r.ReceiptURL))
	}
	options = append(options, h.routable(ctx, Payee{Provider: r.Provider}))
	p, err := w.PayRequest(ctx, h.cluster, r, options...)
	return payResponse(p, delivers || r.Provider != "", options), err
}

func (h handler) refund(ctx context.Context, w *Wallet, in *walletapi.RefundRequest) (*walletapi.RefundResponse, error) {
	to, provider, err := ParseFullAddress(in.To)
	options := h.keyed(in.Key, in.KeyMade, ToProvider(provider), h.routable(ctx, Payee{Provider: provider}))
	coin, notCoin := money.DecodeCoin(in.Coin)
	var p Payment
	switch {
	case err != nil:
		return nil, invalid(err)
	case in.Sale != "" && len(in.Coin) == 0 && (in.Amount == nil || *in.Amount > 0):
		p, err = w.RefundSale(ctx, h.cluster, in.Sale, in.GetAmount(), to, options...)
	case in.Sale == "" && notCoin == nil && in.Amount == nil:
		p, err = w.PayRefund(ctx, h.cluster, coin, to, options...)
	default:
		return nil, invalid(errors.New("give a sale and perhaps an amount above 0, or else the body of a coin"))
	}
	return &walletapi.RefundResponse{Payment: paymentMessage(p)}, err
}

func (h handler) payList(ctx context.Context, w *Wallet, in *walletapi.PayListRequest) (*walletapi.PayListResponse, error) {
	payees, err := payeesFrom(in.Payees)
	if err != nil {
		return nil, err
	}
	options := h.keyed(in.Key, in.KeyMade, WithAlias(in.Alias), AlsoKnownAs(in.KnownAs), After(in.After), h.routable(ctx, payees...))
	if in.GiveUp {
		options = append(options, GiveUp())
	}
	if in.DryRun {
		options = append(options, DryRun())
	}
	results, err := w.PayList(ctx, h.cluster, payees, options...)
	return &walletapi.PayListResponse{Results: mapAll(results, resultMessage), Payment: paymentMessage(firstUnsigned(results))}, err
}

func (h handler) getListProgress(ctx context.Context, w *Wallet, in *walletapi.GetListProgressRequest) (*walletapi.GetListProgressResponse, error) {
	if err := h.store.LookForLaterCopy(ctx, h.cluster); err != nil {
		return nil, maybePaid(err)
	} else if err := w.lookIf(ctx, h.cluster, callerKey{Name: normalName(in.Key)}.isNew); err != nil {
		return nil, err
	}
	paid, err := w.ListProgress(in.Key)
	return &walletapi.GetListProgressResponse{Confirmed: int64(paid)}, err
}

func (h handler) getPayment(ctx context.Context, w *Wallet, in *walletapi.GetPaymentRequest) (*walletapi.GetPaymentResponse, error) {
	if err := w.lookIf(ctx, h.cluster, callerKey{Name: normalName(in.Key)}.isNew); err != nil {
		return nil, err
	}
	p, err := w.PaymentFor(in.Key)
	return &walletapi.GetPaymentResponse{Payment: paymentMessage(p)}, err
}

func (h handler) cancel(ctx context.Context, w *Wallet, in *walletapi.CancelRequest) (*walletapi.CancelResponse, error) {
	if h.forCommands && in.Key == "" {
		p, err := w.Cancel(ctx, h.cluster, idFrom(in.Id))
		return &walletapi.CancelResponse{Payment: paymentMessage(p)}, err
	}
	if err := w.lookIf(ctx, h.cluster, callerKey{Name: normalName(in.Key)}.isNew); err != nil {
		return nil, err
	}
	p, err := w.PaymentFor(in.Key)
	if p.Repeated = true; err == nil && p.Pending() {
		p, err = w.Cancel(ctx, h.cluster, p.SavedAs)
	}
	return &walletapi.CancelResponse{Payment: paymentMessage(p)}, err
}

func (handler) statement(_ context.Context, w *Wallet, in *walletapi.StatementRequest) (*walletapi.StatementResponse, error) {
	lines, err := w.Statement(Period{timeFrom(in.From), timeFrom(in.Until), in.Before, int(in.Limit)})
	return &walletapi.StatementResponse{Lines: mapAll(lines, lineMessage)}, err
}

func (h handler) feed(ctx context.Context, in *walletapi.FeedRequest) (*walletapi.FeedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(in.WaitSeconds)*time.Second, maxWait))
	defer cancel()
	for {
		lines, err := h.store.Feed(in.Cursor, int(in.Limit))
		if err := h.checkCaller(ctx); err != nil {
			return nil, err
		}
		if len(lines) > 0 {
			return &walletapi.FeedResponse{Lines: mapAll(lines, lineMessage), Cursor: lines[len(lines)-1].Cursor}, nil
		} else if err != nil || ctx.Err() != nil {
			return &walletapi.FeedResponse{Cursor: in.Cursor}, err
		}
		time.Sleep(timing.Tick)
	}
}

func (h handler) getBook(ctx context.Context, w *Wallet, in *walletapi.GetBookRequest) (*walletapi.GetBookResponse, error) {
	switch in.Book {
	case "payments":
		all, err := w.Payments()
		return &walletapi.GetBookResponse{Payments: mapAll(all, paymentMessage)}, err
	case "requests":
		all, err := w.Requests()
		return &walletapi.GetBookResponse{Requests: mapAll(all, requestMessage)}, err
	case "receipts":
		all, err := w.Receipts()
		return &walletapi.GetBookResponse{Coins: mapAll(all, func(r Received) *walletapi.Coin { return coinMessage(Refund{Received: r}) })}, err
	case "refunds":
		all, err := w.Refunds()
		if errors.Is(err, ErrUnchecked) {
			h.store.tryLook(ctx, h.cluster)
			if all, err = w.Refunds(); h.forCommands && errors.Is(err, ErrUnchecked) {
				err = nil
			}
		}
		return &walletapi.GetBookResponse{Coins: mapAll(all, coinMessage)}, err
	}
	return nil, invalid(errors.New("the book must be payments, requests, receipts or refunds"))
}

func (h handler) prepareOrder(ctx context.Context, w *Wallet, in *walletapi.PrepareOrderRequest) (*walletapi.PrepareOrderResponse, error) {
	const longest = 1 << 30 // seconds, so that they fit a duration
	var o *Order
	validFor, options := time.Duration(max(min(in.ValidSeconds, longest), -1))*time.Second, h.keyed(in.Key, in.KeyMade)
	payees, err := payeesFrom(in.Mint)
	switch {
	case err != nil:
	case len(payees) > 0 && in.Redeem > 0, in.Successor != "" && (len(payees) > 0 || in.Redeem > 0):
		err = invalid(errors.New("an order either mints or redeems, or names a successor"))
	case in.Successor != "":
		var successor money.Owner
		if successor, err = ParseAddress(in.Successor); err != nil {
			return nil, invalid(err)
		}
		o, err = w.PrepareSuccession(ctx, h.cluster, successor, validFor, options...)
	case len(payees) > 0:
		o, err = w.PrepareMints(ctx, h.cluster, payees, validFor, options...)
	default:
		o, err = w.PrepareRedeem(ctx, h.cluster, in.Redeem, validFor, options...)
	}
	if err != nil {
		return nil, err
	}
	return &walletapi.PrepareOrderResponse{Order: o.text(), Repeated: o.repeated}, nil
}

func (h handler) submitOrder(ctx context.Context, w *Wallet, in *walletapi.SubmitOrderRequest) (*walletapi.SubmitOrderResponse, error) {
	o, err := parseOrder([]byte(in.Order))
	if err != nil {
		return nil, invalid(err)
	}
	p, err := w.Submit(ctx, h.cluster, o, h.keyed(in.Key, nil)...)
	return &walletapi.SubmitOrderResponse{Payment: paymentMessage(p)}, err
}

func (h handler) listOrders(ctx context.Context, w *Wallet, in *walletapi.ListOrdersRequest) (*walletapi.ListOrdersResponse, error) {
	var more []*Order
	for _, text := range in.Add {
		o, err := parseOrder([]byte(text))
		if err != nil {
			return nil, invalid(err)
		}
		more = append(more, o)
	}
	all, err := w.Orders(ctx, h.cluster, more...)
	return &walletapi.ListOrdersResponse{Orders: mapAll(all, orderMessage)}, err
}

func (h handler) maintain(ctx context.Context, w *Wallet, in *walletapi.MaintainRequest) (_ *walletapi.MaintainResponse, err error) {
	out := new(walletapi.MaintainResponse)
	switch in.Job {
	case "resume":
		err = w.Resume(ctx, h.cluster)
	case "merge":
		out.Merged, err = w.Merge(ctx, h.cluster)
	case "check":
		err = w.Check(ctx, h.cluster)
	case "accept":
		err = w.Accept()
	case "hold", "free":
		var o *Order
		if o, err = parseOrder([]byte(in.Order)); err == nil {
			err = w.hold(o, in.Job == "hold")
		}
	case "check-all":
		err = h.store.CheckAll(ctx, h.cluster)
	case "marks":
		err = h.store.SendOwedMarks(ctx, h.cluster)
	case "accept-all":
		err = h.store.AcceptAll()
	default:
		err = fmt.Errorf("the program that has the wallet open does not know %q: upgrade it", in.Job)
	}
	return out, err
}

func (h handler) callers(ctx context.Context, in *walletapi.CallersRequest) (_ *walletapi.CallersResponse, err error) {
	out := new(walletapi.CallersResponse)
	if g := in.Grant; g != nil {
		out.Token, err = h.store.Grant(Caller{g.Name, Role(g.Role), int(g.CallsPerSecond)})
	} else if in.Revoke != nil {
		err = h.store.Revoke(*in.Revoke)
		h.store.SendOwedMarks(ctx, h.cluster)
	}
	all, unread := h.store.Callers()
	out.Callers = mapAll(all, func(c Caller) *walletapi.Caller {
		return &walletapi.Caller{Name: c.Name, Role: string(c.Role), CallsPerSecond: int64(c.CallsPerSecond)}
	})
	return out, cmp.Or(err, unread)
}
