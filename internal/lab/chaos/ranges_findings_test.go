//go:build findings

package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/seed"
	"kestrel.example/kestrel/internal/protocol"
)

// The usual chaos cluster has 16 ranges, so its moves are over in a few seconds, and meet only outages. Here
// two operators keep ranges moving for the whole run, and call jobs off, beside every kind of fault.
func TestPromisesHoldWhileRangesNeverStopMoving(t *testing.T) {
	o := Options{Rate: *longRate, Duration: *longFor, Seed: *longSeed, Progress: t.Output()}
	if o.Seed == 0 {
		o.Seed = seed.Next()
	}
	result, err := InTempDir(o, func(o Options) (Result, error) {
		return runWith(t.Context(), o, protocol.Layout{Validators: 1, Coordinators: 1, Shards: 2, PartBits: 6}, func(s *script) {
			ctx, stop := context.WithTimeout(s.ctx, o.Duration)
			defer stop()
			var operators sync.WaitGroup
			for i := range uint64(2) {
				operators.Go(func() { operate(ctx, s, rand.New(rand.NewPCG(o.Seed, 7+i))) })
			}
			for ctx.Err() == nil && len(s.incidents) == 0 {
				if episodes := []func(){s.thirdRestarts, s.oneGroupStalls, s.majorityLost, s.blackout}; s.rng.IntN(5) == 0 {
					pick(s.rng, episodes)()
				} else {
					s.minority(pick(s.rng, s.kinds))
				}
				s.awaitHealth()
				s.injector.Linger(s.ctx)
			}
			stop()
			operators.Wait()
			finishing, cancel := context.WithTimeout(s.ctx, changeLimit)
			defer cancel()
			s.fail(s.AwaitMap(finishing))
			s.fail(s.StartArriving())
			for _, job := range s.Config.Map().UnderWay() {
				s.fail(s.Await(finishing, job.Number))
			}
			s.say("the map is at version %d, and %d rounds have moved", s.Config.Map().Version, s.Rounds(s.ctx))
		})
	})
	if err != nil || result.Violations > 0 {
		t.Fatalf("%v\n%v", err, result)
	}
	t.Log(result)
}

// operate begins one job after another, and calls a third of them off.
func operate(ctx context.Context, s *script, rng *rand.Rand) {
	for sleep.For(ctx, time.Duration(rng.IntN(2000))*time.Millisecond) {
		m := s.Config.Map()
		shards := len(m.AllNodes()) - len(slices.DeleteFunc(m.AllNodes(), func(n protocol.Node) bool { return n.Role == protocol.Shard }))
		args := []string{"drain-shard", fmt.Sprint(pick(rng, m.Topology.Shards))}
		if draw := rng.IntN(6); draw == 0 && len(m.Topology.Coordinators) < 3 {
			args = []string{"add-coordinator"}
		} else if draw < 4 && shards < 3*protocol.Sites {
			args = []string{"add-shard"}
		}
		job, _ := s.Begin(s.ctx, args...)
		if job.Number == 0 {
			continue
		}
		s.say("JOB %d: %v", job.Number, args)
		callOffAt := time.Now().Add(time.Hour)
		if rng.IntN(3) == 0 {
			callOffAt = time.Now().Add(time.Duration(rng.IntN(15000)) * time.Millisecond)
		}
		for sleep.For(ctx, 500*time.Millisecond) {
			m, _ := s.Admin.Latest(ctx)
			if j, err := m.Job(job.Number); m.Version >= job.Number && (err != nil || j.Step == clustermap.Done) {
				s.Config.Adopt(m)
				s.say("JOB %d is done", job.Number)
				break
			}
			if time.Now().After(callOffAt) {
				if _, err := s.Kestrel(s.ctx, "change", "call-off", "--no-wait", fmt.Sprint(job.Number)); err == nil {
					s.say("JOB %d is called off", job.Number)
					callOffAt = time.Now().Add(time.Hour)
				}
			}
		}
	}
}
