//go:build long

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/dispatch"
)

// A shard is away for a minute. A client that owns no money has one payment in doubt there, from a coin that
// it made up, so that payment's outputs are staged at the other shards. It then signs eight spends of those outputs a
// second, and sends each once. The cluster has room for 2,500 payments a second, and carries 250.
func TestATrickleOfRivalsDuringAnOutageDelaysNoOtherPayment(t *testing.T) {
	const stalled, coinsEach, seconds = 1, 13, 60
	for name, perSecond := range map[string]int{"without rivals": 0, "with rivals": 8} {
		t.Run(name, func(t *testing.T) {
			stage(t, setting{load: namedLoad, shards: 4}, func(s scene) {
				random, owners := rand.NewChaCha8([32]byte{}), s.plan.layout.Owners()
				invent := func(n int, atStalled bool) (coins []protocol.Hash) {
					for len(coins) < n {
						var h protocol.Hash
						if random.Read(h[:]); (owners.ShardOf(&h) == stalled) == atStalled {
							coins = append(coins, h)
						}
					}
					return coins
				}
				sendOnce := func(inputs, outputs []protocol.Hash) {
					swap := protocol.Swap{Inputs: inputs, Outputs: outputs}
					random.Read(swap.Tag[:])
					swap.Expiry = world.Epoch.Add(s.Now() + time.Minute).Unix()
					v := s.cluster.validators[random.Uint64()%protocol.Sites]
					v.Do(func() {
						v.Process().(*dispatch.Dispatcher).Submit([]protocol.Swap{swap}, func(int, protocol.Answer) {}, nil)
					})
				}
				var settled [seconds / 10]int // payments that do not touch the shard, in each ten seconds
				began, longest := s.Now(), time.Duration(0)
				s.load.rate = timedRate / 4
				s.load.settled = func(swap *protocol.Swap, wait time.Duration) {
					if at := int((s.Now() - began) / (10 * time.Second)); at < len(settled) && !owners.Touches(swap, []uint16{stalled}) {
						settled[at], longest = settled[at]+1, max(longest, wait)
					}
				}

				wake := pause.inject(s.injector, s.cluster.groups[s.plan.layout.Coordinators+stalled])
				staged := invent(coinsEach, false)
				sendOnce(invent(1, true), staged)
				for i := range seconds * perSecond {
					s.After(time.Second/2+time.Duration(i)*time.Second/time.Duration(perSecond), func() { sendOnce(staged, invent(1, false)) })
				}
				s.pass(seconds * time.Second)
				evictions, elections := s.timeline.changes()
				s.Logf("other payments settled in each ten seconds: %v; the longest waited %v; %d evictions, %d elections", settled, longest, evictions, elections)
				s.require(longest < waitLimit && settled[len(settled)-1] > settled[0]*3/4, "payments that did not touch the shard were held up")
				wake()
				s.load.stop()
				s.RunUntil(time.Minute, func() bool { return s.load.waiting == 0 })
			})
		})
	}
}
