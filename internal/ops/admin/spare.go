package admin

import (
	"context"
	"sync/atomic"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

const (
	// surveyInterval is the least time between two surveys of one replica of the map.
	surveyInterval = timing.Recover
	// waysQuery asks for a report with the pings that have failed for the node's metrics. An earlier release leaves those out.
	waysQuery = "ways"
)

// A watchedReport is the answer to [waysQuery].
type watchedReport struct {
	health.Report
	Blocked []protocol.Node `json:"blocked,omitempty"`
}

// A spareWatch has a replica of the map judge the whole cluster for its metrics, so that alerts go by the status's own rule.
// It surveys only after a scrape, so a cluster that nobody watches pays nothing, and no scrape waits for it.
type spareWatch struct {
	scraped chan struct{}
	sites   atomic.Pointer[int] // nil until the first survey
}

func newSpareWatch() *spareWatch { return &spareWatch{scraped: make(chan struct{}, 1)} }

// addTo adds the last survey's result to a report, and asks for the next.
func (w *spareWatch) addTo(r health.Report) health.Report {
	select {
	case w.scraped <- struct{}{}:
	default:
	}
	if sites := w.sites.Load(); sites != nil {
		r.SitesToSpare = sites
	}
	return r
}

// run has connections of its own, so that it holds up no command to the map.
func (w *spareWatch) run(ctx context.Context, p Port) {
	nodes := NewClient(p.Cluster, p.Credential)
	defer nodes.Close()
	for ok := true; ok; ok = sleep.For(ctx, surveyInterval) {
		select {
		case <-w.scraped:
		case <-ctx.Done():
			return
		}
		if m := p.Cluster.Map(); m.Version > 0 {
			limited, cancel := nodes.withTimeout(ctx, timing.GiveUp, coldTrips)
			reports, _ := nodes.gatherFrom(limited, m.Nodes, "/status?"+waysQuery)
			cancel()
			w.sites.Store(new(m.Diagnose(reports).SitesToSpare))
		}
	}
}
