//go:build long || tooling

package admin

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestNoVersionIsSignedThatReplicasOnlyPassAsTheyReplay(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		apply := func(serial string) {
			bedReplica{b, 0}.Propose(clustermap.Command{Verb: clustermap.Revoke, Serial: serial, Token: serial, Caller: clustermap.Caller{Role: protocol.Operator, Serial: "2"}}.Encode())
		}
		apply("a")
		passed := b.machine.Map().Version
		b.replaying = true
		keepers := b.start(0, 1, 2, 3, 4)
		expect := func(version uint64) {
			t.Helper()
			time.Sleep(4 * PollInterval)
			for _, k := range keepers {
				if held := k.Client.cluster.Map().Version; held != version {
					t.Errorf("a node has version %d, and not %d", held, version)
				}
			}
			if _, _, err := keepers[0].Client.do(t.Context(), call{node: mapAt(1), path: fmt.Sprint("/map/signature?version=", passed)}); err == nil {
				t.Errorf("a replica signs version %d", passed)
			}
		}
		expect(passed - 1)
		apply("b")
		b.mu.Lock()
		b.replaying = false
		b.mu.Unlock()
		expect(passed + 1)
	})
}

func TestAnUnsignedVersionNeedsTheWordOfThreeReplicas(t *testing.T) {
	first := newBed(t).cluster.Map()
	second, rival := first.Next(), first.Next()
	rival.Revoked = []string{"a"}
	if got := (Applied{maps: []*clustermap.Map{second.Next(), first, second, second.Next(), rival.Next().Next()}}).Agreed(); got != second {
		t.Errorf("they agree on %v", got)
	}
	if got := (Applied{maps: []*clustermap.Map{second, second, rival}}).Agreed(); got != nil {
		t.Errorf("two agree on version %d", got.Version)
	}
}
