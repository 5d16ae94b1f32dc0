package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/inject"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

const (
	// changeLimit is how long a change may take once the faults in its middle have ended.
	changeLimit = 2 * time.Minute
	// mostGroups bounds the groups of each role that changes leave.
	mostGroups = 5
)

// changeAmidFaults changes the cluster by the operator's commands, makes faults while
// that is under way, and then waits for it to finish by itself.
func (s *script) changeAmidFaults() {
	args := chooseChange(s.rng, s.Config)
	s.say("change %v", args)
	ctx, cancel := context.WithTimeout(s.ctx, rejoinLimit)
	defer cancel()
	job, err := s.Begin(ctx, args...)
	for err != nil && job.Number == 0 && sleep.For(ctx, time.Second) { // it is refused while a replica lags
		job, err = s.Begin(ctx, args...)
	}
	if err != nil {
		s.fail(err)
		return
	}
	s.injector.Linger(s.ctx)
	twoSites := func() {
		repairs := s.beginAll(outages, s.sites()[:2])
		s.holdFaults()
		repairAll(repairs)
	}
	pick(s.rng, []func(){twoSites, twoSites, s.thirdRestarts, s.oneGroupStalls, s.majorityLost, s.blackout})()
	if s.rng.IntN(4) == 0 {
		sleep.For(s.ctx, inject.SignalTime)
		_, err := s.Begin(s.ctx, "call-off", fmt.Sprint(job.Number)) // which may be too late
		s.say("call off job %d: error %v", job.Number, err)
	}
	ctx, cancel = context.WithTimeout(s.ctx, changeLimit)
	defer cancel()
	s.fail(s.Await(ctx, job.Number))
	s.say("job %d is done", job.Number)
}

// chooseChange returns the arguments of `kestrel change`.
func chooseChange(rng *rand.Rand, c *cluster.Cluster) (args []string) {
	topology := c.Map().Topology
	// Each is drawn whatever the cluster has, so that the seed alone decides the faults to come.
	choice, draw := rng.IntN(7), rng.IntN(1<<30)
	one := func(groups []uint16) string { return fmt.Sprint(groups[draw%len(groups)]) }
	switch {
	case choice == 0 && len(topology.Shards) < mostGroups || choice == 1 && len(topology.Shards) == 1:
		return []string{"add-shard"}
	case choice <= 1:
		return []string{"drain-shard", one(topology.Shards)}
	case choice == 2 && len(topology.Coordinators) < mostGroups:
		return []string{"add-coordinator"}
	case choice == 3 && len(topology.Validators) == 1:
		return []string{"add-validator"}
	case choice == 3:
		return []string{"remove-validator", one(topology.Validators)}
	case choice == 4:
		site := protocol.Site(draw % protocol.Sites).String()
		return []string{"move-site", site, "--site", site + "=" + local.Host}
	}
	nodes := c.AllNodes()
	return []string{"move-replica", nodes[draw%len(nodes)].String(), local.Host}
}
