package sim

import (
	"io"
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

func TestFreshSeedsPass(t *testing.T) {
	first, workers := seed.Next(), runtime.GOMAXPROCS(0)
	summary := RunMany(t.Context(), Options{}, first, 4*workers, workers, func(r Result, _ *Summary) { requirePass(t, r) })
	t.Logf("%d seeds from %d: %d confirmed, %d faults", summary.Seeds, first, summary.Confirmed, summary.Faults)
}

func TestTheSameSeedGivesTheSameRun(t *testing.T) {
	seen := map[uint64]bool{}
	for seed := range uint64(4) {
		plain, traced := Run(seed, Options{}), Run(seed, Options{Trace: io.Discard, Frames: seed == 0})
		if plain.TraceHash != traced.TraceHash || seen[plain.TraceHash] {
			t.Errorf("seed %d gave trace %d and then %d; earlier seeds gave %v", seed, plain.TraceHash, traced.TraceHash, seen)
		}
		seen[plain.TraceHash] = true
	}
}

// Any change to the code changes what a seed does, so these seeds are now worth no more than any
// others. What keeps each bug from coming back is a story in the package that had it.
func TestSeedsThatOnceFailed(t *testing.T) {
	for bug, seeds := range map[string][]uint64{
		"nobody polled during a swap":            {245, 764, 2179, 2460, 2697, 2827, 2958},
		"a membership was lost in a restart":     {5917},
		"a lost vote cost a round":               {12435},
		"a transfer waited for a dead source":    {20626, 22893, 558343121},
		"a repair was not synced":                {17279},
		"a sound replica gave up its identity":   {14419},
		"a leader offered a damaged log":         {1053324, 1057480},
		"a damaged replica said it was ready":    {1068623},
		"the newest log kept restarting":         {1108892},
		"ready while a bar was being written":    {2025571},
		"a fault struck the healed sites":        {2023718},
		"too few could complain of a leader":     {2713069323, 8083009175},
		"a restarted replica did not poll":       {7986003605, 8087001512, 8083004247, 8083006798, 8081001477},
		"a thin source was never left":           {7980007709},
		"resends kept step with a flapping link": {8083007803},
		"a failed leader was elected again":      {8083010612},
		"the model lost track of damage":         {8082001429},
	} {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			for _, seed := range seeds {
				requirePass(t, Run(seed, Options{}))
			}
		})
	}
}

func TestStrandedDecisionsSpareOnlyTheHealedSites(t *testing.T) {
	r := &run{World: world.New(1), cluster: &cluster{}}
	var group []*node
	for site := range protocol.Site(protocol.Sites) {
		group = append(group, &node{Host: r.Add(protocol.Node{Role: protocol.Coordinator, Site: site}, nil)})
	}
	votes := protocol.Encode(&protocol.Votes{})
	for _, targets := range [][]*node{group, group[:maxFaulty]} {
		r.injector = &injector{run: r, targets: targets}
		undo := strandDecisions(network{r}, targets[:1])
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
