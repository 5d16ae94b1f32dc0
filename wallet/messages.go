package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

// This file turns the wallet's values and errors into the service's messages, and back.

func mapAll[From, To any](items []From, convert func(From) To) (all []To) {
	for _, item := range items {
		all = append(all, convert(item))
	}
	return all
}

func stampOf(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}

func timeFrom(stamp *timestamppb.Timestamp) time.Time {
	if stamp == nil {
		return time.Time{}
	}
	return stamp.AsTime()
}

func idText(id money.ID) string {
	if id == (money.ID{}) {
		return ""
	}
	return id.String()
}

func idFrom(text string) (id money.ID) {
	id.UnmarshalText([]byte(text)) // which leaves an empty one zero
	return id
}

func balanceMessage(b Balance) *walletapi.Balance {
	return &walletapi.Balance{Spendable: b.Spendable, Reserved: b.Reserved, Change: b.Change, Missing: b.Missing, Coins: int64(b.Coins), PendingPayments: int64(b.Pending), Stale: string(b.Stale)}
}

func balanceFrom(m *walletapi.Balance) Balance {
	return Balance{m.GetSpendable(), int(m.GetCoins()), m.GetReserved(), m.GetChange(), int(m.GetPendingPayments()), m.GetMissing(), Staleness(m.GetStale())}
}

func requestMessage(r Request) *walletapi.Request {
	if r.Reference == "" {
		return nil
	}
	return &walletapi.Request{Uri: r.URI(), Reference: r.Reference, Amount: r.Amount, Expires: stampOf(time.Unix(r.Expiry, 0)), PaidBy: idText(r.PaidBy), Address: r.To.String(), Doubtful: r.Doubtful, Pending: r.Pending}
}

func requestFrom(m *walletapi.Request) Request {
	if m == nil {
		return Request{}
	}
	r, _ := parseRequestFields(m.Uri[len(requestScheme)+1:]) // one that a salvage left has no amount
	r.PaidBy, r.Doubtful, r.Pending = idFrom(m.PaidBy), m.Doubtful, m.Pending
	return r
}

func stateOf(reason api.Reason) walletapi.State {
	switch result := (client.Result{Reason: reason}); {
	case reason == 0:
		return walletapi.State_STATE_UNSPECIFIED
	case result.Confirmed():
		return walletapi.State_STATE_CONFIRMED
	case result.Final():
		return walletapi.State_STATE_REJECTED
	case forgotten(result):
		return walletapi.State_STATE_UNKNOWN
	}
	return walletapi.State_STATE_PENDING
}

func paymentMessage(p Payment) *walletapi.Payment {
	if p.Inputs == nil {
		return nil
	}
	id := p.ID()
	m := &walletapi.Payment{State: stateOf(p.Result.Reason), Repeated: p.Repeated, Id: id.String(), Saved: stampOf(p.Saved), Reason: int32(p.Result.Reason), Body: p.Encode(), References: p.References}
	if receipt, ok := p.Receipt(); ok && p.Result.Confirmed() {
		m.Receipt = receipt.String()
	}
	if full, ok := p.FullReceipt(); ok && p.Result.Confirmed() {
		m.FullReceipt = full.String()
	}
	if token, ok := p.Token(); ok {
		m.Token, m.Receipt, m.FullReceipt = token.String(), "", ""
	}
	if p.SavedAs != id {
		m.SavedAs = p.SavedAs.String()
	}
	return m
}

func paymentFrom(m *walletapi.Payment) (p Payment) {
	if m == nil {
		return p
	}
	p = Payment{Result: client.Result{Reason: api.Reason(m.Reason)}, Saved: timeFrom(m.Saved), SavedAs: idFrom(cmp.Or(m.SavedAs, m.Id)), Repeated: m.Repeated, References: m.References}
	p.Decode(m.Body)
	token, _ := ParseToken(m.Token)
	p.Reserves = token.condition
	return p
}

func payeeMessage(p Payee) *walletapi.Payee {
	return &walletapi.Payee{To: FullAddress(p.To, p.Provider), Amount: p.Amount, Reference: p.Reference}
}

func payeesFrom(messages []*walletapi.Payee) (payees []Payee, _ error) {
	for i, m := range messages {
		to, provider, err := ParseFullAddress(m.To)
		if err != nil {
			return nil, invalid(fmt.Errorf("payee %d: %w", i+1, err))
		}
		payees = append(payees, Payee{to, m.Amount, m.Reference, provider})
	}
	return payees, nil
}

func resultMessage(r PayeeResult) *walletapi.PayeeResult {
	m := &walletapi.PayeeResult{State: stateOf(r.Reason), Repeated: r.Repeated, Reason: int32(r.Reason), OtherList: r.OtherList}
	if r.Receipt != (Receipt{}) {
		m.Receipt = r.Receipt.String()
	} else if r.Unsigned != nil {
		m.State = walletapi.State_STATE_UNSIGNED
	}
	return m
}

func firstUnsigned(results []PayeeResult) Payment {
	for _, r := range results {
		if r.Unsigned != nil {
			return *r.Unsigned
		}
	}
	return Payment{}
}

func resultFrom(m *walletapi.PayeeResult) PayeeResult {
	receipt, _ := ParseReceipt(m.Receipt)
	return PayeeResult{Reason: api.Reason(m.Reason), Receipt: receipt, Repeated: m.Repeated, OtherList: m.OtherList}
}

func lineMessage(l Line) *walletapi.Line {
	return &walletapi.Line{
		Cursor: l.Cursor, Owner: l.Owner, Time: stampOf(l.Time), Kind: string(l.Kind), PaidIn: l.In, PaidOut: l.Out, Balance: l.Balance,
		Reference: l.Reference, Counterparty: l.Counterparty, Key: l.Key, Payment: idText(l.Payment), Receipt: l.Receipt,
	}
}

func lineFrom(m *walletapi.Line) Line {
	return Line{m.Cursor, m.Owner, timeFrom(m.Time), LineKind(m.Kind), m.PaidIn, m.PaidOut, m.Balance, m.Reference, m.Counterparty, m.Key, idFrom(m.Payment), m.Receipt}
}

func coinMessage(r Refund) *walletapi.Coin {
	m := &walletapi.Coin{Body: r.Coin.Append(nil), Time: stampOf(r.Time), Amount: r.Coin.Value, Reference: r.Reference, Mismatch: r.Mismatch, Doubtful: r.Doubtful, Unchecked: r.Unchecked}
	if r.Payment != nil {
		m.Refund = paymentMessage(*r.Payment)
	}
	return m
}

func refundFrom(m *walletapi.Coin) Refund {
	coin, _ := money.DecodeCoin(m.Body)
	r := Refund{Received: Received{timeFrom(m.Time), coin, m.Reference, m.Mismatch}, Doubtful: m.Doubtful, Unchecked: m.Unchecked}
	if m.Refund != nil {
		r.Payment = new(paymentFrom(m.Refund))
	}
	return r
}

func orderMessage(r OrderRecord) *walletapi.OrderRecord {
	return &walletapi.OrderRecord{Digest: r.Digest.String(), Kind: r.Kind.String(), Amount: r.Amount, Parties: mapAll(r.Parties, money.Owner.String), State: string(r.State), Time: stampOf(r.Time), Exact: r.Exact, Payment: idText(r.Payment)}
}

func orderFrom(m *walletapi.OrderRecord) OrderRecord {
	r := OrderRecord{money.Digest(idFrom(m.Digest)), money.Mint, m.Amount, nil, OrderState(m.State), timeFrom(m.Time), m.Exact, idFrom(m.Payment)}
	for r.Kind < money.Succession && r.Kind.String() != m.Kind {
		r.Kind++
	}
	r.Parties = mapAll(m.Parties, func(address string) money.Owner { o, _ := money.ParseAddress(address); return o })
	return r
}

// failureKinds names the errors that cross to a caller, with the code of each. The first that an error is gives its code.
// An error that is none of them is a refusal: the call has done nothing, and a repeat would get the same.
var failureKinds = []struct {
	name string
	err  error
	code connect.Code
}{
	{"pending", ErrPending, connect.CodeUnavailable},
	{"unsigned", ErrUnsigned, connect.CodeUnavailable},
	{"conflict", ErrConflict, connect.CodeAlreadyExists},
	{"lost history", errLostHistory, connect.CodeDataLoss},
	{"maybe paid", ErrMaybePaid, connect.CodeUnavailable},
	{"received", ErrReceived, connect.CodeAlreadyExists},
	{"cursor", ErrCursor, connect.CodeDataLoss},
	{"stopped", errStopped, connect.CodeUnavailable},
	{"try again", errTryAgain, connect.CodeUnavailable},
	{"cancelled", context.Canceled, connect.CodeUnavailable},
	{"timed out", context.DeadlineExceeded, connect.CodeUnavailable},
	{"bad input", errBadInput, connect.CodeInvalidArgument},
	{"not found", errNotFound, connect.CodeNotFound},
	{"stale", ErrStale, connect.CodeFailedPrecondition},
	{"damaged", ErrDamaged, connect.CodeUnavailable},
	{"mended", ErrMended, connect.CodeUnavailable},
	{"shows all", ErrShowsAll, connect.CodeFailedPrecondition},
	{"captured", ErrCaptured, connect.CodeFailedPrecondition},
	{"mismatch", ErrMismatch, connect.CodeFailedPrecondition},
	{"doubtful", ErrDoubtful, connect.CodeFailedPrecondition},
}

// wireError returns the service's error for one of the wallet's. It adds the kinds to the detail.
func wireError(err error, detail *walletapi.Failure) *connect.Error {
	code := connect.CodeFailedPrecondition
	for _, kind := range slices.Backward(failureKinds) {
		if errors.Is(err, kind.err) {
			code, detail.Kinds = kind.code, append(detail.Kinds, kind.name)
		}
	}
	wire := connect.NewError(code, errors.New(err.Error()))
	if d, err := connect.NewErrorDetail(detail); err == nil {
		wire.AddDetail(d)
	}
	return wire
}

// A flatError is an error's text, and those of the package's errors that it is.
type flatError struct {
	text  string
	kinds []error
}

func (e *flatError) Error() string   { return e.text }
func (e *flatError) Unwrap() []error { return e.kinds }

// errNoReply means that a call may or may not have been carried out.
var errNoReply = errors.New("the program that has the wallet open did not reply")

// errorFrom is the inverse of [wireError].
func errorFrom(err error) (*walletapi.Failure, error) {
	if wire, ok := errors.AsType[*connect.Error](err); ok && len(wire.Details()) == 1 {
		value, _ := wire.Details()[0].Value()
		if detail, ok := value.(*walletapi.Failure); ok {
			flat := &flatError{text: wire.Message()}
			for _, kind := range failureKinds {
				if slices.Contains(detail.Kinds, kind.name) {
					flat.kinds = append(flat.kinds, kind.err)
				}
			}
			return detail, flat
		}
	}
	return nil, fmt.Errorf("%w: %w", errNoReply, err)
}
