package sim

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
)

func requirePass(t *testing.T, r Result) {
	t.Helper()
	if len(r.Violations) > 0 {
		t.Errorf("replay with `kestrel-lab sim --seed %d --trace`:\n%s", r.Seed, strings.Join(r.Violations, "\n"))
	}
}

// In CI these are the first of the seeds that the step "sim" runs at the older levels.
func TestFreshSeedsPass(t *testing.T) {
	first, workers := seed.Next(), runtime.GOMAXPROCS(0)
	summary := RunMany(t.Context(), Options{}, first, 8, workers, func(r Result, _ *Summary) { requirePass(t, r) })
	t.Logf("%d seeds from %d: %d confirmed, %d faults", summary.Seeds, first, summary.Confirmed, summary.Faults)
}

func TestStrandedDecisionsSpareOnlyTheHealedSites(t *testing.T) {
	r := &run{simulation: &simulation{World: world.New(1)}, cluster: &cluster{}}
	var group []*node
	for site := range protocol.Site(protocol.Sites) {
		group = append(group, &node{Host: r.Add(protocol.Node{Role: protocol.Coordinator, Site: site}, nil)})
	}
	votes := protocol.Encode(&protocol.Votes{})
	for _, targets := range [][]*node{group, group[:maxFaulty]} {
		r.cluster.targets = targets
		undo := strandDecisions(network{simulation: r.simulation, cluster: r.cluster}, targets[:1])
		catches := *r.cluster.interceptors[0]
		for _, successor := range group[1:] {
			if lost := catches(protocol.Node{Role: protocol.Shard}, successor.Node, votes); lost != slices.Contains(targets, successor) {
				t.Errorf("with %v open to faults, votes for %s lost: %t", targets, successor, lost)
			}
		}
		undo()
	}
}

func TestAPathThatIsNeverReachedIsMissed(t *testing.T) {
	paths := Paths{}
	for _, path := range paths.Missed() {
		paths[path]++
	}
	delete(paths, "wipe")
	delete(paths, "prepare repeated")
	if got := paths.Missed(); !slices.Equal(got, []string{"prepare repeated", "wipe"}) {
		t.Errorf("missed %q", got)
	}
}

// Seed 21600874 once flipped a bit in a chunk that a shard's leader was sending.
func TestAnAlarmOverACopyIsExcusedOnlyByAShardsBadMemory(t *testing.T) {
	for role, excused := range map[protocol.Role]bool{protocol.Shard: true, protocol.Coordinator: false} {
		r, p := newRun(1, Options{}), timedPlan(false)
		p.layout, p.coins = protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 2}, 10
		r.found(p, patience)
		r.cluster.start()
		r.traffic.mix = []func(){func() {}}
		flipWorkingState(r.injector, []*node{r.cluster.byName[protocol.Node{Role: role}]})
		destination := r.cluster.byName[protocol.Node{Role: protocol.Shard, Group: 1}]
		destination.config.Log.Error("the copy of some ranges differs from their source: asking for it again")
		if r.Close(); (len(r.result.Violations) == 0) != excused {
			t.Errorf("after a flip at a %s, the violations are %q", role, r.result.Violations)
		}
	}
}
