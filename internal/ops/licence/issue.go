package licence

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Hosts is the way to the nodes' admin ports.
type Hosts interface {
	Gather(context.Context) []health.Report
	License(context.Context, protocol.Node, health.LicenceRequest) error
}

// A Standing is how far a replica has come.
type Standing string

// The standings.
const (
	Silent  Standing = "silent"
	Waiting Standing = "waiting" // for its peers, for a restore's opening, or to catch up
	Running Standing = "running"
	Refused Standing = "refused"
)

// A Result is what has become of one replica.
type Result struct {
	Node     protocol.Node `json:"node"`
	Standing Standing      `json:"standing"`
	Why      string        `json:"why,omitzero"` // it was refused
}

// Issue licenses the replicas that ask, until each runs or has been refused, or the patience has run out.
// stoppedBy is the operator's word for when the cluster before a restore had stopped, or zero.
func (r *Register) Issue(ctx context.Context, hosts Hosts, replicas []protocol.Node, stoppedBy time.Time, patience time.Duration) ([]Result, error) {
	for deadline := time.Now().Add(patience); ; {
		results, err := r.round(ctx, hosts, replicas, stoppedBy)
		open := slices.ContainsFunc(results, func(r Result) bool { return r.Standing == Silent || r.Standing == Waiting })
		if err != nil || !open || time.Now().After(deadline) || !sleep.For(ctx, timing.Repeat) {
			return results, errors.Join(err, ctx.Err())
		}
	}
}

func (r *Register) round(ctx context.Context, hosts Hosts, replicas []protocol.Node, stoppedBy time.Time) ([]Result, error) {
	asking, cancel := context.WithTimeout(ctx, timing.GiveUp)
	defer cancel()
	reports, byNode := hosts.Gather(asking), map[protocol.Node]health.Report{}
	var sites protocol.SiteSet
	for _, report := range reports {
		byNode[report.Node], sites = report, sites|protocol.SetOf(report.Node.Site)
	}
	quorate := sites.Len() > protocol.Majority // Fewer can found nothing, and two wrong clocks would outvote them.
	if quorate && slices.ContainsFunc(reports, func(r health.Report) bool { return r.WantsLicence != nil }) {
		if err := r.checkDate(health.MedianClock(reports), stoppedBy); err != nil {
			return nil, err
		}
	}
	results := make([]Result, len(replicas))
	for i, node := range replicas {
		var err error
		results[i] = Result{Node: node, Standing: Waiting}
		switch report := byNode[node]; {
		case report.Replica == nil:
			results[i].Standing = Silent
		case report.Replica.Votes():
			results[i].Standing, err = Running, r.noteRunning(ctx, node)
		case report.WantsLicence != nil && quorate:
			err = r.deliver(ctx, hosts, node, *report.WantsLicence)
		}
		if errors.Is(err, ErrUsed) || errors.Is(err, ErrOtherLedger) {
			results[i].Standing, results[i].Why = Refused, err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func (r *Register) deliver(ctx context.Context, hosts Hosts, node protocol.Node, request health.LicenceRequest) error {
	if err := r.grant(ctx, node, request); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timing.GiveUp)
	defer cancel()
	_ = hosts.License(ctx, node, request) // if that fails, the replica still asks in the next round
	return nil
}
