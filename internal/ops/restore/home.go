package restore

import (
	"context"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A home is one coordinator group, old and new.
type home struct {
	number uint16
	log    *Log

	// end is how its log ends. It belongs to the replay until that is over.
	end struct {
		time        int64
		lead        int64 // by which log time was ahead of the hosts' clocks
		needsStamps bool
		between     []protocol.Tag // see [coordinator.Follower.BetweenAttempts]
		owners      backup.Owners
	}

	// The founding belongs to [Ledger.storeOutcomes] until that is over.
	coordinator.Founding
	out storage.FS

	// These belong to whoever redoes payments.
	next  homeWork
	queue chan homeWork
}

// homeWork is some of what a founding is given, in this order.
type homeWork struct {
	handovers  protocol.Handovers
	outcomes   coordinator.Outcomes
	sealBefore int64
}

func (w *Ledger) openFounding(h *home) (err error) {
	if h.Founding, err = coordinator.OpenFounding(h.log.Dir, h.log.Checkpoint, w.Machines.Coordinator(h.number)); err == nil {
		w.closeLater(h.Close)
	}
	return err
}

func (w *Ledger) storeOutcomes(ctx context.Context, h *home) (err error) {
	defer backup.Stopped(&err)
	err = w.openFounding(h)
	for ok := true; ok && err == nil; {
		var work homeWork
		work, ok = receive(ctx, h.queue)
		err = h.do(&work)
	}
	return err
}

func (h *home) do(work *homeWork) error {
	h.Learn(work.handovers)
	if h.Add(&work.outcomes); work.sealBefore <= 0 {
		return nil
	}
	return h.SealBefore(work.sealBefore, h.out)
}
