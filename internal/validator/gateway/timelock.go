package gateway

import (
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol/siteclock"
	"kestrel.example/kestrel/money"
)

// A restored cluster's time starts an admission window ahead, so that no older payment can settle. A time lock is a bound
// on a payment's expiry, and would open that much early. So validators keep it shut until their hosts' clocks have reached it.

// locked reports whether a valid payment uses a time lock that only a restore's lead would open.
//
// A validator that does not hear its site's coordinators knows of no lead, so it goes by the restore's date. A lead of more windows than
// there have been restores is that of wrong clocks, and may last for years, so locks then go by the cluster's time alone.
func (g *Gateway) locked(p *money.Payment) bool {
	if len(p.Consents) == 0 {
		return false
	}
	t, window := &g.config.Cluster.Map().Topology, g.config.Cluster.Genesis.AdmissionWindowSeconds
	now, opens := time.Now().Unix(), latestLock(p)-window
	lead := int64(g.config.Core.ClockLead() / time.Second)
	if mostLead, until := siteclock.RestoredLead(t, window); opens <= now || lead >= mostLead || opens >= until {
		return false
	}
	return p.Expiry+expiredAfterSeconds > now+lead // or else its coordinator can no longer admit it, and has its final answer
}

// expiredAfterSeconds allows for the sites' clocks to differ.
const expiredAfterSeconds = int64(timing.Recover / time.Second)

// latestLock returns the latest [money.Clause.MinExpiry] that a valid payment uses, or zero.
func latestLock(p *money.Payment) (latest int64) {
	for i := range p.Consents {
		if clauses := p.Consents[i].Condition.Clauses(); len(clauses) > 0 {
			latest = max(latest, clauses[p.Consents[i].Clause].MinExpiry)
		}
	}
	return latest
}
