package wallet

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"math"
	"time"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/money"
)

// This file has both ends of the service's calls for devices, proofs, reservations and the issuer's succession.

func (h handler) sign(ctx context.Context, w *Wallet, in *walletapi.SignRequest) (*walletapi.SignResponse, error) {
	var id money.ID
	signature, err := ParseDeviceSignature(in.Signature)
	if err := errors.Join(err, id.UnmarshalText([]byte(in.Id))); err != nil {
		return nil, invalid(err)
	}
	p, err := w.Sign(ctx, h.cluster, id, signature)
	return &walletapi.SignResponse{Payment: paymentMessage(p)}, err
}

func (w remoteWallet) Sign(ctx context.Context, _ Cluster, id money.ID, signature money.P256Signature) (Payment, error) {
	return payThrough[walletapi.SignResponse](ctx, w, "Sign", true, nil, &walletapi.SignRequest{Owner: w.name, Id: id.String(), Signature: hex.EncodeToString(signature[:])})
}

func (h handler) prove(ctx context.Context, w *Wallet, in *walletapi.ProveRequest) (*walletapi.ProveResponse, error) {
	f, err := w.Prove(ctx, h.cluster, in.Receipt, in.ShowAll)
	return &walletapi.ProveResponse{Proof: f.String()}, err
}

func (w remoteWallet) Prove(ctx context.Context, _ Cluster, receipt string, showAll bool) (FullReceipt, error) {
	out, _, err := ask[walletapi.ProveResponse](ctx, w.remote, "Prove", &walletapi.ProveRequest{Owner: w.name, Receipt: receipt, ShowAll: showAll})
	if err != nil {
		return FullReceipt{}, err
	}
	return ParseFullReceipt(out.Proof)
}

func lastingFrom(seconds *uint32) PayOption {
	if seconds == nil {
		return func(*payOptions) {}
	}
	return Lasting(time.Duration(*seconds) * time.Second)
}

func (o payOptions) lastingSeconds() *uint32 {
	if o.lasting == nil {
		return nil
	}
	return new(uint32(min(max(math.Ceil(o.lasting.Seconds()), 0), math.MaxUint32)))
}

func (h handler) reserve(ctx context.Context, w *Wallet, in *walletapi.ReserveRequest) (*walletapi.ReserveResponse, error) {
	merchant, err := ParseAddress(in.To)
	if err != nil {
		return nil, invalid(err)
	}
	p, err := w.Reserve(ctx, h.cluster, merchant, in.Amount, timeFrom(in.Until), h.keyed(in.Key, in.KeyMade, WithReference(in.Reference), lastingFrom(in.ForSeconds))...)
	return &walletapi.ReserveResponse{Payment: paymentMessage(p)}, err
}

func (w remoteWallet) Reserve(ctx context.Context, _ Cluster, merchant money.Owner, amount uint64, until time.Time, options ...PayOption) (Payment, error) {
	key, o, err := keyIn(options)
	in := &walletapi.ReserveRequest{Owner: w.name, Key: key, KeyMade: stampOf(o.keyMade), To: merchant.String(), Amount: amount, Reference: o.reference, Until: stampOf(until), ForSeconds: o.lastingSeconds()}
	return payThrough[walletapi.ReserveResponse](ctx, w, "Reserve", key != "", err, in)
}

func (h handler) takeToken(ctx context.Context, w *Wallet, in *walletapi.TakeTokenRequest) (*walletapi.TakeTokenResponse, error) {
	t, err := ParseToken(in.Token)
	if err != nil {
		return nil, invalid(err)
	}
	repeated, err := w.TakeToken(ctx, h.cluster, t, timeFrom(in.NeededUntil), h.keyed(in.Key, nil, lastingFrom(in.NeededForSeconds))...)
	return &walletapi.TakeTokenResponse{Amount: t.Amount(), Until: stampOf(t.Until()), Repeated: repeated}, err
}

func (w remoteWallet) TakeToken(ctx context.Context, _ Cluster, t Token, neededUntil time.Time, options ...PayOption) (bool, error) {
	key, o, err := keyIn(options)
	if err != nil {
		return false, err
	}
	out, _, err := ask[walletapi.TakeTokenResponse](ctx, w.remote, "TakeToken", &walletapi.TakeTokenRequest{Owner: w.name, Key: key, Token: t.String(), NeededUntil: stampOf(neededUntil), NeededForSeconds: o.lastingSeconds()})
	return out.GetRepeated(), maybeTaken(err)
}

func (h handler) capture(ctx context.Context, w *Wallet, in *walletapi.CaptureRequest) (*walletapi.CaptureResponse, error) {
	t, err := ParseToken(in.Token)
	if err == nil && in.Amount == nil { // or a caller that lost the amount would give everything back
		err = errors.New("give the amount, which is 0 to release the reservation")
	}
	if err != nil {
		return nil, invalid(err)
	}
	p, err := w.Capture(ctx, h.cluster, t, *in.Amount)
	return &walletapi.CaptureResponse{Payment: paymentMessage(p)}, err
}

func (w remoteWallet) Capture(ctx context.Context, _ Cluster, t Token, amount uint64) (Payment, error) {
	return payThrough[walletapi.CaptureResponse](ctx, w, "Capture", true, nil, &walletapi.CaptureRequest{Owner: w.name, Token: t.String(), Amount: &amount})
}

func (h handler) reclaim(ctx context.Context, w *Wallet, in *walletapi.ReclaimRequest) (*walletapi.ReclaimResponse, error) {
	t, err := ParseToken(in.Token)
	if err != nil {
		return nil, invalid(err)
	}
	r, err := w.Reclaim(ctx, h.cluster, t, in.Captured)
	return &walletapi.ReclaimResponse{Amount: r.Amount, Repeated: r.Repeated, Payment: paymentMessage(r.Payment)}, err
}

func (w remoteWallet) Reclaim(ctx context.Context, _ Cluster, t Token, captured uint64) (Reclaimed, error) {
	out, detail, err := ask[walletapi.ReclaimResponse](ctx, w.remote, "Reclaim", &walletapi.ReclaimRequest{Owner: w.name, Token: t.String(), Captured: captured})
	return Reclaimed{out.GetAmount(), out.GetRepeated(), paymentFrom(cmp.Or(out.GetPayment(), detail.GetPayment()))}, unanswered(err, true)
}

func (h handler) recoverAuthority(ctx context.Context, w *Wallet, in *walletapi.RecoverAuthorityRequest) (*walletapi.RecoverAuthorityResponse, error) {
	var candidates []money.Authority
	for _, raw := range in.Authorities {
		a, err := money.DecodeAuthority(raw)
		if err != nil {
			return nil, invalid(err)
		}
		candidates = append(candidates, a)
	}
	issuer, err := w.RecoverAuthority(ctx, h.cluster, candidates)
	return &walletapi.RecoverAuthorityResponse{Issuer: issuer.String()}, err
}

func (w remoteWallet) RecoverAuthority(ctx context.Context, _ Cluster, candidates []money.Authority) (money.Owner, error) {
	in := &walletapi.RecoverAuthorityRequest{Owner: w.name, Authorities: mapAll(candidates, func(a money.Authority) []byte { return a.Append(nil) })}
	out, _, err := ask[walletapi.RecoverAuthorityResponse](ctx, w.remote, "RecoverAuthority", in)
	if err != nil {
		return money.Owner{}, err
	}
	return money.ParseAddress(out.Issuer)
}

func (w remoteWallet) PrepareSuccession(ctx context.Context, _ Cluster, successor money.Owner, validFor time.Duration, options ...PayOption) (*Order, error) {
	return w.prepare(ctx, &walletapi.PrepareOrderRequest{Successor: successor.String()}, validFor, options)
}
