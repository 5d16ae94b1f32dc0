package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/validator/checker"
	"kestrel.example/kestrel/internal/validator/dispatch"
	"kestrel.example/kestrel/internal/validator/verify"
)

// mostCheckers keeps a cluster small enough to simulate.
const mostCheckers = 3

// addChecker adds a real checker, which derives each swap for itself. It leaves out the signatures, as a [gateway] does.
func (c *cluster) addChecker(name protocol.Node) *node {
	g, config := c.genesis, checker.Config{Self: name}
	binary.LittleEndian.PutUint64(config.Key[:], c.Rand.Uint64())
	v := verify.NewChecker(g.network, g.issuer, g.keys)
	var n *node
	config.Verifiers = []checker.Verifier{func(payments, _ [][]byte, _ int) (swaps []protocol.Swap, passed []bool) {
		for _, raw := range payments {
			c.checks.of(raw).stamped++
		}
		if c.plan.stampedRate > 0 {
			n.Spend(times(time.Second, float64(len(payments))/c.plan.stampedRate))
		}
		v.AddAll(payments, func(_ int, r *verify.Reduced) bool {
			if passed = append(passed, r.Err == nil); r.Err == nil {
				swaps = append(swaps, r.Swap)
			}
			return false
		})
		return swaps, passed
	}}
	boot := func(e env.Env, _ storage.FS) (env.Process, error) { return checker.New(e, config), nil }
	n = c.newNode(name, boot, c.hostNamed(name))
	return c.add(n)
}

// addWithoutLog adds a validator or a checker.
func (c *cluster) addWithoutLog(name protocol.Node) *node {
	if name.Role == protocol.Checker {
		return c.addChecker(name)
	}
	return c.addValidator(name)
}

// stamp does what a gateway does between verifying some payments and submitting their swaps, which it changes.
func stamp(d *dispatch.Dispatcher, payments [][]byte, swaps []protocol.Swap, reply func(int, protocol.Answer), submit func(reply func(int, protocol.Answer))) {
	d.Checkers().Stamp(payments, nil, 1, func(stamps []protocol.Stamp) {
		if slices.Contains(stamps, protocol.Stamp{}) {
			for i := range swaps {
				reply(i, protocol.Unstamped)
			}
			return
		}
		for i := range stamps {
			swaps[i].Stamp = stamps[i]
		}
		submit(func(i int, a protocol.Answer) {
			if a == protocol.Unstamped {
				d.Checkers().Doubt(swaps[i].Stamp)
			}
			reply(i, a)
		})
	})
}

func (o *operator) addChecker(m *clustermap.Map) (clustermap.Command, bool) {
	return o.add(m, protocol.Checker, 1, mostCheckers)
}

// changeChecker moves one, or removes one from every site.
func (o *operator) changeChecker(m *clustermap.Map) (clustermap.Command, bool) {
	if len(m.Topology.Checkers) == 0 {
		return clustermap.Command{}, false
	}
	name := pick(o.sim.Rand, m.Topology.Nodes(protocol.Checker)...)
	if o.sim.Chance(0.5) {
		return o.move([]protocol.Node{name})
	}
	return clustermap.Command{Verb: clustermap.Remove, Role: protocol.Checker, Group: name.Group}, true
}
