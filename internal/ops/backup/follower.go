package backup

import (
	"context"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/money"
)

// A Follower sees all that [Verify] replays, one group at a time and the coordinators first. None of it counts unless [Verified.Replays].
type Follower interface {
	// Coordinator and Shard are given a machine at its checkpoint. They return the way to apply each entry to it, and what to call after the last.
	Coordinator(group uint16, c coordinator.Replay) (apply func(entry []byte), end func())
	Shard(group uint16, s shard.Replay) (apply func(entry []byte), end func())
	// Cut is given each range of the audit's cut.
	Cut(shard.CutRange)
}

// nobody is the follower of a replay that only verifies.
type nobody struct{}

func (nobody) Coordinator(_ uint16, c coordinator.Replay) (func([]byte), func()) {
	return c.Apply, func() {}
}
func (nobody) Shard(_ uint16, s shard.Replay) (func([]byte), func()) { return s.Apply, func() {} }
func (nobody) Cut(shard.CutRange)                                    {}

// Map returns the newest copy of the map that the store has.
func (r Reader) Map(ctx context.Context, network money.Network) (*clustermap.Map, error) {
	newest, err := r.Newest(ctx)
	if err != nil {
		return nil, err
	}
	text, err := r.object(ctx, newest.Setup.Map)
	if err != nil {
		return nil, err
	}
	return cluster.Notary{Network: network, Trust: r.Trust}.DecodeCopy(text, nil)
}
