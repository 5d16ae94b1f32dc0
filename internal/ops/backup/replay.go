package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
)

// A history is one group's part of a base, and the log since. A group that was added later has no checkpoints.
type history struct {
	group Group
	BaseGroup
	runs []Run
}

// A replayer loads the cluster's real state machines from a store, and applies the stored logs to them.
type replayer struct {
	Reader
	machines Machines
}

// A replay is one machine on its way along a log.
type replay struct {
	Player
	replayer
	history *history
	at      storage.Position
}

func (r replayer) open(ctx context.Context, h *history, from Checkpoint) (_ *replay, err error) {
	dir := newStoredDir(ctx, r.Reader, from.Files)
	cp, err := dir.load(from.Files)
	if err != nil {
		return nil, err
	}
	p := &replay{replayer: r, history: h, at: from.At}
	if h.group.Role == protocol.Shard {
		p.Machine, err = shard.OpenReplay(dir, cp, r.machines.Shard(h.group.Number))
	} else {
		p.Machine, err = coordinator.OpenReplay(dir, cp, r.machines.Coordinator(h.group.Number))
	}
	if err != nil {
		return nil, fmt.Errorf("loading the checkpoint of %s: %w", h.group.at(from.Site), err)
	}
	return p, nil
}

// advance applies the stored entries up to an index, or all of them, and calls after after each.
func (p *replay) advance(ctx context.Context, through uint64, after func() error) error {
	for entry, err := range p.entries(ctx, p.history.runs, p.at, through) {
		if err != nil {
			return err
		}
		p.at = storage.Position{Index: p.at.Index + 1, Term: entry.Term}
		if err := p.Play(entry); err != nil {
			return fmt.Errorf("entry %d: %w", p.at.Index, err)
		}
		if err := after(); err != nil {
			return err
		}
	}
	return nil
}

// entries yields those of some runs that come after a position, and up to an index or to their end.
func (r Reader) entries(ctx context.Context, runs []Run, at storage.Position, through uint64) iter.Seq2[storage.Entry, error] {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r Run) bool { return r.Last.Index <= at.Index || r.After.Index >= through })
	return func(yield func(storage.Entry, error) bool) {
		for run, err := range inOrder(len(runs), readAhead, func(i int) (storage.Run, error) { return r.run(ctx, runs[i]) }) {
			if err == nil && run.After.Index > at.Index {
				err = fmt.Errorf("the store lacks entries %d to %d", at.Index+1, run.After.Index)
			} else if err == nil {
				if _, run = run.Cut(int(at.Index - run.After.Index)); run.After != at {
					err = fmt.Errorf("the log does not lead on from entry %d of term %d", at.Index, at.Term)
				}
			}
			if err != nil {
				yield(storage.Entry{}, err)
				return
			}
			for _, entry := range run.Entries[:min(uint64(len(run.Entries)), through-at.Index)] {
				if at = (storage.Position{Index: at.Index + 1, Term: entry.Term}); !yield(entry, nil) {
					return
				}
			}
		}
		if at.Index < through && through != math.MaxUint64 {
			yield(storage.Entry{}, fmt.Errorf("the store lacks entries %d to %d", at.Index+1, through))
		}
	}
}

func (r Reader) run(ctx context.Context, listed Run) (storage.Run, error) {
	content, err := r.object(ctx, listed.Object)
	if err != nil {
		return storage.Run{}, err
	}
	run, err := storage.ParseRun(content)
	if err != nil || run.After != listed.After || run.Last() != listed.Last {
		return run, &Damage{listed.Object.String(), "it is not the run that the index says"}
	}
	return run, nil
}

func (g *BaseGroup) inOrder() (earlier, later Checkpoint) {
	if g.Checkpoints[0].At.Index > g.Checkpoints[1].At.Index {
		return g.Checkpoints[1], g.Checkpoints[0]
	}
	return g.Checkpoints[0], g.Checkpoints[1]
}

// start returns the group's machine at the later of its two checkpoints, once both have been shown to lead to the same contents there.
// A stolen replica can put a spent coin in the place of one that it has paid out, or drop an outcome, and still match every checksum.
func (r replayer) start(ctx context.Context, h *history) (*replay, error) {
	if h.Closing == 0 {
		return r.open(ctx, h, Checkpoint{At: storage.Origin})
	}
	earlier, later := h.inOrder()
	if earlier.Site == later.Site {
		return nil, errors.New("both of its checkpoints are from one site")
	}
	var key [16]byte
	rand.Read(key[:])
	shared := map[storage.Blob]bool{}
	pieces := map[storage.Blob]Sum{}
	for _, file := range earlier.Files {
		pieces[file.Blob] = file.Pieces.Sum
	}
	for _, file := range later.Files {
		shared[file.Blob] = pieces[file.Blob] == file.Pieces.Sum
	}
	var contents [2]Sum
	var p *replay
	for i, from := range []Checkpoint{earlier, later} {
		var err error
		if p, err = r.open(ctx, h, from); err != nil {
			return nil, err
		}
		if err = p.advance(ctx, later.At.Index, func() error { return nil }); err == nil {
			switch m := p.Machine.(type) {
			case shard.Replay:
				contents[i] = m.Contents(key)
			case coordinator.Replay:
				contents[i], err = m.Contents(func(b storage.Blob) bool { return shared[b] })
			}
		}
		if err == nil && i == 1 && contents[0] != contents[1] {
			err = fmt.Errorf("the checkpoints of sites %s and %s differ at entry %d: one of those replicas is faulty or stolen", earlier.Site, later.Site, later.At.Index)
		}
		if err != nil || i == 0 { // one at a time, since each may fill the memory
			p.Close()
		}
		if err != nil {
			return nil, err
		}
	}
	return p, nil
}
