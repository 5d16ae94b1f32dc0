package dial

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxNameServers is how many of those in resolv.conf are used, by Go and by the C library.
	maxNameServers = 3
	// askAllAfter leaves the other name servers time to answer while a dial still waits.
	askAllAfter = briefly / 2
)

// LookupHost is like [net.Resolver.LookupHost], but is not held up by a silent name server. The system's
// resolver waits five seconds for each in turn. If it is late, all of them are asked at once.
func LookupHost(ctx context.Context, name string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from      *net.Resolver
		addresses []string
		err       error
	}
	answers, awaited := make(chan answer, 1+maxNameServers), 0
	ask := func(r *net.Resolver) {
		awaited++
		go func() {
			addresses, err := r.LookupHost(ctx, name)
			answers <- answer{r, addresses, err}
		}()
	}
	ask(net.DefaultResolver)
	var failure error
	for late := time.After(askAllAfter); awaited > 0; {
		select {
		case <-late:
			servers := new(nameServers)
			for i := range maxNameServers {
				ask(servers.resolver(i))
			}
		case a := <-answers:
			if awaited--; a.err == nil {
				return a.addresses, nil
			} else if a.from == net.DefaultResolver {
				failure = a.err
			}
		case <-ctx.Done():
			return nil, cmp.Or[error](failure, &net.DNSError{Name: name, Err: "no name server answered", UnwrapErr: ctx.Err(), IsTimeout: true})
		}
	}
	return nil, failure
}

// nameServers gives each of several resolvers a name server of its own. Go does not say which there are, but offers each resolver one after another.
type nameServers struct {
	mu    sync.Mutex
	taken [maxNameServers]string
}

func (s *nameServers) resolver(i int) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if !s.take(i, server) {
			return nil, errors.New("another resolver asks this name server")
		}
		return new(net.Dialer).DialContext(ctx, network, server)
	}}
}

func (s *nameServers) take(i int, server string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken[i] == "" && !slices.Contains(s.taken[:], server) {
		s.taken[i] = server
	}
	return s.taken[i] == server
}
