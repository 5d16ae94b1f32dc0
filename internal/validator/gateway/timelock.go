package gateway

import (
	"math"
	"time"

	"kestrel.example/kestrel/money"
)

// A restored cluster's time starts an admission window ahead, so that no older payment can settle. A time lock is a bound
// on a payment's expiry, and would open that much early. So validators keep it shut until their hosts' clocks have reached it.

// latestOpenLock returns the latest [money.Clause.MinExpiry] that a payment may use now. A lead of two windows
// is not a restore's but wrong clocks', and may last for years, so locks then go by the cluster's time alone.
func (g *Gateway) latestOpenLock() int64 {
	window, lead := g.config.Cluster.Genesis.AdmissionWindowSeconds, int64(g.config.Core.ClockLead()/time.Second)
	if lead == 0 || lead >= 2*window || len(g.config.Cluster.Map().Topology.Restores) == 0 {
		return math.MaxInt64
	}
	return time.Now().Unix() + window
}

// latestLock returns the latest [money.Clause.MinExpiry] that a valid payment uses, or zero.
func latestLock(p *money.Payment) (latest int64) {
	for i := range p.Consents {
		if clauses := p.Consents[i].Condition.Clauses(); len(clauses) > 0 {
			latest = max(latest, clauses[p.Consents[i].Clause].MinExpiry)
		}
	}
	return latest
}
