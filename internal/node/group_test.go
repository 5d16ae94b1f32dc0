//go:build long || tooling

package node

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
)

func TestNoOneHostsMemoryLimitIsTheGroups(t *testing.T) {
	for want, limits := range map[int64][]int64{8: {1, 8, 8, 8, 8}, 7: {0, 7, 7}, 6: {1, 6, 6, 6}, 0: {0, 0, 1}, 5: {0, 0, 5, 1, 1}} {
		if got := middleLimit(limits); got != want {
			t.Errorf("of %v, the group's limit is %d", limits, got)
		}
	}
}

// A farPort answers later than the others, even if they wait for a busy disk.
type farPort struct{ net.Listener }

func (p farPort) Accept() (net.Conn, error) {
	defer time.Sleep(500 * time.Millisecond)
	return p.Listener.Accept()
}

// Site e was away when a was founded, and is the only one that is not installed again.
func TestOneSurvivorStopsASecondFoundingThoughItMissedTheFirst(t *testing.T) {
	f := newRestoredFounders(t)
	f.open(1, 2, 3)
	must(f.start(f.unpack(f.FoundingText(founder)), time.Minute))
	f.ports[4] = farPort{f.ports[4]}
	f.open(4)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	admin.NewClient(f.Cluster, must(f.NodeCredential(founder))).SayFounded(ctx, founder)
	for _, site := range []protocol.Site{1, 2, 3} {
		must(0, os.Remove(filepath.Join(f.DataDir(founder.At(site)), "..", "founder-a")))
	}
	if founded, err := f.start(f.unpack(f.FoundingText(founder)), time.Minute); founded || err != nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
}

// The other two refuse connections, so there is no answer to wait for.
func TestTwoPeersFoundNoReplicaThoughTheOthersAreKnownToBeDown(t *testing.T) {
	f := newRestoredFounders(t)
	f.open(1, 2)
	f.ports[3].Close()
	f.ports[4].Close()
	if founded, err := f.start(f.unpack(f.FoundingText(founder)), time.Second); founded || err == nil {
		t.Errorf("founded is %t, and the error %v", founded, err)
	}
}
