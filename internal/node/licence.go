package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"kestrel.example/kestrel/internal/protocol/health"
)

// A licenceWait is a founder's wait for the operator's licence. The grant is kept only in memory, so no copy of the disk has it.
type licenceWait struct {
	request health.LicenceRequest
	granted context.Context // ends with the grant
	grant   func()
}

type licenceDesk struct{ waiting atomic.Pointer[licenceWait] }

// ask shows a request until it is granted, which closes the channel, or withdrawn.
func (d *licenceDesk) ask(request health.LicenceRequest) (granted <-chan struct{}, withdraw func()) {
	w := &licenceWait{request: request}
	w.granted, w.grant = context.WithCancel(context.Background())
	d.waiting.Store(w)
	return w.granted.Done(), func() { d.waiting.Store(nil) }
}

// wanted returns the request that has yet to be granted, or nil.
func (d *licenceDesk) wanted() *health.LicenceRequest {
	if w := d.waiting.Load(); w != nil && w.granted.Err() == nil {
		return &w.request
	}
	return nil
}

// take reports whether a licence is the one that was asked for.
func (d *licenceDesk) take(licence health.LicenceRequest) bool {
	w := d.waiting.Load()
	if w == nil || w.request != licence {
		return false
	}
	w.grant()
	return true
}

// askLicence returns nil if the replica needs none.
func (n *node) askLicence(token string) (granted <-chan struct{}, withdraw func()) {
	if !n.Cluster.NeedsLicence(n.Self) {
		return nil, func() {}
	}
	n.Log.Info("this replica also waits for a licence, unless three of its peers vote", "remedy", "if the cluster has never run, run `kestrel licence` where offline/ is")
	return n.licences.ask(health.LicenceRequest{Ledger: fmt.Sprintf("%x", n.Cluster.Genesis.Ledger(n.restore.Build)), Token: token})
}
