package service

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/internal/base/listen"
)

// StandBy answers every call with "unavailable" until ctx ends, so that callers and load balancers go to the writer. It reads no token, and tells nothing else.
func StandBy(ctx context.Context, listener net.Listener, config *tls.Config, log *slog.Logger) error {
	refuseAll := func(w http.ResponseWriter, r *http.Request) {
		listen.ConnOf(r).TurnAway(w)
		refuse(w, r, connect.CodeUnavailable, "this instance is a standby: call another, or repeat the call")
	}
	web := &http.Server{Handler: http.HandlerFunc(refuseAll), TLSConfig: config.Clone(), ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug)}
	if err := serveHTTP2(web); err != nil {
		return err
	}
	return listen.ServeHTTP(ctx, web, listener, listen.Limits{Strangers: maxConnections / 4, Admitted: maxConnections})
}
