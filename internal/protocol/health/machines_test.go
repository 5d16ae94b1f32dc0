package health

import "testing"

func TestSitesThatShareAMachineAreLostTogether(t *testing.T) {
	for machines, want := range map[string]struct {
		level Level
		spare int
	}{"12345": {Healthy, 2}, "11111": {Healthy, 2}, "12344": {Degraded, 1}, "12333": {Degraded, 0}} {
		s := healthyScene()
		for _, r := range s {
			r.Machine = string(machines[r.Node.Site])
		}
		if status := s.diagnose(); status.Level != want.level || status.SitesToSpare != want.spare {
			t.Errorf("on machines %s it is %s, with %d sites to spare: %v", machines, status.Level, status.SitesToSpare, status.Problems)
		}
	}
}
