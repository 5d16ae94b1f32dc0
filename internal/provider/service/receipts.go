package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	scanInterval = 100 * time.Millisecond
	postTimeout  = 10 * time.Second
	// A connection of HTTP/2 that has been silent for pingTimeout is tested, and gets as long to answer. So a dead one is closed before a post on it is repeated.
	pingTimeout = postTimeout / 2
	// idleTimeout does the same for the connections of HTTP/1, which have no ping, and of which many may die together.
	idleTimeout = postTimeout
	// A receipt that is not taken is posted again after a wait that doubles between these.
	firstWait, longestWait = time.Second, 10 * time.Minute
	// maxPostsToHost keeps a host that hangs from holding up the others.
	maxPostsToHost = 256
)

// A posted receipt is the body of a delivery.
type posted struct {
	Receipt string `json:"receipt"`
}

// Hosts are those to which receipts may be posted. It has the token for each, or "", by its scheme, name and port.
type Hosts map[string]string

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil || u.User != nil {
		return ""
	}
	return u.Scheme + "://" + net.JoinHostPort(strings.ToLower(u.Hostname()), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
}

func (h Hosts) lists(address string) bool {
	_, listed := h[hostOf(address)]
	return listed
}

// ParseHosts reads lines such as "https://bank.example TOKEN". The token may be left out, and # begins a comment.
func ParseHosts(text string) (Hosts, error) {
	hosts := make(Hosts)
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		u, err := url.Parse(words[0])
		if err != nil || len(words) > 2 || u.Hostname() == "" || u.User != nil || strings.Trim(u.RequestURI(), "/") != "" ||
			u.Scheme != "https" && (u.Scheme != "http" || !net.ParseIP(u.Hostname()).IsLoopback()) {
			return nil, fmt.Errorf("line %d: write https://HOST or https://HOST:PORT, with no path, and then its token if it has one; http is only for 127.0.0.1", i+1)
		}
		hosts[hostOf(words[0])] = strings.Join(words[1:], "")
	}
	return hosts, nil
}

// takeReceipt is the other end of a delivery. It succeeds once the coin is kept, whether by this call or an earlier one.
func (s *server) takeReceipt(w http.ResponseWriter, r *http.Request) {
	var body posted
	text, err := io.ReadAll(r.Body)
	err = cmp.Or(err, strict.JSON(text, &body))
	receipt, unread := wallet.ParseReceipt(body.Receipt)
	if err := cmp.Or(err, unread); err != nil {
		refuse(w, r, connect.CodeInvalidArgument, "%.200s", err)
		return
	}
	if err := s.keep(r.Context(), r.PathValue("owner"), receipt); err != nil { // the caller is another bank, which must not learn who has an account here
		s.Log.Info("a receipt was not taken", "payment", receipt.Coin.Payment, "error", err)
		refuse(w, r, connect.CodeUnavailable, "the receipt was not taken")
		return
	}
	fmt.Fprintln(w, "{}")
}

// keep fails while the owner's wallet is stale. Its bank may yet go back to a later copy, which must then get the receipt too.
func (s *server) keep(ctx context.Context, owner string, receipt wallet.Receipt) error {
	payee, err := s.Store.Wallet(owner)
	if err != nil {
		return err
	}
	if err := payee.TakePosted(ctx, s.Cluster, receipt, ctx.Value(callerKey{}).(bearer).Name); err != nil {
		return err
	}
	balance, err := payee.Balance()
	return cmp.Or(err, balance.Err())
}

// A deliverer posts each saved receipt until its host answers with a status from 200 to 299.
type deliverer struct {
	Options
	client  *http.Client
	waiting prometheus.Gauge
	posts   *prometheus.CounterVec

	mu     sync.Mutex
	tries  map[money.Ref]try
	toHost map[string]int // posts under way
}

type try struct {
	address  string
	failures int
	next     time.Time // zero while one is under way
}

func newDeliverer(o Options) *deliverer {
	return &deliverer{
		Options: o, tries: make(map[money.Ref]try), toHost: make(map[string]int),
		client: &http.Client{ // with no proxy and no redirect, it can reach only the host that it is given
			Transport: &http.Transport{
				MaxIdleConnsPerHost: maxPostsToHost, IdleConnTimeout: idleTimeout, ForceAttemptHTTP2: true,
				HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
			},
			Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		waiting: prometheus.NewGauge(prometheus.GaugeOpts{Name: "kestrel_wallet_receipts_waiting", Help: "Receipts that their hosts have yet to take."}),
		posts:   prometheus.NewCounterVec(prometheus.CounterOpts{Name: "kestrel_wallet_receipt_posts_total", Help: "Tries to deliver a receipt."}, []string{"host", "taken"}),
	}
}

func (d *deliverer) run(ctx context.Context) {
	var posts sync.WaitGroup
	defer posts.Wait()
	defer d.client.CloseIdleConnections()
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		began, waiting := time.Now(), 0
		due, _ := d.Store.Deliveries(func(address string, ref money.Ref) bool { // [Run] reports a store that fails
			waiting++
			return d.isDue(address, ref)
		}, wallet.MaxLines)
		d.waiting.Set(float64(waiting))
		pause = max(scanInterval, 4*time.Since(began)) // so that a long list takes a fifth of a core at most
		for _, delivery := range due {
			if d.begin(delivery) {
				posts.Go(func() { d.end(delivery, d.post(ctx, delivery)) })
			}
		}
	}
}

func (d *deliverer) isDue(address string, ref money.Ref) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	t, tried := d.tries[ref]
	return d.Hosts.lists(address) && d.toHost[hostOf(address)] < maxPostsToHost && (!tried || !t.next.IsZero() && (time.Now().After(t.next) || t.address != address))
}

func (d *deliverer) begin(delivery wallet.Delivery) bool {
	if !d.isDue(delivery.URL, delivery.Receipt.Ref) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.toHost[hostOf(delivery.URL)]++
	next := try{address: delivery.URL}
	if last := d.tries[delivery.Receipt.Ref]; last.address == next.address {
		next.failures = last.failures
	}
	d.tries[delivery.Receipt.Ref] = next
	return true
}

func (d *deliverer) end(delivery wallet.Delivery, err error) {
	host, ref := hostOf(delivery.URL), delivery.Receipt.Ref
	d.posts.WithLabelValues(host, fmt.Sprint(err == nil)).Inc()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.toHost[host]--; err == nil {
		delete(d.tries, ref)
		return
	}
	failures := d.tries[ref].failures
	if d.tries[ref] = (try{delivery.URL, failures + 1, time.Now().Add(timing.Backoff(firstWait, longestWait, failures))}); failures == 3 {
		d.Log.Warn("a receipt is not being taken", "host", host, "payment", delivery.Receipt.Coin.Payment, "error", err)
	}
}

func (d *deliverer) post(ctx context.Context, delivery wallet.Delivery) error {
	body, _ := json.Marshal(posted{delivery.Receipt.String()})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, delivery.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if token := d.Hosts[hostOf(delivery.URL)]; token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if io.CopyN(io.Discard, response.Body, 4<<10); response.StatusCode/100 != 2 {
		return fmt.Errorf("the answer has the status %d", response.StatusCode)
	}
	return d.Store.Delivered(delivery)
}
