package restore

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
	"kestrel.example/kestrel/internal/shard/coinset"
)

// Homes returns how many coordinator groups the logs know of.
func (w *Ledger) Homes() int { return len(w.homes) }

// NeedsStamps reports whether any log has required them.
func (w *Ledger) NeedsStamps() bool {
	return slices.ContainsFunc(w.homes, func(h *home) bool { return h.end.needsStamps })
}

// Found writes the first checkpoint of each group of a topology, which must have all the homes. The ranges are spread afresh over its shards.
func (w *Ledger) Found(t *protocol.Topology) (map[backup.Group]storage.Checkpoint, error) {
	layout := w.Machines.Layout
	start := coordinator.Start{Time: w.Report.LogTime, Goal: t.Goal, NeedsStamps: t.Stamped, Level: max(t.Level, w.Report.Level)}
	start.Owners = protocol.Owners{Move: 1, Goal: t.Goal.Number, Shards: make([]uint16, layout.Ranges())}
	for r := range start.Owners.Shards {
		start.Owners.Shards[r] = t.Goal.Shards[r%len(t.Goal.Shards)]
	}
	for known := len(w.homes); known < len(t.Coordinators); known++ {
		if err := w.openFounding(w.home(uint16(known))); err != nil {
			return nil, err
		}
		w.homes[known].Learn(w.placement.Handovers)
	}
	turns := w.restoredTurns()
	var mu sync.Mutex
	var writing errgroup.Group
	writing.SetLimit(runtime.GOMAXPROCS(0))
	checkpoints := map[backup.Group]storage.Checkpoint{}
	write := func(group backup.Group, write func() (storage.Checkpoint, error)) {
		writing.Go(func() error {
			cp, err := write()
			mu.Lock()
			defer mu.Unlock()
			checkpoints[group] = cp
			return err
		})
	}
	for _, number := range t.Shards {
		group := backup.Group{Role: protocol.Shard, Number: number}
		out := w.Out(group)
		write(group, func() (storage.Checkpoint, error) {
			coins, err := coinset.Create(out, coinset.Options{PartBits: layout.PartBits}, w.coinsOf(number, start.Owners))
			return shard.Restored(w.Machines.Shard(number), start.Level, start.Owners, coins, turns), err
		})
	}
	for _, h := range w.homes {
		write(h.log.Group, func() (storage.Checkpoint, error) { return h.Finish(start, h.out) })
	}
	return checkpoints, writing.Wait()
}

func (w *Ledger) coinsOf(number uint16, owners protocol.Owners) func(func(protocol.Hash) bool) {
	return func(yield func(protocol.Hash) bool) {
		for r, owner := range owners.Shards {
			if owner != number {
				continue
			}
			for _, run := range w.coins.Runs(r) {
				for _, h := range run {
					if !yield(h) {
						return
					}
				}
			}
		}
	}
}
