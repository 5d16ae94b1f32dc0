// Package replica runs Raft around a state machine.
package replica

import (
	"errors"
	"time"

	"kestrel.example/kestrel/internal/env"
	"kestrel.example/kestrel/internal/health"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/storage"
)

// MaxEntryBytes bounds one proposal.
const MaxEntryBytes = protocol.MaxFrameBytes - 4<<20

// A Replica is one of the five members of a group.
type Replica struct{ limits Limits }

// Create makes dir the disk of a founding voter.
func Create(dir storage.FS, self protocol.Node, genesis [32]byte, cp storage.Checkpoint) error {
	return errors.ErrUnsupported
}

// Open starts a replica on its disk.
func Open(e env.Env, dir storage.FS, cfg Config) (*Replica, error) {
	return &Replica{cfg.Limits.withDefaults()}, errors.ErrUnsupported
}

func (r *Replica) Receive(from protocol.Node, frame []byte) error        { return nil }
func (r *Replica) Step() time.Duration                                   { return 0 }
func (r *Replica) Propose(entry []byte) bool                             { return false }
func (r *Replica) Backlog() int                                          { return 0 }
func (r *Replica) Leader() (site protocol.Site, term uint64, known bool) { return }
func (r *Replica) AgreedTime() (time.Time, bool)                         { return time.Time{}, false }
func (r *Replica) SaveSoon()                                             {}
func (r *Replica) Refetch(storage.Blob)                                  {}
func (r *Replica) HandOver()                                             {}
func (r *Replica) Report() health.Replica                                { return health.Replica{} }
func (r *Replica) Close()                                                {}
