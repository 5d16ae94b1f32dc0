//go:build long || tooling

package story

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestSlowClusterIsSlowNotStopped(t *testing.T) {
	const promised = 30 * time.Second
	for name, slowDown := range map[string]func(*cluster){
		"every frame is late": (*cluster).delayLinks,
		"all links freeze":    (*cluster).freezeLinks,
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			slowDown(r)
			for _, host := range r.Hosts() {
				if site := host.Node.Site; site == 3 || site == 4 { // the shards' leaders and their successors
					host.Kill()
				} else {
					r.keepStalling(host)
				}
			}
			r.World.Run(promised)

			for i, in := range r.coins[1:] {
				answer, took := r.insist(coins{in}, coins{r.coin(100)}, promised)
				if answer != protocol.Confirmed || took > promised {
					t.Fatalf("after %v payment %d has the answer %d", took, i, answer)
				}
				t.Log("confirmed after", took)
			}
		})
	}
}
