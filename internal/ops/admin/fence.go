package admin

import (
	"sync"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// FenceTime is how long a fence lasts. It ends by itself, so that a founding that is given up does not stop the old map for good.
const FenceTime = 6 * RequestTimeout

// A fence keeps a node from taking or signing any more versions of an epoch, once it has shown its copy to a replica of a later one.
// That later epoch is founded from the copies that were shown, and would undo whatever came after them. Only the offline
// authority can issue such a replica's credential, so a stolen operator's cannot use a fence to put off its own revocation.
type fence struct {
	mu    sync.Mutex
	epoch uint64 // the earliest that may pass
	until time.Time
}

// raiseFor raises the fence if a caller is a replica of the map in a later epoch than the node's copy.
func (f *fence) raiseFor(caller pki.Identity, held *clustermap.Map) {
	if epoch := clustermap.EpochOf(caller.Generation); caller.Role == protocol.Map && epoch > held.Epoch() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !time.Now().Before(f.until) {
			f.epoch = 0
		}
		f.epoch, f.until = max(f.epoch, epoch), time.Now().Add(FenceTime)
	}
}

// pass calls adopt unless the fence stops a version. The fence is not raised meanwhile.
func (f *fence) pass(m *clustermap.Map, adopt func(*clustermap.Map)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.stops(m) {
		adopt(m)
	}
}

// isUpFor reports whether the fence stops a version.
func (f *fence) isUpFor(m *clustermap.Map) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stops(m)
}

func (f *fence) stops(m *clustermap.Map) bool {
	return m.Epoch() < f.epoch && time.Now().Before(f.until)
}
