//go:build nextlevel

package clustermap

import (
	"bytes"
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

// Trap A7. Package nextlevel runs this inside a release that has a later verb, and a later field.
func TestNextLevelContentIsRefusedUntilTheLevelRises(t *testing.T) {
	r := upgradedRig(t)
	r.Topology.Level = release.Oldest
	r.Accept("bank", "a")
	for _, c := range []Command{{Verb: "motto"}, {Verb: "motto", Motto: "x"}, {Verb: Limit, Provider: "bank", Amount: 5, Motto: "x"}} {
		r.want("needs level", operator, c)
		c.Token, c.Caller = "t", operator
		if m := applied(t, r.Map, c.Encode()); m.Version != r.Version || bytes.Contains(m.Encode(), []byte("motto")) {
			t.Errorf("a replica made this of an old entry: %s", m.Encode())
		}
	}
	r.want("", operator, Command{Verb: Finalise, Level: release.Newest})
	if r.want("", operator, Command{Verb: "motto", Motto: "x"}); must(Decode(r.Encode())).Motto != "x" {
		t.Errorf("the map is %s", r.Encode())
	}
}
