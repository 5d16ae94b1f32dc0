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
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/wallet"
)

const (
	postTimeout = 10 * time.Second
	// A connection of HTTP/2 that has been silent for pingTimeout is tested, and gets as long to answer. So a dead one is closed before a post on it is repeated.
	pingTimeout = postTimeout / 2
	// idleTimeout does the same for the connections of HTTP/1, which have no ping, and of which many may die together.
	idleTimeout = postTimeout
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
	if err := s.Store.TakeFor(r.Context(), s.Cluster, r.PathValue("owner"), receipt, r.Context().Value(callerKey{}).(bearer).Name); err != nil {
		// The caller is another bank, which must not learn who has an account here.
		s.Log.Info("a receipt was not taken", "payment", receipt.Coin.Payment, "error", err)
		refuse(w, r, connect.CodeUnavailable, "the receipt was not taken")
		return
	}
	fmt.Fprintln(w, "{}")
}

func newPostingClient() *http.Client {
	return &http.Client{ // with no proxy and no redirect, it can reach only the host that it is given
		Transport: &http.Transport{
			MaxIdleConnsPerHost: mostPosts, IdleConnTimeout: idleTimeout, ForceAttemptHTTP2: true,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout},
		},
		Timeout: postTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// A refusal is the status of an answer that does not take a receipt.
type refusal int

func (r refusal) Error() string { return fmt.Sprintf("the answer has the status %d", int(r)) }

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
		return refusal(response.StatusCode)
	}
	return nil
}
