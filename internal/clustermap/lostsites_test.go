package clustermap

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestAJobStartsWithoutTheNodesOfLostSitesOnly(t *testing.T) {
	for _, test := range []struct {
		level  release.Level
		silent string // the ends of some nodes' names
		want   Step
	}{
		{release.Guards, "-d -e", Done},
		{release.Guards, "-c -d -e", Starting},
		{release.Guards, "-e shard-2-d", Starting},
		{release.Stamps, "-e", Starting},
	} {
		r := newRig(t)
		r.Topology.Level = test.level
		must(r.Add(r.place(must(r.NewNodes(protocol.Shard, 1))...)))
		r.silent = slices.DeleteFunc(r.AllNodes(), func(n protocol.Node) bool {
			return !slices.ContainsFunc(strings.Fields(test.silent), func(end string) bool { return strings.HasSuffix(n.String(), end) })
		})
		for second := range 20 {
			if r.advanceJobs(Facts{Now: r.now.Add(time.Duration(second) * time.Second), Reports: r.reports()}); second < 10 && r.Jobs[0].Step != Starting {
				t.Errorf("with %+v, it waited only %d s", test, second)
			}
		}
		if job := r.Jobs[0]; job.Step != test.want {
			t.Errorf("with %+v, it is %s: %s", test, job.Step, job.Progress)
		}
	}
}
