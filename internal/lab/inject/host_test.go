package inject

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
	"kestrel.example/kestrel/internal/protocol"
)

func TestCutsPartTheHostsThatTheirNamesSay(t *testing.T) {
	h := &Host{sites: [...][]string{{"a1", "a2"}, {"b1", "b2"}, {"c1", "c2"}, {"d1", "d2"}, {"e1", "e2"}}}
	site, two := Aim{hosts: h.sites[2]}, Aim{sites: []protocol.Site{2, 1}, hosts: []string{"c1", "c2", "b1", "b2"}}
	for _, c := range []struct {
		kind       fault.Kind
		aim        Aim
		host, want string
	}{
		{fault.CutOff, site, "c1", "a1 a2 b1 b2 d1 d2 e1 e2"},
		{fault.CutOff, site, "a1", "c1 c2"},
		{fault.CutOffMachine, Aim{hosts: []string{"c1"}}, "c1", "a1 a2 b1 b2 c2 d1 d2 e1 e2"},
		{fault.PartialCut, two, "c1", "a1 b1 d1 e1"},
		{fault.PartialCut, two, "a1", "c1 c2"},
		{fault.PartialCut, two, "a2", "b1 b2"},
	} {
		h.name = c.host
		parted := slices.DeleteFunc(append(slices.Concat(h.sites[:]...), "provider"), func(other string) bool { return !h.parts(c.kind, c.aim, other) })
		if got := strings.Join(parted, " "); got != c.want {
			t.Errorf("%s parts %s from %s, want %s", c.kind, c.host, got, c.want)
		}
	}
}
