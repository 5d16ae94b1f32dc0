//go:build long || tooling

package admin

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

// Bug 380. A sound replica may move only while all five are sound. Site b's first reports make one seem not to be.
func TestOneMisleadingSurveyRefusesNoMove(t *testing.T) {
	for name, mislead := range map[string]func(*health.Replica){
		"a late report": func(*health.Replica) { time.Sleep(attemptTimeout + time.Millisecond) },
		"a hand-over":   func(r *health.Replica) { r.State, r.Term = health.Leading, r.Term+1 },
	} {
		for surveys := range int32(3) {
			t.Run(fmt.Sprint(name, " in ", surveys), func(t *testing.T) {
				memnet.Run(t, func(t *testing.T) {
					b, asked := newBed(t), new(atomic.Int32)
					b.report = func(node protocol.Node) health.Report {
						replica := &health.Replica{State: health.Following, Term: 1, Witness: true}
						if node.Site == 0 {
							replica.State = health.Leading
						} else if node.Site == 1 && asked.Add(1) <= surveys {
							mislead(replica)
						}
						return health.Report{Node: node, Ready: true, Replica: replica}
					}
					b.start(0, 1, 2, 3, 4)
					to := map[protocol.Node]cluster.Endpoint{mapAt(4): {Host: "127.0.0.1", PeerPort: 901, AdminPort: 902}}
					_, err := b.operator().Change(t.Context(), clustermap.Command{Verb: clustermap.Move, Endpoints: to})
					if surveys < 2 && err != nil || surveys == 2 && !strings.Contains(fmt.Sprint(err), "only 4 replicas of map-0 are sound") {
						t.Errorf("got %v", err)
					}
					time.Sleep(attemptTimeout) // for a late report to end
				})
			})
		}
	}
}
