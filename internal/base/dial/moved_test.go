package dial

import (
	"net/netip"
	"testing"
	"time"
)

// Bug 1388. If the name server is down as well as the node, the command is told of the refusal within the same second.
func TestACommandsFirstDialFindsAMovedHostThoughItsOldAddressRefuses(t *testing.T) {
	for nameServer, want := range map[string]string{moved: moved, silent: ""} {
		inNetwork(t, func(t *testing.T, n *network) {
			n.Store("name server", nameServer)
			n.Store(old, refuses)
			n.Store(moved, accepts)
			ip, began := netip.MustParseAddr(old), time.Now()
			conn, err := n.dialer(Hosts{"a1": {[]netip.Addr{ip}, ip}}, nil, 2*briefly).DialContext(ForACommand(t.Context()), "tcp", "a1:7400")
			if got, _ := conn.(connTo); got.ip != want || time.Since(began) > time.Second {
				t.Errorf("reached %q after %v: %v", got.ip, time.Since(began), err)
			}
		})
	}
}
