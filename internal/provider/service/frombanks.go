package service

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

// This file is the port at which other providers hand in receipts. It has no other call, and admits only credentials that the directory lists.

const (
	maxReceiptsInCall, maxDeliveryBytes = 2000, 2 << 20
	takeTimeout                         = 20 * time.Second
	// maxCallsOfPayer bounds one provider's calls. Any more are refused.
	maxCallsOfPayer = 2 * postsToBank
	// These bound the receipts that are being taken, which each wait for two sites and for the disk. Any more wait for their turn.
	maxTakingOfPayer, maxTaking = 8192, 4 * 8192
)

// A payingBank is what one provider has under way here.
type payingBank struct {
	name   string
	calls  chan struct{}
	taking *semaphore.Weighted
}

type payingBankKey struct{}

type bankPort struct {
	*server
	listings *listings
	taking   *semaphore.Weighted
	payers   sync.Map // a *payingBank for each name
}

func (s *server) serveBanks(ctx context.Context, listener net.Listener, l *listings) error {
	p := &bankPort{server: s, listings: l, taking: semaphore.NewWeighted(maxTaking)}
	const path = walletapiconnect.DeliveryServiceDeliverProcedure
	mux := http.NewServeMux()
	mux.Handle(path, connect.NewUnaryHandlerSimple(path, p.deliver, connect.WithReadMaxBytes(maxDeliveryBytes), connect.WithCompression("gzip", nil, nil)))
	web := &http.Server{Handler: p.admit(mux), TLSConfig: s.Credential.ServerConfigForProviders(), ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug)}
	return listen.ServeHTTP(ctx, web, listener, listen.Limits{Strangers: maxConnections / 16, Admitted: maxConnections, HandshakesPerSecond: 250})
}

func (p *bankPort) admit(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		control, end := http.NewResponseController(w), time.Now().Add(takeTimeout+listen.SilenceTimeout)
		control.SetReadDeadline(end)
		control.SetWriteDeadline(end)
		ctx, cancel := context.WithTimeout(r.Context(), takeTimeout)
		defer cancel()
		id, err := pki.Peer(r.TLS)
		if err == nil && id.Role != protocol.Provider {
			err = fmt.Errorf("%s may not call here: use a provider's credential", id)
		} else if err == nil {
			err = p.listings.checkSerial(ctx, id.Name, id.Serial)
		}
		if err != nil {
			listen.ConnOf(r).TurnAway(w)
			refuse(w, r, connect.CodeUnauthenticated, "%.300s", err)
			return
		}
		if conn := listen.ConnOf(r); !conn.Admitted() {
			if conn.Admit(id.Name, nil); r.ProtoMajor == 2 {
				conn.Multiplex()
			}
		}
		payer := p.payerNamed(id.Name)
		select {
		case payer.calls <- struct{}{}:
			defer func() { <-payer.calls }()
			next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, payingBankKey{}, payer)))
		default:
			refuse(w, r, connect.CodeResourceExhausted, "%s has %d calls under way here: wait, and repeat the call", id, maxCallsOfPayer)
		}
	}
}

func (p *bankPort) payerNamed(name string) *payingBank {
	payer, found := p.payers.Load(name)
	if !found {
		payer, _ = p.payers.LoadOrStore(name, &payingBank{name, make(chan struct{}, maxCallsOfPayer), semaphore.NewWeighted(maxTakingOfPayer)})
	}
	return payer.(*payingBank)
}

// deliver does not say why a receipt is not taken, since another bank must not learn who has an account here.
func (p *bankPort) deliver(ctx context.Context, in *walletapi.DeliverRequest) (*walletapi.DeliverResponse, error) {
	if len(in.Receipts) > maxReceiptsInCall {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("give up to %d receipts in a call", maxReceiptsInCall))
	}
	payer := ctx.Value(payingBankKey{}).(*payingBank)
	for _, room := range []*semaphore.Weighted{payer.taking, p.taking} {
		if err := room.Acquire(ctx, int64(len(in.Receipts))); err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		defer room.Release(int64(len(in.Receipts)))
	}
	var receipts []wallet.Receipt
	var places []int
	for i, text := range in.Receipts {
		if receipt, err := wallet.ParseReceipt(text); err == nil {
			receipts, places = append(receipts, receipt), append(places, i)
		}
	}
	out, logged := &walletapi.DeliverResponse{Taken: make([]bool, len(in.Receipts))}, false
	for i, err := range p.Store.TakeDelivered(ctx, p.Cluster, receipts, payer.name) {
		if out.Taken[places[i]] = err == nil; err != nil && !logged {
			logged = true
			p.Log.Info("a receipt was not taken", "from", payer.name, "payment", receipts[i].Coin.Payment, "error", err)
		}
	}
	return out, nil
}
