package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
	"kestrel.example/kestrel/internal/shard"
)

// unsavedBytes is how much log is applied between saves, which only free memory.
const unsavedBytes = 32 << 20

// A machine is a [shard.Replay] or a [coordinator.Replay].
type machine interface {
	Apply(entry []byte)
	Step(statemachine.Clock) statemachine.Effects
	Save() storage.Save
	Describe(*health.Report)
	Audits() uint64
	Close()
}

// A history is one group's part of a base, and the log since. A group that was added later has no checkpoints.
type history struct {
	group Group
	BaseGroup
	runs []Run
}

// A replayer loads the cluster's real state machines from a store, and applies the stored logs to them.
type replayer struct {
	Reader
	cluster *cluster.Cluster
	keys    *coinkey.Keys
}

// A replay is one machine on its way along a log.
type replay struct {
	machine
	replayer
	applyCommand func(entry []byte) // to the machine
	history      *history
	at           storage.Position
	// saves is false while the machine's files may yet be read, since a save's are thrown away.
	saves   bool
	unsaved int
}

func (r replayer) open(ctx context.Context, h *history, from Checkpoint) (_ *replay, err error) {
	dir := newStoredDir(ctx, r.Reader, from.Files)
	cp, err := dir.load(from.Files)
	if err != nil {
		return nil, err
	}
	p := &replay{replayer: r, history: h, at: from.At}
	self, genesis, log := h.group.at(from.Site), &r.cluster.Genesis, slog.New(slog.DiscardHandler)
	if h.group.Role == protocol.Shard {
		p.machine, err = shard.OpenReplay(dir, cp, shard.Config{Self: self, Layout: r.cluster.Layout(), Log: log})
	} else {
		p.machine, err = coordinator.OpenReplay(dir, cp, coordinator.Config{
			Self: self, Layout: r.cluster.Layout(), Log: log,
			Issuer: coordinator.Issuer{Network: genesis.Network, Owner: genesis.Issuer(), Tag: r.keys.TagKey().Tag},
			Limits: coordinator.Limits{WindowSeconds: genesis.AdmissionWindowSeconds, BucketSeconds: genesis.OutcomeBucketSeconds},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("loading the checkpoint of %s: %w", self, err)
	}
	p.applyCommand = p.Apply
	return p, nil
}

// advance applies the stored entries up to an index, or all of them, and calls after after each.
func (p *replay) advance(ctx context.Context, through uint64, after func() error) error {
	runs := slices.DeleteFunc(slices.Clone(p.history.runs), func(r Run) bool { return r.Last.Index <= p.at.Index || r.After.Index >= through })
	for run, err := range inOrder(len(runs), readAhead, func(i int) (storage.Run, error) { return p.run(ctx, runs[i]) }) {
		if err != nil {
			return err
		} else if run.After.Index > p.at.Index {
			return fmt.Errorf("the store lacks entries %d to %d", p.at.Index+1, run.After.Index)
		}
		if _, run = run.Cut(int(p.at.Index - run.After.Index)); run.After != p.at {
			return fmt.Errorf("the log does not lead on from entry %d of term %d", p.at.Index, p.at.Term)
		}
		for _, entry := range run.Entries[:min(uint64(len(run.Entries)), through-p.at.Index)] {
			p.at = storage.Position{Index: p.at.Index + 1, Term: entry.Term}
			if err := p.apply(entry); err != nil {
				return fmt.Errorf("entry %d: %w", p.at.Index, err)
			}
			if err := after(); err != nil {
				return err
			}
		}
	}
	if p.at.Index < through && through != math.MaxUint64 {
		return fmt.Errorf("the store lacks entries %d to %d", p.at.Index+1, through)
	}
	return nil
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

// apply lets the machine refuse an entry, as every replica did.
func (p *replay) apply(entry storage.Entry) error {
	switch kind := consensus.Kind(entry.Kind); {
	case !consensus.Knows(kind, entry.Data):
		return fmt.Errorf("it has an %w: run the release that wrote it", wire.ErrVersion)
	case kind != consensus.Command || len(entry.Data) == 0:
		return nil
	}
	p.applyCommand(entry.Data)
	effects := p.Step(statemachine.Clock{})
	if p.unsaved += len(entry.Data); p.saves && (p.unsaved >= unsavedBytes || effects.Save) {
		save := p.Save()
		if _, err := save.Write(newStoredDir(context.Background(), Reader{}, nil)); err != nil {
			return err
		}
		save.Done()
		p.unsaved = 0
	}
	return errors.Join(effects.Broken, effects.Wrong)
}

// stopped turns a machine's panic into an error. It stops so at an entry of a later release, or on a state that a thief has made.
func stopped(err *error) {
	if cause := recover(); cause != nil {
		stop, _ := cause.(error)
		*err = fmt.Errorf("its state machine has stopped: %w", cmp.Or(stop, fmt.Errorf("%v", cause)))
	}
}

// start returns the group's machine at the later of its two checkpoints, once both have been shown to lead to the same contents there.
// A stolen replica can put a spent coin in the place of one that it has paid out, or drop an outcome, and still match every checksum.
func (r replayer) start(ctx context.Context, h *history) (*replay, error) {
	if h.Closing == 0 {
		return r.open(ctx, h, Checkpoint{At: storage.Origin})
	}
	earlier, later := h.Checkpoints[0], h.Checkpoints[1]
	if earlier.At.Index > later.At.Index {
		earlier, later = later, earlier
	}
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
			switch m := p.machine.(type) {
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
