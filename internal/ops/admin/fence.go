package admin

import (
	"context"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// FenceTime is how long a fence lasts. It ends by itself, so that a founding that is given up does not stop the old map for good.
const FenceTime = 6 * RequestTimeout

// A fence keeps a replica from signing or certifying any more versions of an epoch, once it has shown its copy to a replica of a later one,
// or has refused a version of a later one. That epoch is founded from the copies that were shown, and lacks whatever came after them.
// Only the offline authority can issue such a replica's credential, so a stolen operator's cannot use a fence to put off its own revocation.
type fence struct {
	mu    sync.Mutex
	epoch uint64 // the earliest that may pass
	until time.Time
	// signed is the latest version that the node has signed. Another replica may have confirmed it, so it still passes.
	signed uint64
}

// raiseFor raises the fence if a caller is a replica of the map in a later epoch than the node's copy.
// It then returns the latest version that the node has signed.
func (f *fence) raiseFor(caller pki.Identity, held *clustermap.Map) (signed uint64) {
	if epoch := clustermap.EpochOf(caller.Generation); caller.Role == protocol.Map && epoch > held.Epoch() {
		return f.raise(epoch)
	}
	return 0
}

// raise stops the epochs before one, and returns the latest version that the node has signed.
func (f *fence) raise(epoch uint64) (signed uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !time.Now().Before(f.until) {
		f.epoch = 0
	}
	f.epoch, f.until = max(f.epoch, epoch), time.Now().Add(FenceTime)
	return f.signed
}

// pass calls adopt unless the fence stops a version. The fence is not raised meanwhile.
func (f *fence) pass(m *clustermap.Map, adopt func(*clustermap.Map)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.stops(m.Version) {
		adopt(m)
	}
}

// sign notes that the node signs a version, unless the fence stops that.
func (f *fence) sign(version uint64) (allowed bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stops(version) {
		return false
	}
	f.signed = max(f.signed, version)
	return true
}

func (f *fence) stops(version uint64) bool {
	return clustermap.EpochOf(version) < f.epoch && version > f.signed && time.Now().Before(f.until)
}

// fetchSigned asks the map's replicas for a version that this one has signed. It soon gives up, since three may never have signed it.
func (c *Client) fetchSigned(ctx context.Context, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout/2)
	defer cancel()
	has := func(answer) bool { return c.cluster.Map().Version >= version }
	for !has(answer{}) && ctx.Err() == nil {
		c.askAll(ctx, PollInterval, c.cluster.NodesOf(protocol.Map), c.newerCopy(), has)
		if !has(answer{}) {
			sleep.For(ctx, retryPause)
		}
	}
}
