package clustermap

import (
	"fmt"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

// holdKeys gives each site's validator the key of its letter, or none for a dash.
func (r *rig) holdKeys(bySite string) {
	r.change = func(report *health.Report) {
		if key := string(bySite[report.Node.Site]); report.Node.Role == protocol.Validator {
			if report.Validator = new(health.Validator); key != "-" {
				report.CoinKeys = protocol.CoinKeys{key}
			}
		}
	}
}

func TestACoinKeyComesIntoUseOnlyWhenAllItsHoldersHaveTheSame(t *testing.T) {
	r, use := newRig(t), Command{Verb: UseCoinKey, Amount: 1}
	r.holdKeys("xxxxx")
	r.want("needs level 1", operator, use)
	r.Topology.Level = release.Stamps
	r.want("the next is 1", operator, Command{Verb: UseCoinKey, Amount: 2})
	r.silent = []protocol.Node{named("validator-0-d")}
	r.want("have version 1: validator-0-d.", operator, use)
	r.silent = nil
	r.holdKeys("xxyxx")
	r.want("validator-0-c have different keys", operator, use)
	r.holdKeys("xxxx-")
	r.want("have version 1: validator-0-e.", operator, use)
	r.want("", operator, revoking("validator-0-e"))
	before := r.Map
	r.want("", operator, use)
	r.want("the next is 2", operator, use)

	r.holdKeys("xy-xx")
	if status := fmt.Sprint(r.Diagnose(r.reports()).Problems); !strings.Contains(status, "coin key is missing on validator-0-b") || !strings.Contains(status, "validator-0-c") {
		t.Errorf("the status says %s", status)
	}
	without := r.Next()
	if without.Topology.CoinKeys = nil; without.keeps(r.Map) == nil || (Succession{Old: r.Map, New: r.refound(before, r.Map)}).Check() == nil {
		t.Error("a later version or a new founding may drop the key")
	}
}

func TestASignerDoesNotTakeTheLeadersWordThatNodesHaveACoinKey(t *testing.T) {
	r := newRig(t)
	next := r.Next()
	next.Topology.CoinKeys = protocol.CoinKeys{"x"}
	for held, signed := range map[string]bool{"-----": false, "xxyyy": false, "x-x-x": true} {
		if r.holdKeys(held); (r.recheck(next) == nil) != signed {
			t.Errorf("with the keys %s: %v", held, r.recheck(next))
		}
	}
}
