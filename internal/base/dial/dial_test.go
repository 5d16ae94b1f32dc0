package dial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// What a host does with a connection, or a name server with a question, unless it gives addresses.
const (
	accepts = "accepts"
	refuses = "refuses"
	silent  = ""
)

const old, moved = "192.0.2.1", "192.0.2.2"

// A network is imaginary. It maps each address, and "name server", to what that does.
type network struct{ sync.Map }

type connTo struct {
	net.Conn
	ip string
}

func (connTo) Close() error { return nil }

func (n *network) reach(ctx context.Context, what string) (string, error) {
	switch does, _ := n.LoadOrStore(what, silent); does {
	case silent:
		<-ctx.Done()
		return "", ctx.Err()
	case refuses:
		return "", errors.New(what + " refuses")
	default:
		return does.(string), nil
	}
}

func (n *network) dialer(saved Hosts, save func(Hosts), answerAfter time.Duration) *Dialer {
	d := New(saved, save)
	d.lookUp = func(ctx context.Context, _ string) ([]string, error) {
		time.Sleep(answerAfter)
		answer, err := n.reach(ctx, "name server")
		return strings.Fields(answer), err
	}
	d.connect = func(ctx context.Context, _, address string) (net.Conn, error) {
		ip, _, _ := net.SplitHostPort(address)
		_, err := n.reach(ctx, ip)
		return connTo{ip: ip}, err
	}
	return d
}

func inNetwork(t *testing.T, test func(*testing.T, *network)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, new(network))
		time.Sleep(time.Hour) // for the work that nobody awaits
	})
}

// expectDial checks which address a dial reaches, if any, and how soon it ends.
func expectDial(t *testing.T, d *Dialer, name, want string, within time.Duration) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	began := time.Now()
	conn, err := d.DialContext(ctx, "tcp", name+":7400")
	if got, _ := conn.(connTo); got.ip != want || (err == nil) != (want != "") || time.Since(began) > within {
		t.Errorf("reached %q after %v, and not %q within %v: %v", got.ip, time.Since(began), want, within, err)
	}
}

func TestADialWithASavedAddress(t *testing.T) {
	const prompt, slow = time.Millisecond, time.Second
	for name, test := range map[string]struct {
		nameServer     string
		answerAfter    time.Duration
		atOld, atMoved string
		want           string
		within         time.Duration
	}{
		"no name server is left":                 {silent, prompt, accepts, silent, old, briefly},
		"the name has been deleted":              {refuses, prompt, accepts, silent, old, prompt},
		"the node is down too":                   {silent, prompt, refuses, silent, "", briefly},
		"the host has moved":                     {moved, slow, silent, accepts, moved, slow},
		"another host has its address":           {moved, prompt, accepts, accepts, moved, prompt},
		"the name has a wrong address":           {moved, prompt, accepts, silent, old, prompt + nextAddressAfter},
		"the name has gained an address":         {moved + " " + old, prompt, accepts, silent, old, prompt},
		"the one of two that worked has stopped": {old + " " + moved, prompt, silent, accepts, moved, prompt + nextAddressAfter},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				n.Store("name server", test.nameServer)
				n.Store(old, test.atOld)
				n.Store(moved, test.atMoved)
				ip := netip.MustParseAddr(old)
				expectDial(t, n.dialer(Hosts{"a1": {[]netip.Addr{ip}, ip}}, nil, test.answerAfter), "a1", test.want, test.within)
			})
		})
	}
}

func TestARunningDiallerLeavesAnAddressThatAnotherHostHasTaken(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.Store("name server", old)
		n.Store(old, accepts)
		n.Store(moved, accepts)
		d := n.dialer(nil, nil, time.Millisecond)
		expectDial(t, d, "a1", old, time.Millisecond)
		n.Store("name server", moved)
		time.Sleep(askAgainAfter)
		expectDial(t, d, "a1", old, 0) // where TLS fails
		time.Sleep(2 * time.Millisecond)
		expectDial(t, d, "a1", moved, 0)
	})
}

func TestAHostThatWasOnlyLearntIsDialledAfterARestartWithoutNameServers(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.Store("name server", old)
		n.Store(old, accepts)
		var disk Hosts
		n.dialer(nil, func(hosts Hosts) { disk = hosts }, 0).Learn([]string{"a1", moved})
		synctest.Wait()
		if len(disk) != 1 {
			t.Errorf("saved %v", disk)
		}
		n.Store("name server", silent)
		restarted := n.dialer(disk, func(Hosts) { time.Sleep(time.Minute) }, 0) // its disk hangs too
		expectDial(t, restarted, "a1", old, 2*briefly)
		expectDial(t, restarted, "a1", old, 0)
		expectDial(t, restarted, "unknown", "", 5*time.Second)
	})
}

func TestFalseNamesDoNotCrowdOutOneThatHasWorked(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.Store("name server", old)
		n.Store(old, accepts)
		d := n.dialer(nil, nil, 0)
		expectDial(t, d, "a1", old, 0)
		for i := range maxHosts + 100 {
			d.Learn([]string{fmt.Sprint("false-", i)})
		}
		if len(d.hosts) > maxHosts {
			t.Errorf("%d hosts are remembered", len(d.hosts))
		}
		n.Store("name server", silent)
		expectDial(t, d, "a1", old, 0)
	})
}

func TestAFirstDialFindsAMovedHostThoughItsOldAddressRefuses(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.Store("name server", moved)
		n.Store(old, refuses)
		n.Store(moved, accepts)
		ctx, cancel := context.WithTimeout(Patiently(t.Context()), time.Second)
		defer cancel()
		ip := netip.MustParseAddr(old)
		conn, err := n.dialer(Hosts{"a1": {[]netip.Addr{ip}, ip}}, nil, 2*briefly).DialContext(ctx, "tcp", "a1:7400")
		if got, _ := conn.(connTo); got.ip != moved {
			t.Errorf("reached %q: %v", got.ip, err)
		}
	})
}
