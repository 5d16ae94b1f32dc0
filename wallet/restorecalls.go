package wallet

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/client"
)

// This file has both ends of the service's calls for a restore of the cluster.

var errNoSince = invalid(errors.New(`the call has no "since": give the time that the operator has named`))

func (h handler) claims(_ context.Context, in *walletapi.ClaimsRequest) (*walletapi.ClaimsResponse, error) {
	if in.Since == nil {
		return nil, errNoSince
	}
	mayLack, err := h.store.MayLackClaims(in.Since.AsTime())
	if err != nil {
		return nil, err
	}
	last, err := h.store.ClaimTurn()
	if err != nil {
		return nil, err
	}
	claims, next, err := h.store.Claims(in.Since.AsTime(), in.Cursor)
	return &walletapi.ClaimsResponse{Next: next, MayLack: &mayLack, Turn: last.Turn, Claims: mapAll(claims, func(c client.Claim) *walletapi.Claim {
		return &walletapi.Claim{Payment: c.Payment, Unanswered: c.Unanswered}
	})}, err
}

// Claims is [Store.Claims].
func (r *Remote) Claims(since time.Time, cursor string) (claims []client.Claim, next string, _ error) {
	out, err := get[walletapi.ClaimsResponse](r, "Claims", &walletapi.ClaimsRequest{Since: timestamppb.New(since), Cursor: cursor})
	return mapAll(out.GetClaims(), func(c *walletapi.Claim) client.Claim {
		return client.Claim{Payment: c.Payment, Unanswered: c.Unanswered}
	}), out.GetNext(), err
}

// ClaimTurn is [Store.ClaimTurn].
func (r *Remote) ClaimTurn() (client.Claim, error) {
	out, err := get[walletapi.ClaimsResponse](r, "Claims", &walletapi.ClaimsRequest{Since: timestamppb.Now()})
	return client.Claim{Turn: out.GetTurn()}, err
}

// MayLackClaims is [Store.MayLackClaims].
func (r *Remote) MayLackClaims(since time.Time) (bool, error) {
	out, err := get[walletapi.ClaimsResponse](r, "Claims", &walletapi.ClaimsRequest{Since: timestamppb.New(since)})
	if err != nil || out.MayLack != nil {
		return out.GetMayLack(), err
	}
	// An earlier release does not say, but doubts an unknown key if it has ever lost history.
	_, err = get[walletapi.GetPaymentResponse](r, "GetPayment", &walletapi.GetPaymentRequest{Owner: DefaultOwner, Key: rand.Text()})
	if doubts := errors.Is(err, ErrMaybePaid); doubts || errors.Is(err, errNotFound) {
		return doubts, nil
	}
	return false, err
}

func (h handler) recheck(ctx context.Context, in *walletapi.RecheckRequest) (*walletapi.RecheckResponse, error) {
	if in.Since == nil {
		return nil, errNoSince
	}
	losses, next, err := h.store.Recheck(ctx, h.cluster, in.Since.AsTime(), in.Cursor)
	return &walletapi.RecheckResponse{Next: next, Losses: mapAll(losses, func(l Loss) *walletapi.Loss {
		return &walletapi.Loss{Owner: l.Owner, Payment: l.Payment.String(), Received: l.Received, Amount: l.Amount, Reference: l.Reference, Key: l.Key, Doubtful: l.Doubtful}
	})}, err
}

// Recheck is [Store.Recheck].
func (r *Remote) Recheck(ctx context.Context, _ Cluster, since time.Time, cursor string) (losses []Loss, next string, _ error) {
	out, _, err := ask[walletapi.RecheckResponse](ctx, r, "Recheck", &walletapi.RecheckRequest{Since: timestamppb.New(since), Cursor: cursor})
	for _, l := range out.GetLosses() {
		loss := Loss{Owner: l.Owner, Received: l.Received, Amount: l.Amount, Reference: l.Reference, Key: l.Key, Doubtful: l.Doubtful}
		err = errors.Join(err, loss.Payment.UnmarshalText([]byte(l.Payment)))
		losses = append(losses, loss)
	}
	return losses, out.GetNext(), err
}
