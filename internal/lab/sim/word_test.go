//go:build long || tooling

package sim

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// Bug 1304. Other changes have given this seed another run, so the next test plays its faults.
func TestTheSeedInWhichACloneTookAVoteAway(t *testing.T) {
	t.Parallel()
	requirePass(t, Run(83198001145354, Options{Level: release.Guards}))
}

// Bug 1304. A moved replica is cloned from an image of its new host's empty disk, so the clone joins under an identity of its own.
// It is switched off as other sites reboot, with their anchors in memory.
func TestTheWordIsDueOnlyIfACloneTookAVoteThatTheGroupNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		cloneVotes bool
		rebooted   []protocol.Site
		due        bool
	}{
		"two proven sites":   {true, []protocol.Site{1, 2}, true},
		"three proven sites": {true, []protocol.Site{1}, false},
		"all five voters":    {false, []protocol.Site{1, 2, 3}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrama(t, 0, nil)
			name := d.replica(protocol.Map, 0).Node
			d.changer.(*operator).send(clustermap.Command{
				Verb: clustermap.Move, Token: "move", Caller: anOperator,
				Endpoints: map[protocol.Node]clustermap.Endpoint{name: endpointOf(name, "new")},
			})
			d.expect("move the replica", changeTimeout, func() bool {
				return d.replica(protocol.Map, 0).moves > 0 && d.changer.finished() && d.cluster.allWell()
			})

			k := &cloning{injector: d.injector}
			end := k.begin([]*node{d.replica(protocol.Map, 0)}, byBlocks)
			clone := k.clones[0]
			clone.Disk.Wipe()
			clone.log.identity = 0 // as if the image had been empty
			clone.revive()
			if c.cloneVotes {
				k.reroute(everySite, false)
				d.expect("give the clone the vote", patience, clone.ready)
			}
			d.World.Run(time.Second)
			end()
			for _, site := range c.rebooted {
				d.replica(protocol.Map, site).Crash()
				d.replica(protocol.Map, site).revive()
			}

			if c.due && d.RunUntil(patience, d.cluster.allWell) {
				t.Fatal("the group went on with a voter away and two proven sites")
			}
			d.injector.healAll()
			d.every(10*time.Millisecond, d.cluster.vouchWhereDue)
			d.expect("become whole", patience, d.cluster.allWell)
			if given := d.result.Paths[trueWordPath] > 0; given != c.due {
				t.Errorf("the word was given: %t, and due: %t", given, c.due)
			}
		})
	}
}
