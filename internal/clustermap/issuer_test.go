package clustermap

import (
	"testing"
	"time"

	"kestrel.example/kestrel/money"
)

// Traps A7, C7 and C16.
func TestTheExpectedIssuerNeedsItsLevelAndRealKeysAndOutlivesAFounding(t *testing.T) {
	r, expect := upgradedRig(t), Command{Verb: ExpectIssuer, Issuer: money.GenerateKey().Owner()}
	r.want("needs level 1", operator, expect)
	r.want("", operator, Command{Verb: Finalise, Level: 1})
	r.want("not the public half", operator, Command{Verb: ExpectIssuer, Issuer: money.PublicKey{1}.Owner()})
	r.want("not the public half", operator, Command{Verb: ExpectIssuer})
	before := r.Map
	r.want("", operator, expect)
	for _, from := range []*Map{before, r.Map} {
		if founded, err := from.Refound(r.Nodes, time.Now(), r.Map); founded.Topology.Issuer != expect.Issuer {
			t.Errorf("founded from version %d, it expects %s: %v", from.Version, founded.Topology.Issuer, err)
		}
	}
}

func TestTheExpectedIssuerIsDatedFromItsLevelOn(t *testing.T) {
	r, expect := upgradedRig(t), Command{Verb: ExpectIssuer, Issuer: money.GenerateKey().Owner()}
	wantDate := func(m *Map, version uint64) {
		t.Helper()
		if got := m.Topology.IssuerDate.Version; got != version {
			t.Errorf("it dates from version %d, want %d", got, version)
		}
	}
	r.want("", operator, Command{Verb: Finalise, Level: 1})
	r.want("", operator, expect)
	wantDate(r.Map, 0)
	r.want("", operator, Command{Verb: Finalise, Level: 2})
	wantDate(r.Map, r.Version)
	before := r.Map
	r.want("", operator, expect)
	wantDate(r.Map, r.Version)
	founded, _ := before.Refound(r.Nodes, time.Now(), r.Map)
	wantDate(founded, r.Version)
}
