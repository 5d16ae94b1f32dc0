// Package service is the network side of "kestrel wallet serve": who may call, how much, and where receipts are posted.
// It admits nobody without a token or a provider's credential, and has no rule about money. Those are all in package wallet.
package service

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/wallet"
)

const (
	maxConnections        = 16_384
	maxCallsPerConnection = 8192
)

// A size bounds one kind of call.
type size struct {
	bodyBytes int64
	atOnce    int
	timeout   time.Duration
}

var (
	// small has room for three seconds of calls at 10,000 a second. Receipts have places of their own, since strangers' banks hand them in.
	small    = size{16 << 10, 32_768, 30 * time.Second}
	handedIn = size{16 << 10, 4096, 30 * time.Second}
	pages    = size{16 << 10, 64, 30 * time.Second}
	many     = size{4 << 20, 64, 30 * time.Second}
	large    = size{64 << 20, 4, 10 * time.Minute}
)

// A route is a call's size, and the roles that may make it.
type route struct {
	size  size
	roles []wallet.Role
}

var (
	payers   = []wallet.Role{wallet.RolePay}
	readers  = []wallet.Role{wallet.RolePay, wallet.RoleRead}
	watchers = []wallet.Role{wallet.RolePay, wallet.RoleRead, wallet.RoleWatch}

	calls = map[string]route{
		"Pay": {small, payers}, "Refund": {small, payers}, "Receive": {small, payers}, "Cancel": {small, payers}, "MakeRequest": {small, payers},
		"PayList": {large, payers}, "AddOwners": {large, payers}, "PrepareOrder": {large, payers}, "SubmitOrder": {large, payers}, "ListOrders": {large, payers},
		"PayMany": {many, payers}, "ReceiveMany": {many, payers}, "ListDeliveries": {pages, readers},
		"SetControls": {small, payers}, "CutOff": {large, payers}, "ClosingBalances": {pages, readers},
		"Sign": {small, payers}, "Reserve": {small, payers}, "TakeToken": {small, payers}, "Capture": {small, payers},
		"Reclaim": {pages, payers}, "Prove": {pages, payers}, "RecoverAuthority": {large, payers},
		"GetOwner": {small, readers}, "GetRequest": {small, readers}, "GetPayment": {small, readers},
		"GetListProgress": {pages, readers}, "ListOwners": {pages, readers}, "Statement": {pages, readers}, "Feed": {pages, readers}, "GetBook": {large, readers},
		"Claims": {large, payers}, "Recheck": {large, payers}, // a pending payment's claim can be sent
	}
)

// Options describe a service.
type Options struct {
	Store   *wallet.Store
	Cluster wallet.Cluster
	TLS     *tls.Config // which a listener needs unless it is on loopback
	Hosts   Hosts
	Log     *slog.Logger
	// With Directory and Credential, the service delivers receipts to other providers. With FromBanks too, it takes theirs there.
	Directory  Directory
	Credential *pki.Credential
	FromBanks  net.Listener
}

type server struct {
	Options
	places     map[size]chan struct{}
	queue      *queue
	allowances sync.Map // an *allowance for each wallet.Caller
	seconds    *prometheus.HistogramVec
}

// Listen refuses an address beyond this host without TLS, which would show tokens to the network.
func Listen(address string, hasTLS bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if !hasTLS && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("other hosts could reach %s: give --tls-cert and --tls-key, or listen on 127.0.0.1", address)
	}
	return net.Listen("tcp", resolved.String())
}

// Run serves until ctx ends. It also serves the commands, finishes pending payments, merges coins and delivers receipts.
func Run(ctx context.Context, listener net.Listener, o Options) error {
	s := &server{Options: o, places: make(map[size]chan struct{}), queue: newQueue(o.Store.IsBusy, queuedPerCore*runtime.GOMAXPROCS(0))}
	for _, kind := range []size{small, handedIn, pages, many, large} {
		s.places[kind] = make(chan struct{}, kind.atOnce)
	}
	s.seconds = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "kestrel_wallet_call_seconds", Help: "How long calls took, by their HTTP status or gRPC code.", Buckets: []float64{.01, .05, .1, .25, .5, 1, 2, 5, 30},
	}, []string{"call", "code"})
	d, metrics := newDeliverer(o), prometheus.NewRegistry()
	metrics.MustRegister(s.seconds, d.waiting, d.posts, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kestrel_wallet_calls_open", Help: "Ordinary calls under way."}, func() float64 { return float64(len(s.places[small])) }))

	serving := wallet.ServiceOptions{Delivers: o.Hosts.lists, CheckCaller: s.checkCaller}
	if o.Directory != nil {
		serving.FindsProvider = d.listings.takesReceipts
	}
	if o.FromBanks != nil {
		serving.Provider = o.Credential.Name
	}
	mux, api := http.NewServeMux(), o.Store.Handler(o.Cluster, serving)
	for name, r := range calls {
		mux.Handle("/"+walletapiconnect.WalletServiceName+"/"+name, s.guard(name, r, typed(api)))
	}
	mux.Handle("POST /receipts/{owner}", s.guard("receipts", route{handedIn, []wallet.Role{wallet.RolePay, wallet.RoleDeliver}}, http.HandlerFunc(s.takeReceipt)))
	mux.Handle("GET /metrics", s.guard("metrics", route{small, watchers}, promhttp.HandlerFor(metrics, promhttp.HandlerOpts{})))
	mux.Handle("GET /health", s.guard("health", route{small, watchers}, http.HandlerFunc(s.health)))
	mux.Handle("/", s.guard("unknown", route{small, append(watchers, wallet.RoleDeliver)}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refuse(w, r, connect.CodeUnimplemented, "there is no call %.40q here", path.Base(r.URL.Path))
	})))
	web := &http.Server{Handler: mux, TLSConfig: o.TLS, ErrorLog: slog.NewLogLogger(o.Log.Handler(), slog.LevelDebug)}
	if err := serveHTTP2(web); err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return listen.ServeHTTP(ctx, web, bufferedListener{listener}, listen.Limits{Strangers: maxConnections / 4, Admitted: maxConnections})
	})
	group.Go(func() error { return o.Store.ServeWith(ctx, o.Cluster, serving) })
	group.Go(func() error { d.run(ctx); return nil })
	if o.FromBanks != nil {
		group.Go(func() error { return s.serveBanks(ctx, o.FromBanks, d.listings) })
		group.Go(func() error {
			for o.Store.IndexOwners(ctx) != nil && sleep.For(ctx, time.Second) { // a store that has failed for good is reported below
			}
			return nil
		})
	}
	group.Go(func() error {
		o.Store.Maintain(ctx, o.Cluster, func(err error) { o.Log.Warn("work in the background failed", "error", fmt.Sprintf("%.1000s", err)) })
		return nil
	})
	group.Go(func() error { // only opening the store again can mend it, so end, and let a supervisor do that
		for o.Store.Err() == nil {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(time.Second):
			}
		}
		return o.Store.Err()
	})
	return group.Wait()
}

var errorWriter = connect.NewErrorWriter()

func refuse(w http.ResponseWriter, r *http.Request, code connect.Code, format string, args ...any) {
	errorWriter.Write(w, r, connect.NewError(code, fmt.Errorf(format, args...)))
}

// contentTypes are those that the API takes.
var contentTypes = []string{
	"application/json", "application/proto", "application/grpc", "application/grpc+proto", "application/grpc+json",
	"application/grpc-web", "application/grpc-web+proto", "application/grpc-web+json",
}

// typed says what is wrong with a call whose type of content the API does not take, as curl sends by default.
func typed(api http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if given := r.Header.Get("Content-Type"); r.Method == http.MethodPost && !slices.Contains(contentTypes, given) {
			kind, parameters, _ := mime.ParseMediaType(given)
			if !slices.Contains(contentTypes, kind) || !slices.Contains([]string{"", "utf-8", "utf8", "us-ascii"}, strings.ToLower(parameters["charset"])) {
				refuse(w, r, connect.CodeInvalidArgument, `the call is in %.60q: send UTF-8 with the header "Content-Type: application/json", or use gRPC`, given)
				return
			}
			r.Header.Set("Content-Type", kind)
		}
		api.ServeHTTP(w, r)
	}
}

// callerKey is that of a call's [bearer] in its context.
type callerKey struct{}

type bearer struct {
	wallet.Caller
	token string
}

// checkCaller fails if a call's token has been revoked since the call began. Those of the commands have none.
func (s *server) checkCaller(ctx context.Context) error {
	if caller, has := ctx.Value(callerKey{}).(bearer); has {
		if _, known := s.Store.CallerOf(caller.token); !known {
			return connect.NewError(connect.CodeUnauthenticated, errors.New("the token has been revoked"))
		}
	}
	return nil
}

// learnOfRevocations is for a store that may be an old copy. A call that only reads is needed most when the cluster is away, so it then does not insist.
func (s *server) learnOfRevocations(ctx context.Context, onlyReads bool) error {
	if !onlyReads {
		return s.Store.LookForLaterCopy(ctx, s.Cluster)
	}
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := s.Store.LookForLaterCopy(ctx, s.Cluster); s.Store.IsLookGoingOn() {
		return err
	}
	return nil
}

func (s size) errExceeded() error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the call has more than %d bytes", s.bodyBytes))
}

// A guardedBody gives the answers that its call's headers would have got, if it proves too long or its caller is revoked before it ends.
type guardedBody struct {
	io.ReadCloser
	size  size
	atEnd func() error
}

func (b guardedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if _, tooLong := errors.AsType[*http.MaxBytesError](err); tooLong {
		return n, b.size.errExceeded()
	} else if err == io.EOF {
		return n, cmp.Or(b.atEnd(), err)
	}
	return n, err
}

// guard passes on a call whose token has one of the route's roles, within its caller's rate and its size's bounds.
func (s *server) guard(name string, allowed route, next http.Handler) http.Handler {
	serve := func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		token = strings.TrimSpace(token)
		caller, known := s.Store.CallerOf(token)
		if !known || !strings.EqualFold(scheme, "Bearer") {
			listen.ConnOf(r).TurnAway(w)
			refuse(w, r, connect.CodeUnauthenticated, `send the header "Authorization: Bearer TOKEN", with a token from kestrel wallet grant`)
			return
		}
		rates := s.allowanceOf(caller)
		if conn := listen.ConnOf(r); !conn.Admitted() {
			if conn.Admit(caller.Name, rates.pause); r.ProtoMajor == 2 {
				conn.Multiplex()
			}
		}
		putOff := func(format string, limit int) {
			if name == "PayList" {
				s.Store.NoteListPutOff()
			}
			rates.refusals.Reserve()
			refuse(w, r, connect.CodeResourceExhausted, format+": wait, and repeat the call", limit)
		}
		switch {
		case !slices.Contains(allowed.roles, caller.Role):
			refuse(w, r, connect.CodePermissionDenied, "the role %s may not make this call", caller.Role)
			return
		case r.ContentLength > allowed.size.bodyBytes:
			errorWriter.Write(w, r, allowed.size.errExceeded())
			return
		case !rates.calls.Allow():
			putOff("this caller may make %d calls a second", caller.CallsPerSecond)
			return
		}
		select {
		case s.places[allowed.size] <- struct{}{}:
			defer func() { <-s.places[allowed.size] }()
		default:
			putOff("%d such calls are under way", allowed.size.atOnce)
			return
		}
		ctx, cancel := context.WithTimeout(context.WithValue(r.Context(), callerKey{}, bearer{caller, token}), allowed.size.timeout)
		defer cancel()
		if !slices.Contains(allowed.roles, wallet.RoleWatch) && !s.queue.await(ctx) { // the metrics are needed most then
			putOff("the service has more work than its cores or its disk can do, and %d calls are waiting", len(s.queue.places))
			return
		}
		if err := s.learnOfRevocations(ctx, name == "Claims" || slices.Contains(allowed.roles, wallet.RoleRead)); err != nil {
			refuse(w, r, connect.CodeUnavailable, "%v", err)
			return
		} else if err := s.checkCaller(ctx); err != nil {
			errorWriter.Write(w, r, err)
			return
		}
		r = r.WithContext(ctx)
		r.Body = guardedBody{http.MaxBytesReader(w, r.Body, allowed.size.bodyBytes), allowed.size, func() error { return s.checkCaller(ctx) }}
		growStack(false, 0)
		next.ServeHTTP(w, r)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		began, noted, control := time.Now(), &statusWriter{w, http.StatusOK}, http.NewResponseController(w)
		end := began.Add(allowed.size.timeout + listen.SilenceTimeout) // so that a caller who stalls gives up its place
		control.SetReadDeadline(end)
		control.SetWriteDeadline(end)
		serve(noted, r)
		code := strconv.Itoa(noted.status)
		if grpc := w.Header()[http.TrailerPrefix+"Grpc-Status"]; len(grpc) > 0 {
			code = "grpc-" + grpc[0]
		}
		s.seconds.WithLabelValues(name, code).Observe(time.Since(began).Seconds())
	})
}

// A statusWriter cannot flush, which would only cost each call of gRPC another write.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// health succeeds if a payment could be made now.
func (s *server) health(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
	defer cancel()
	if err := errors.Join(s.Store.Err(), s.Store.Ready(ctx, s.Cluster)); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "healthy")
}
