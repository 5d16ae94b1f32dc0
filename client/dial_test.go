//go:build long || tooling

package client_test

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/client"
	basedial "kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/lab/memnet"
)

// takeDown has the last few sites refuse connections for a while, or else be silent.
func takeDown(config *client.Config, sites int, lasting time.Duration, silent bool) {
	open, down, until := config.Dial, config.Sites[len(config.Sites)-sites:], time.Now().Add(lasting)
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if time.Now().After(until) || !slices.ContainsFunc(down, func(s client.Site) bool { return slices.Contains(s.Validators, address) }) {
			return open(ctx, network, address)
		}
		if silent {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return nil, syscall.ECONNREFUSED
	}
}

// Bug 2081.
func TestDialWaitsEighteenSecondsForThreeSites(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		down              int
		lasting, deadline time.Duration
		silent            bool
		takes             time.Duration
		want              []error
	}{
		"three restart":       {down: 3, lasting: 3 * s, takes: 3 * s},
		"five restart":        {down: 5, lasting: 16 * s, takes: 16 * s},
		"three refuse":        {down: 3, lasting: time.Hour, takes: 18 * s, want: []error{client.ErrTooFewSites}},
		"five refuse":         {down: 5, lasting: time.Hour, takes: 18 * s, want: []error{client.ErrTooFewSites, syscall.ECONNREFUSED}},
		"three are silent":    {down: 3, lasting: time.Hour, silent: true, takes: 18 * s, want: []error{client.ErrTooFewSites}},
		"five are silent":     {down: 5, lasting: time.Hour, silent: true, takes: 18 * s, want: []error{client.ErrTooFewSites}},
		"the caller gives up": {down: 3, lasting: time.Hour, deadline: 2 * s, takes: 2 * s, want: []error{client.ErrTooFewSites, context.DeadlineExceeded}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Run(t, func(t *testing.T) {
				_, config := start(t)
				takeDown(&config, c.down, c.lasting, c.silent)
				ctx, cancel := context.WithTimeout(t.Context(), cmp.Or(c.deadline, time.Hour))
				defer cancel()
				began := time.Now()
				connected, err := client.Dial(ctx, config)
				took := time.Since(began)
				if err == nil {
					connected.Close()
				}
				if took < c.takes || took > c.takes+s || (err == nil) != (c.want == nil) || slices.ContainsFunc(c.want, func(want error) bool { return !errors.Is(err, want) }) {
					t.Errorf("after %v, Dial returned %v", took, err)
				}
			})
		})
	}
}

func TestACommandThatCanDoWithoutTheClusterDoesNotWaitForIt(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		sites, config := start(t)
		sites.stop()
		began := time.Now()
		if _, err := client.Dial(basedial.Once(t.Context()), config); !errors.Is(err, client.ErrTooFewSites) || time.Since(began) > time.Second {
			t.Errorf("after %v, Dial returned %v", time.Since(began), err)
		}
	})
}

func TestDialDoesNotWaitOnceAMajorityDeniesIt(t *testing.T) {
	for _, first := range []int{0, 2} { // the home site may be one that has yet to learn of the revocation
		memnet.Run(t, func(t *testing.T) {
			sites, config := start(t)
			for _, site := range sites[first:] {
				site.denies.Store(true)
			}
			began := time.Now()
			if _, err := client.Dial(t.Context(), config); connect.CodeOf(err) != connect.CodePermissionDenied || time.Since(began) > time.Second {
				t.Errorf("after %v, Dial returned %v", time.Since(began), err)
			}
		})
	}
}
