package service

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/wallet"
)

// This file delivers receipts to the providers in the directory. Nothing waits to fill a post: each takes what is ready when a place is free.

const (
	postsToBank = 32
	// A post takes parcels until it has receiptsInPost. No parcel has more than that, so a post stays within maxReceiptsInCall.
	receiptsInPost = maxReceiptsInCall / 2
	// A host that is silent for bankSilence is left, in time for its standby to get the next post.
	bankSilence     = 3 * time.Second
	bankPostTimeout = takeTimeout + bankSilence
)

// A bankLink reaches one provider, at whichever of its addresses answers.
type bankLink struct {
	name      string
	listings  *listings
	transport *http.Transport
	lastGood  atomic.Pointer[string]
}

func newBankLink(name string, own *pki.Credential, l *listings) *bankLink {
	// With no proxy and no redirect, it can reach only the addresses that it is given.
	return &bankLink{name: name, listings: l, transport: &http.Transport{
		TLSClientConfig: own.ClientConfigForProvider(name, func(serial string) error { return l.checkSerial(context.Background(), name, serial) }),
		DialContext:     (&net.Dialer{Timeout: bankSilence / 2}).DialContext, TLSHandshakeTimeout: bankSilence,
		ForceAttemptHTTP2: true, IdleConnTimeout: time.Minute,
		HTTP2: &http.HTTP2Config{SendPingTimeout: bankSilence / 3, PingTimeout: 2 * bankSilence / 3},
	}}
}

// Do implements [connect.HTTPClient]. A connection can outlast a credential, so it checks whose word each answer is.
func (b *bankLink) Do(request *http.Request) (*http.Response, error) {
	response, err := b.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	id, err := pki.Peer(response.TLS)
	if err == nil {
		err = b.listings.checkSerial(request.Context(), b.name, id.Serial)
	}
	if err != nil {
		response.Body.Close()
		b.transport.CloseIdleConnections()
		return nil, err
	}
	return response, nil
}

// post returns, for each receipt, whether the provider has taken it.
func (b *bankLink) post(ctx context.Context, receipts []wallet.Receipt) ([]bool, error) {
	addresses, err := b.listings.addressesOf(ctx, b.name)
	if err != nil {
		return nil, err
	} else if len(addresses) == 0 {
		return nil, errors.New("the directory does not say where it takes receipts")
	}
	in := new(walletapi.DeliverRequest)
	for _, r := range receipts {
		in.Receipts = append(in.Receipts, r.String())
	}
	first := 0
	if last := b.lastGood.Load(); last != nil {
		first = max(slices.Index(addresses, *last), 0)
	}
	for _, address := range slices.Concat(addresses[first:], addresses[:first]) {
		taken, failure := b.postTo(ctx, address, in)
		if failure == nil {
			b.lastGood.Store(&address)
			return taken, nil
		}
		err = errors.Join(err, fmt.Errorf("%s: %w", address, failure))
	}
	return nil, err
}

func (b *bankLink) postTo(ctx context.Context, address string, in *walletapi.DeliverRequest) ([]bool, error) {
	ctx, cancel := context.WithTimeout(ctx, bankPostTimeout)
	defer cancel()
	service := walletapiconnect.NewDeliveryServiceClient(b, "https://"+address, connect.WithReadMaxBytes(maxDeliveryBytes), connect.WithAcceptCompression("gzip", nil, nil))
	out, err := service.Deliver(ctx, connect.NewRequest(in))
	if err != nil {
		return nil, err
	} else if len(out.Msg.Taken) != len(in.Receipts) {
		return nil, fmt.Errorf("it gave %d answers for %d receipts", len(out.Msg.Taken), len(in.Receipts))
	}
	return out.Msg.Taken, nil
}

// deliverToBank makes one post, and removes, puts off or puts back each of its parcels.
func (d *deliverer) deliverToBank(ctx context.Context, b *bankLink, q *hostQueue, parcels []parcel) {
	contents, unread := make([][]wallet.Receipt, len(parcels)), make([]error, len(parcels))
	sideBySide(len(parcels), func(i int) { contents[i], unread[i] = d.Store.ReceiptsIn(parcels[i].inStore()) })
	// A repeat of a payment can have refilled its parcel since it was counted. What does not fit is left for the next try.
	receipts := slices.Concat(contents...)
	taken, sent := make([]bool, len(receipts)), min(len(receipts), maxReceiptsInCall)
	if sent > 0 {
		began := time.Now()
		answers, err := b.post(ctx, receipts[:sent])
		wasSilent := q.notePost(began, err)
		if d.posts.WithLabelValues(b.name, fmt.Sprint(err == nil)).Inc(); err != nil {
			if !wasSilent && ctx.Err() == nil {
				d.Log.Warn("a provider does not answer, so its receipts wait", "provider", b.name, "error", fmt.Sprintf("%.1000s", err))
			}
			q.putBack(parcels) // which is no fault of theirs, so they go at once when it is back
			return
		}
		copy(taken, answers)
	}
	for i := range contents {
		contents[i] = slices.DeleteFunc(contents[i], func(wallet.Receipt) (isLeft bool) {
			isLeft, taken = !taken[0], taken[1:]
			return isLeft
		})
	}
	sideBySide(len(parcels), func(i int) {
		left, err := d.Store.NoteTaken(parcels[i].inStore(), contents[i])
		if err == nil && unread[i] == nil && left == 0 {
			q.remove(parcels[i])
		} else if q.putOff(parcels[i], max(left, 1)) == failuresBeforeWarning {
			d.Log.Warn("receipts are not being taken", "provider", b.name, "owner", parcels[i].owner, "receipts", left)
		}
	})
}

func (p parcel) inStore() wallet.Parcel {
	return wallet.Parcel{Owner: p.owner, Provider: p.address, Ref: p.ref}
}

// sideBySide lets the store's reads and writes share their waits for its disk.
func sideBySide(count int, do func(int)) {
	var all sync.WaitGroup
	for i := range count {
		all.Go(func() {
			growStack(false, 0)
			do(i)
		})
	}
	all.Wait()
}
