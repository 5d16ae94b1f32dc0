package clustermap

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func certificateOf(name string, generation uint64) *x509.Certificate {
	node := named(name)
	serial, _ := new(big.Int).SetString(node.Serial(generation), 16)
	return &x509.Certificate{SerialNumber: serial, Subject: pkix.Name{OrganizationalUnit: []string{node.Role.String()}, SerialNumber: fmt.Sprint(generation)}}
}

func TestTheRollOfAFoundingShutsOutOnlyWhomItCouldKnow(t *testing.T) {
	r := newRig(t)
	r.Version = 10
	r.want("", operator, revoking("validator-0-a"))
	first := must(r.Refound(r.Nodes, r.now))
	for _, founding := range []*Map{first, must(first.Refound(r.Nodes, r.now))} {
		for _, c := range []struct {
			name       string
			generation uint64
			shutOut    bool
		}{{"validator-0-a", 0, true}, {"validator-0-b", 0, false}, {"validator-0-b", 11, true}, {"validator-0-b", 12, false}, {"map-0-b", 12, true}} {
			if got := founding.Roll().ShutsOut(certificateOf(c.name, c.generation)); got != c.shutOut {
				t.Errorf("version %d shuts out generation %d of %s: %t", founding.Version, c.generation, c.name, got)
			}
		}
	}
	if !first.Next().Roll().ShutsOut(certificateOf("validator-0-b", 12)) {
		t.Error("a founding that has taken effect spares a validator that it lacks")
	}
}

// The operator's command may have read either side's map.
func TestASiteOnTheOtherSideOfAForkIsNoSpare(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Revoke, Serial: "a"})
	failed := must(r.Refound(r.Nodes, r.now))
	r.want("", operator, Command{Verb: Revoke, Serial: "b"})
	reports := r.reports()
	for i := range reports {
		if reports[i].Clock = r.now.Add(time.Minute); reports[i].Node.Site == protocol.Sites-1 {
			reports[i].MapVersion = failed.Version
		}
	}
	for m, want := range map[*Map]int{r.Map: 1, failed: 0} {
		if s := m.Diagnose(reports); s.SitesToSpare != want {
			t.Errorf("by version %d, the status says: %s", m.Version, s.Summary)
		}
	}
}

func TestAFoundingDeletesNothingThatALaterCommandOnAForkWouldKeep(t *testing.T) {
	r := newRig(t)
	r.Topology.Retention.Seconds = 90 * daySeconds
	r.want("", operator, r.keeping(30))
	ours := r.Map
	r.want("", operator, r.keeping(365))
	if r.Map = must(ours.Refound(r.Nodes, r.now, r.Map)); r.PendingCut() != nil {
		t.Error("the cut is pending again")
	}
	r.wantKept(365)
}
