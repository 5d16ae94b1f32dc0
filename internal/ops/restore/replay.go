package restore

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
)

// queueLength bounds each queue of the pipeline, in entries or batches.
const queueLength = 256

// A Log is all that is known of one group.
type Log struct {
	Group backup.Group
	// Dir has the files of Checkpoint, which is the zero value for a group that was added after the base.
	Dir        storage.FS
	Checkpoint storage.Checkpoint
	// Stored yields the backup's entries after the checkpoint, of which there are Length. It had the last at StoredAt.
	Stored   iter.Seq2[storage.Entry, error]
	Length   uint64
	StoredAt time.Time
	// OneClock says that nothing shows whether the clock behind StoredAt was right.
	OneClock bool
	Tail
}

// A Tail is the entries after the backup's, which a retired replica has kept.
type Tail struct {
	Entries []storage.Entry
	Keeper  protocol.Node
	// BorneOut is how many of them a second site has too.
	BorneOut int
	// Complete says that the group has committed no entry beyond these, and never will.
	Complete bool
}

// play applies a whole log. It sets doubts once the entries are one site's word, and calls after after each entry.
func (w *Ledger) play(log *Log, m backup.Machine, doubts *bool, after func(stored bool) error) error {
	if m.Audits() >= w.Audit && w.Audit != 0 {
		return fmt.Errorf("its checkpoint is not from before audit %d: the validator that named that is faulty or stolen", w.Audit)
	}
	player := backup.Player{Machine: m, Saves: true}
	for entry, err := range log.Stored {
		if err == nil {
			err = player.Play(entry)
		}
		if w.played.Add(1); err == nil {
			err = after(true)
		}
		if err != nil {
			return err
		}
	}
	for i, entry := range log.Entries {
		*doubts = i >= log.BorneOut
		if err := player.Play(entry); err != nil {
			return fmt.Errorf("in what %s has kept: %w", log.Keeper, err)
		}
		if err := after(false); err != nil {
			return err
		}
	}
	return nil
}

func send[T any](ctx context.Context, to chan<- T, value T) error {
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// receive reports false if the sender has ended, or ctx has.
func receive[T any](ctx context.Context, from <-chan T) (value T, ok bool) {
	select {
	case value, ok = <-from:
	case <-ctx.Done():
	}
	return value, ok
}

// homeNews is what some entries of a coordinator's log have brought.
type homeNews struct {
	batches   []*coordinator.Batch
	time      int64
	handovers protocol.Handovers
	settled   int64    // see [coordinator.Follower.SettledBefore]; zero unless log time has moved
	audited   []uint16 // the shards that the base's audit read, if this entry numbered it
}

// replayHome sends each batch once it is finished, and the rest at the end of the log.
func (w *Ledger) replayHome(ctx context.Context, h *home, out chan<- homeNews) (err error) {
	defer backup.Stopped(&err)
	replay, err := coordinator.OpenReplay(h.log.Dir, h.log.Checkpoint, w.Machines.Coordinator(h.number))
	if err != nil {
		return err
	}
	defer replay.Close()
	f, awaitsAudit := replay.Follow(w.Audit), h.number == protocol.AuditGroup && w.Audit != 0
	noteLead := func() {
		if !h.log.StoredAt.IsZero() {
			h.end.lead = max(f.LogTime()-h.log.StoredAt.Unix(), 0)
		}
	}
	noteLead()
	h.end.owners = backup.Owners{}
	if err := w.play(h.log, f, &f.Doubts, func(stored bool) error {
		h.end.owners.Follow(h.log.Group, replay, w.Audit)
		news := homeNews{batches: f.TakeFinished(), time: f.LogTime(), handovers: f.Handovers()}
		if news.time != h.end.time {
			if h.end.time, news.settled = news.time, f.SettledBefore(); stored {
				noteLead()
			}
		}
		if awaitsAudit && f.Audits() == w.Audit {
			awaitsAudit, news.audited = false, f.Shards()
		}
		return send(ctx, out, news)
	}); err != nil {
		return err
	}
	if awaitsAudit {
		return fmt.Errorf("it has no audit %d: the validator that named that is faulty or stolen", w.Audit)
	}
	w.noteLevel(f.Level())
	h.end.time, h.end.needsStamps, h.end.between = f.LogTime(), f.NeedsStamps(), f.BetweenAttempts()
	return send(ctx, out, homeNews{batches: f.Unfinished(), time: f.LogTime(), handovers: f.Handovers()})
}

// shardNews is what an entry of a shard's log has brought.
type shardNews struct {
	parts    []*shard.Part
	horizons []protocol.Horizon // by coordinator
	cut      *cut
}

// A cut is one shard's coins at the base's audit.
type cut struct {
	shard  uint16
	coins  *table.Table[protocol.Hash]
	ranges []int
}

// replayShard sends each part once it is closed, and the rest at the end of the log. It sends the cut at the first entry at which an audit could have read it.
func (w *Ledger) replayShard(ctx context.Context, log *Log, out chan<- shardNews) (ownedThroughout []bool, err error) {
	defer backup.Stopped(&err)
	replay, err := shard.OpenReplay(log.Dir, log.Checkpoint, w.Machines.Shard(log.Group.Number))
	if err != nil {
		return nil, err
	}
	defer replay.Close()
	f, awaitsCut := replay.Follow(w.Audit), len(log.Checkpoint.Head) > 0
	tell := func(bool) (err error) {
		news := shardNews{parts: f.TakeClosed(), horizons: f.Horizons()}
		if awaitsCut {
			if news.cut, err = w.readCut(replay); err != nil {
				return err
			}
			awaitsCut = news.cut == nil
		}
		return send(ctx, out, news)
	}
	if err := tell(true); err != nil {
		return nil, err
	}
	if err := w.play(log, f, &f.Doubts, tell); err != nil {
		return nil, err
	}
	w.noteLevel(f.Level())
	w.noteTurns(&w.loggedTurns, f.Turns()...)
	return f.OwnedThroughout(), send(ctx, out, shardNews{parts: f.Unclosed()})
}

func (w *Ledger) tableOptions() table.Options {
	return table.Options{PartBits: w.Machines.Layout.PartBits, GrowthPercent: 12}
}

// readCut returns nil if it cannot be read yet. A hash can be in a range's Plus, and in its Minus, several times.
func (w *Ledger) readCut(s shard.Replay) (_ *cut, failure error) {
	if s.Audits() != w.Audit {
		return nil, nil
	}
	c, builder := &cut{shard: s.Self.Group}, table.NewBuilder[protocol.Hash](w.tableOptions())
	var coins []protocol.Hash
	read := s.ReadCut(w.Audit, func(r shard.CutRange) {
		minus := make(map[protocol.Hash]int, len(r.Minus)/protocol.HashBytes)
		for h := range slices.Chunk(r.Minus, protocol.HashBytes) {
			minus[protocol.Hash(h)]++
		}
		coins = coins[:0]
		for bytes := range slices.Chunk(r.Plus, protocol.HashBytes) {
			if h := protocol.Hash(bytes); minus[h] > 0 {
				minus[h]--
			} else {
				coins = append(coins, h)
			}
		}
		if c.ranges = append(c.ranges, r.Range); len(coins)*protocol.HashBytes != len(r.Plus)-len(r.Minus) || !builder.AddRun(r.Range, coins) {
			failure = fmt.Errorf("range %d of its cut leaves out a coin that it does not have", r.Range)
		}
	})
	if !read || failure != nil {
		builder.Abandon()
		return nil, failure
	}
	var err error
	if c.coins, err = builder.Finish(); err == nil {
		w.closeLater(c.coins.Close)
	}
	return c, cmp.Or(failure, err)
}
