package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestNoTimeLockOpensEarlyAfterARestore(t *testing.T) {
	r := newRig(t)
	r.changeMap(func(m *clustermap.Map) error {
		began := time.Now().Unix() + r.cluster.Genesis.AdmissionWindowSeconds
		m.Topology.Restores = []protocol.Restore{{Build: "1", Version: m.Version, Lost: protocol.Span{From: began, Before: began}}}
		return nil
	})
	key, window := money.GenerateKey(), r.cluster.Genesis.AdmissionWindowSeconds
	for _, c := range []struct {
		name                     string
		lead, opensIn, expiresIn int64
		shut                     bool
	}{
		{"that opens within the restore's lead", window + 1, window, 2 * window, true},
		{"at a validator that knows of no lead", 0, window, 2 * window, true},
		{"and has expired, so that its coordinator must answer", 2*window - 1, window / 3, 4 * window / 3, false},
		{"that opens long after the lead has ended", 0, 100 * window, 101 * window, false},
		{"that has opened", window + 1, 0, 2 * window, false},
		{"that is a year behind the cluster's time", 365 * 86400, window, 365*86400 + window, false},
	} {
		r.core.lead.Store(int64(time.Duration(c.lead) * time.Second))
		p := r.payment()
		p.Format, p.Signatures, p.Expiry = money.Format3, nil, time.Now().Unix()+c.expiresIn
		lock := must(money.ClausesCondition(money.Secret{}, money.Clause{Owner: key.Owner(), MinExpiry: time.Now().Unix() + c.opensIn + window}))
		for i := range p.Inputs {
			p.Inputs[i].Owner = lock.Owner()
		}
		p.AddConsent(money.Consent{Condition: lock})
		p.Sign(key)
		if got := r.streamAll([][]byte{p.Encode()})[0]; c.shut && got != api.Reason_REASON_TOO_EARLY || !c.shut && got.Answer() != api.Answer_ANSWER_CONFIRMED {
			t.Errorf("a payment by a lock %s gets %v", c.name, got)
		}
	}
}
