//go:build findings

package dial

import (
	"net/netip"
	"testing"
	"time"
)

// Bug 1388. The operator's commands do not dial patiently.
func TestACommandsFirstDialFindsAMovedHostThoughItsOldAddressRefuses(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		n.Store("name server", moved)
		n.Store(old, refuses)
		n.Store(moved, accepts)
		ip := netip.MustParseAddr(old)
		expectDial(t, n.dialer(Hosts{"a1": {[]netip.Addr{ip}, ip}}, nil, 2*briefly), "a1", moved, time.Second)
	})
}
