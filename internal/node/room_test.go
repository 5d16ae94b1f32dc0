package node

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Below level 2 a peer may be of a release that would refuse the message.
func TestFromLevelTwoAShardAgreesOnItsLimitWithoutAdminPorts(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1, PartBits: 4}
	limits := [protocol.Sites]int64{8, 1 << 30, 2 << 30, 3 << 30, 0}
	for level, want := range map[release.Level]int64{release.Stamps: 8, release.Guards: 2 << 30} {
		w := world.New(1)
		t.Cleanup(w.Close)
		topology := layout.Topology()
		topology.Level = level
		for _, self := range layout.Nodes(protocol.Shard) {
			must(0, w.Add(self, func(e env.Env, dir storage.FS) (env.Process, error) {
				must(0, roles.Found(dir, self, layout, [32]byte{}, slices.Values([]protocol.Hash{})))
				sender := env.NewSender(e)
				s := must(roles.Open(sender, dir, roles.Config{Self: self, Layout: layout, Ranking: [...]protocol.Site{0, 1, 2, 3, 4}, Log: slog.New(slog.DiscardHandler)}))
				s.SetTopology(&topology)
				return replicaRole{Server: s, rooms: newRooms(self, sender, func() int64 { return limits[self.Site] })}, nil
			}).Start())
		}
		w.Run(time.Second)
		for _, host := range w.Hosts() {
			host.Do(host.Process().(replicaRole).shareLimits)
		}
		w.Run(time.Second)
		if _, agreed := w.Host(protocol.Node{Role: protocol.Shard}).Process().(replicaRole).rooms.limits(); agreed != want {
			t.Errorf("at level %d the smallest host goes by %d bytes", level, agreed)
		}
	}
}
