package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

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

// Machines says how to open a cluster's state machines away from it.
type Machines struct {
	Layout protocol.Layout
	Issuer coordinator.Issuer
	Limits coordinator.Limits
}

// MachinesOf returns those of a cluster.
func MachinesOf(c *cluster.Cluster, keys *coinkey.Keys) Machines {
	genesis := &c.Genesis
	return Machines{
		Layout: c.Layout(),
		Issuer: coordinator.Issuer{Network: genesis.Network, Owner: genesis.Issuer(), Tag: keys.TagKey().Tag, Tail: keys.TagKey().Tail},
		Limits: coordinator.Limits{WindowSeconds: genesis.AdmissionWindowSeconds, BucketSeconds: genesis.OutcomeBucketSeconds},
	}
}

// Shard returns the configuration of one.
func (m Machines) Shard(number uint16) shard.Config {
	return shard.Config{Self: Group{protocol.Shard, number}.at(0), Layout: m.Layout, Log: slog.New(slog.DiscardHandler)}
}

// Coordinator returns the configuration of one.
func (m Machines) Coordinator(number uint16) coordinator.Config {
	return coordinator.Config{Self: Group{protocol.Coordinator, number}.at(0), Layout: m.Layout, Log: slog.New(slog.DiscardHandler), Issuer: m.Issuer, Limits: m.Limits}
}

// A Machine is a [shard.Replay] or a [coordinator.Replay].
type Machine interface {
	Apply(entry []byte)
	Step(statemachine.Clock) statemachine.Effects
	Save() storage.Save
	Describe(*health.Report)
	Audits() uint64
	Close()
}

// A Player applies a log to a machine.
type Player struct {
	Machine
	// Saves is false while the machine's files may yet be read, since a save's are thrown away.
	Saves   bool
	unsaved int
}

// Play lets the machine refuse an entry, as every replica did.
func (p *Player) Play(entry storage.Entry) error {
	switch kind := consensus.Kind(entry.Kind); {
	case !consensus.Knows(kind, entry.Data):
		return fmt.Errorf("it has an %w: run the release that wrote it", wire.ErrVersion)
	case kind != consensus.Command || len(entry.Data) == 0:
		return nil
	}
	p.Apply(entry.Data)
	effects := p.Step(statemachine.Clock{})
	if p.unsaved += len(entry.Data); p.Saves && (p.unsaved >= unsavedBytes || effects.Save) {
		save := p.Save()
		if _, err := save.Write(newStoredDir(context.Background(), Reader{}, nil)); err != nil {
			return err
		}
		save.Done()
		p.unsaved = 0
	}
	return errors.Join(effects.Broken, effects.Wrong)
}

// Stopped, when it is deferred, turns a machine's panic into an error. A machine stops so at an entry of a later release, or on a state that a thief has made.
func Stopped(err *error) {
	if cause := recover(); cause != nil {
		stop, _ := cause.(error)
		*err = fmt.Errorf("its state machine has stopped: %w", cmp.Or(stop, fmt.Errorf("%v", cause)))
	}
}
