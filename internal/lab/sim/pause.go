package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

var stalledPause = rareFault{injection{kind: "stall-a-pause", aim: (*selector).atPausingShard, inject: stallPause}, 17}

// favourPauses has ranges move often, and lets a pause last long enough for a checkpoint.
func (p *plan) favourPauses() {
	p.realMap, p.changes, p.spareShards = false, 8, 2
	p.faultTime, p.faults = max(p.faultTime, 8*time.Second), max(p.faults, 12)
	p.shard.PauseTimeout, p.coins = 0, max(p.coins, 300)
}

// stallPause lets the destination of a move get its whole copy, and keeps that from the source until the move is called off.
// Meanwhile payments meet the paused ranges, and the source's replicas save checkpoints, from which some followers restart at once.
func stallPause(n *injector, source []*node) func() {
	const lasts = 2 * time.Second
	n.strike(lostSends("lose-sent-acks-of-chunks", protocol.KindChunkAck), n.cluster.nodes, lasts)
	for range 60 {
		n.After(n.Between(0, lasts/2), func() { n.traffic.soon(n.traffic.pay) })
	}
	until := n.Now() + 2*lasts
	for _, v := range source {
		n.After(n.Between(lasts/10, lasts/5), func() {
			v.Do(func() { v.server().Replica().SaveSoon() })
			before := manifestOf(v)
			n.every(10*time.Millisecond, func() bool {
				saved := !slices.Equal(before, manifestOf(v))
				if saved && !v.leads() && n.Chance(0.6) {
					n.strike(killed, []*node{v}, time.Millisecond)
				}
				return !saved && n.Now() < until
			})
		})
	}
	return func() {}
}

// manifestOf returns nil if another fault has just wiped the disk.
func manifestOf(v *node) []byte {
	if !slices.Contains(v.Disk.Files(), storage.ManifestName) {
		return nil
	}
	return v.Disk.Content(storage.ManifestName)
}

// atPausingShard strikes the next shard that is ordered to pause some ranges.
func (s *selector) atPausingShard(strike func(...*node)) {
	if s.awaitsPause {
		return
	}
	s.awaitsPause = true
	var release func()
	struck := false
	release = s.cluster.intercept(func(_, to protocol.Node, frame []byte) bool {
		if struck || s.cluster.healed || protocol.KindOf(frame) != protocol.KindMoveOrder {
			return false
		}
		if m, err := protocol.Decode(frame); err == nil && m.(*protocol.MoveOrder).Stage == protocol.Paused {
			struck = true
			s.After(0, func() {
				release()
				s.awaitsPause = false
				strike(slices.DeleteFunc(slices.Clone(s.cluster.nodes), func(v *node) bool { return v.Node.At(to.Site) != to })...)
			})
		}
		return false
	})
}
