// Package dial opens the TCP connections of nodes, commands and clients, without depending on a name server.
//
// Name servers stand at the sites, and are lost with them. So a [Dialer] remembers each host's addresses, dials
// those, and looks the name up beside that. Only a look-up that succeeds replaces what is remembered. An old or false address
// can cost time and nothing else, since TLS checks who answers there.
package dial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// nextAddressAfter is how long one address is tried alone, as in RFC 8305.
const nextAddressAfter = timing.Repeat

type patientKey struct{}

// Patiently returns a context under which a dial whose saved addresses all refuse waits for its name's first look-up, since the host
// may have moved. If the node and the name server are both down, the failure comes that much later. So it suits a caller that tries other nodes meanwhile.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, lookupTimeout)
}

// ForACommand is [Patiently] for a command, which may dial a node only once, and may be waiting for nothing else. So it waits for a second at most.
func ForACommand(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, max(patienceOf(ctx), timing.Failover))
}

type onceKey struct{}

// Once returns a context under which a client that starts does not wait for sites that are down. It suits a command that can do its work without the cluster.
func Once(ctx context.Context) context.Context { return context.WithValue(ctx, onceKey{}, true) }

// OnlyOnce reports whether a context comes from [Once].
func OnlyOnce(ctx context.Context) bool { return ctx.Value(onceKey{}) != nil }

func patienceOf(ctx context.Context) time.Duration {
	patience, _ := ctx.Value(patientKey{}).(time.Duration)
	return patience
}

// DialContext is like [net.Dialer.DialContext].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || !isName(name) {
		return d.connect(ctx, network, address)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := d.ask(name)
	if asked.first { // what was saved may be months old, and a command may dial only once
		asked.awaitBriefly(ctx)
	}

	var patience <-chan time.Time // nil once it is over
	if wait := patienceOf(ctx); asked.first && wait > 0 {
		patience = time.After(wait - time.Since(asked.began))
	}

	type attempt struct {
		ip   netip.Addr
		conn net.Conn
		err  error
	}
	attempts, answered := make(chan attempt), asked.done
	if asked.ended() {
		answered = nil
	}
	var tried []netip.Addr
	var failures []error
	var late <-chan time.Time // nil when it is the next address's turn
	for {
		best, _ := d.untried(name, nil)
		if ip, found := d.untried(name, tried); found && (ip == best || late == nil) {
			tried, late = append(tried, ip), time.After(nextAddressAfter)
			go func() {
				conn, err := d.connect(ctx, network, net.JoinHostPort(ip.String(), port))
				select {
				case attempts <- attempt{ip, conn, err}:
				case <-ctx.Done():
					if err == nil {
						conn.Close()
					}
				}
			}()
		} else if len(failures) == len(tried) && (len(tried) > 0 && patience == nil || answered == nil) {
			return nil, cmp.Or(errors.Join(failures...), asked.failure(name))
		}
		select {
		case a := <-attempts:
			if a.err == nil {
				d.change(name, func(h *Host) { h.Worked = a.ip })
				d.awaitSave(ctx)
				return a.conn, nil
			}
			if failures, late = append(failures, a.err), nil; len(failures) == len(tried) {
				asked.awaitBriefly(ctx) // the host may have moved
			}
		case <-answered:
			answered = nil
		case <-patience:
			patience = nil
		case <-late:
			late = nil
		case <-ctx.Done():
			if len(tried) == 0 {
				return nil, fmt.Errorf("no name server has given the address of %s: %w", name, ctx.Err())
			}
			return nil, fmt.Errorf("dialling %s at %v: %w", address, tried, ctx.Err())
		}
	}
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}
