// Package console serves a page that shows how a cluster is.
//
// The page is built into the program and loads nothing from elsewhere. It is
// drawn from the nodes' own reports, so it works when there is no majority. Its
// address ends in a secret, so neither another user of the machine nor another
// web site that the browser visits can read it or press its buttons.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/listen"
	"kestrel.example/kestrel/internal/base/strict"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	pollInterval = time.Second
	pollTimeout  = pollInterval * 9 / 10
	// responseTimeout allows for stopping or starting a site of the demo.
	responseTimeout = time.Minute
)

// portLimits leave room for a few dozen browsers.
var portLimits = listen.Limits{Strangers: 128, Admitted: 256}

//go:embed page
var files embed.FS

// A Source is where the console gets the cluster's map and its nodes' reports.
type Source = admin.Surveyor

// Tested returns a source that also sends test payments now and then, and at every poll while they fail.
func Tested(nodes *admin.Client) Source { return &admin.Tester{Client: nodes, Every: timing.Recover} }

// Controls take a site down, bring it back, and add a shard. Only the demo has them.
type Controls interface {
	StopSite(protocol.Site) error
	StartSite(protocol.Site) error
	AddShard() error
}

// A Console watches one cluster.
type Console struct {
	source   Source
	controls Controls
	secret   string // begins every path. A cookie would also go to other users' ports on the same host.

	controlling sync.Mutex // so that Controls need not be safe for concurrent use

	mu    sync.Mutex
	state state
}

// state is all that the page draws.
type state struct {
	Status   health.Status `json:"status"`
	History  []sample      `json:"history"`
	Controls bool          `json:"controls"`
}

// New returns a console, which has buttons only if controls is not nil.
func New(source Source, controls Controls) *Console {
	return &Console{source: source, controls: controls, secret: rand.Text()}
}

// URL returns the address of the page, once the console serves on l. Whoever knows it is let in.
func (c *Console) URL(l net.Listener) string {
	return "http://" + l.Addr().String() + "/" + c.secret + "/"
}

// Serve watches the cluster and serves the page until ctx ends.
func (c *Console) Serve(ctx context.Context, l net.Listener) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	past := new(history)
	c.poll(ctx, past)
	watching.Go(func() { c.watch(ctx, past) })

	server := &http.Server{Handler: c.guard(c.routes()), ReadTimeout: admin.RequestTimeout, WriteTimeout: responseTimeout}
	return listen.ServeHTTP(ctx, server, l, portLimits)
}

func (c *Console) watch(ctx context.Context, past *history) {
	for tick := time.Tick(pollInterval); ; {
		select {
		case <-tick:
			c.poll(ctx, past)
		case <-ctx.Done():
			return
		}
	}
}

func (c *Console) poll(ctx context.Context, past *history) {
	now := time.Now()
	status, reports, _ := admin.Assess(ctx, c.source, pollTimeout) // the status has the error too
	next := state{status, past.add(now, reports), c.controls != nil}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state = next
}

func (c *Console) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "page/index.html") })
	mux.Handle("GET /page/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /state", strict.NoFields(c.serveState))
	if c.controls != nil {
		mux.Handle("POST /sites/{site}/stop", strict.NoFields(c.control(c.controls.StopSite)))
		mux.Handle("POST /sites/{site}/start", strict.NoFields(c.control(c.controls.StartSite)))
		mux.HandleFunc("POST /shards", strict.NoFields(func(w http.ResponseWriter, _ *http.Request) { c.act(w, c.controls.AddShard) }))
	}
	return mux
}

func (c *Console) serveState(w http.ResponseWriter, _ *http.Request) {
	c.mu.Lock()
	current := c.state
	c.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(current) // fails only if the browser has gone
}

func (c *Console) control(act func(protocol.Site) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		site, err := protocol.ParseSite(r.PathValue("site"))
		if err != nil {
			http.Error(w, err.Error(), http.StatusNotFound)
			return
		}
		c.act(w, func() error { return act(site) })
	}
}

func (c *Console) act(w http.ResponseWriter, act func() error) {
	c.controlling.Lock()
	defer c.controlling.Unlock()
	if err := act(); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// guard keeps out whoever lacks the secret, and other web sites. A site can point its own name at this
// address and so pass for the same origin, which is why names are refused.
func (c *Console) guard(next http.Handler) http.HandlerFunc {
	next = http.NewCrossOriginProtection().Handler(http.StripPrefix("/"+c.secret, next))
	return func(w http.ResponseWriter, r *http.Request) {
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "localhost" && net.ParseIP(host) == nil {
			http.Error(w, "open the console by its IP address, or as localhost", http.StatusForbidden)
			return
		}
		conn := listen.ConnOf(r)
		secret, _, hasSlash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(secret), []byte(c.secret)) == 0 {
			conn.TurnAway(w)
			http.Error(w, "open the whole address that the console printed when it started", http.StatusForbidden)
			return
		}
		if !hasSlash { // the page's links are relative
			http.Redirect(w, r, "/"+c.secret+"/", http.StatusFound)
			return
		}
		conn.Admit(conn.Source(), nil) // all have one secret, so an address is all that tells callers apart
		w.Header().Set("Referrer-Policy", "same-origin")
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		next.ServeHTTP(w, r)
	}
}
