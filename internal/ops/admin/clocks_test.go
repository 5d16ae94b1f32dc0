package admin

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestTestPaymentsGoByTheTimeThatValidatorsTell(t *testing.T) {
	now := time.Unix(1e9, 0)
	var validators []health.Report
	for site, lead := range []time.Duration{0, 0, time.Hour, time.Hour, time.Hour} {
		validators = append(validators, health.Report{Node: protocol.Node{Site: protocol.Site(site)}, Clock: now, Validator: &health.Validator{ClockLeadMS: lead.Milliseconds()}})
	}
	if lead := providersTime(validators).Sub(now); lead != time.Hour {
		t.Errorf("they are %v ahead of the hosts", lead)
	}
}

func TestTwoFastClocksAndTheOperatorsDoNotDateARetentionAhead(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b, ahead := newBed(t), time.Now().AddDate(1, 0, 0)
		b.report = func(node protocol.Node) health.Report {
			if node.Site < 2 {
				return health.Report{Node: node, Clock: ahead}
			}
			return health.Report{Node: node, Clock: time.Now()}
		}
		b.start(0, 1, 2, 3, 4)
		operator := b.operator()
		must(operator.Change(t.Context(), clustermap.Command{Verb: clustermap.Retain, Seconds: 90 * 86400, At: ahead.Unix()}))
		if wait := time.Until(time.Unix(operator.cluster.Map().PendingCut().Cut.To.From, 0)); wait > clustermap.Day {
			t.Errorf("it is dated %v ahead", wait)
		}
	})
}
