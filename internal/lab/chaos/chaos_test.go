//go:build long || race

package chaos

import (
	"flag"
	"os"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestMain(m *testing.M) {
	local.Main(cli.Kestrel)
	os.Exit(m.Run())
}

// mustPass runs a fresh seed at a fixed rate. With the race detector that takes about four cores.
func mustPass(t *testing.T, run func(Options) (Result, error)) Result {
	t.Helper()
	o := Options{Rate: 480, Duration: 10 * time.Second, Seed: seed.Next(), Anchors: cluster.AnchorsWithData, Progress: t.Output()}
	result, err := InTempDir(o, run)
	if err != nil || result.Violations > 0 {
		t.Fatalf("%v\n%v", err, result)
	}
	t.Log(result)
	return result
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	result := mustPass(t, func(o Options) (Result, error) { return Local(t.Context(), o) })
	if result.Faults == 0 || result.Rejected == 0 || result.Invalid == 0 || result.Audits < 2 {
		t.Fatal("the run showed too little: want faults, rejections, invalid payments and audits")
	}
}

func TestExistingClusterSurvivesFaultsFromOutside(t *testing.T) {
	result := mustPass(t, func(o Options) (Result, error) {
		c, err := startLocal(t.Context(), o, o.layout(), "gathered")
		if err != nil {
			return Result{}, err
		}
		defer c.Close()
		c.Kill(c.At(0, 1)...)
		o.Duration = 2 * time.Second
		if _, err := Existing(t.Context(), o, c.Config); err != nil {
			return Result{}, err
		}
		// The second run starts from money, and an authority coin, that it did not make.
		return Existing(t.Context(), o, c.Config)
	})
	if result.Faults == 0 {
		t.Fatal("the two dead sites went unnoticed")
	}
}

func TestPromisesHoldWhileTheClusterChanges(t *testing.T) {
	mustPass(t, func(o Options) (Result, error) {
		return runLocal(t.Context(), o, func(s *script) {
			for i := 0; i < *changes && len(s.incidents) == 0; i++ {
				s.changeAmidFaults()
				s.awaitHealth()
			}
		})
	})
}

func TestProvidersAreChangedWhileTwoSitesAreOut(t *testing.T) {
	mustPass(t, func(o Options) (Result, error) { return runLocal(t.Context(), o, (*script).changeProviderAmidFaults) })
}

// With durable anchors nobody helps. With anchors in memory, the operator gives the word that the status asks for.
func TestThreeSitesResumeAfterAPowerCutAtAllFive(t *testing.T) {
	for _, anchors := range []cluster.AnchorPlace{cluster.AnchorsWithData, cluster.AnchorsInMemory} {
		t.Run(string(anchors), func(t *testing.T) {
			mustPass(t, func(o Options) (Result, error) {
				o.Anchors = anchors
				return runLocal(t.Context(), o, (*script).blackout)
			})
		})
	}
}

var changes = flag.Int("changes", 2, "how many changes TestPromisesHoldWhileTheClusterChanges makes")
