package clustermap

import (
	"errors"
	"hash/crc32"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A Machine is the map's state machine. Each entry of its log is a [Command].
type Machine struct{ current *Map }

// A Standing says how new a replica's map is.
type Standing string

// The standings of a replica of the map.
const (
	Alone   Standing = "" // it has not caught up, or hears no leader, so its map may be old
	Follows Standing = "follows"
	Leads   Standing = "leads"
)

// Checkpoint returns the checkpoint of a machine that holds this map.
func (m *Map) Checkpoint() storage.Checkpoint { return storage.Checkpoint{Head: m.Encode()} }

// Open starts a machine from a checkpoint.
func Open(cp storage.Checkpoint) (*Machine, error) {
	m, err := Decode(cp.Head)
	return &Machine{m}, err
}

// Map returns the latest version that has been applied.
func (m *Machine) Map() *Map { return m.current }

// Apply takes a committed entry. Every replica ignores alike a command that makes no sense, or is refused.
func (m *Machine) Apply(entry []byte) {
	command, err := DecodeCommand(entry)
	if errors.Is(err, wire.ErrVersion) {
		panic(err)
	}
	if err != nil {
		return
	}
	if next, err := m.current.Apply(command); err == nil {
		if err := checkKnown(next.Topology.Level); err != nil {
			panic(err)
		}
		m.current = next
	}
}

// Digest is the same on every replica that has applied the same entries.
func (m *Machine) Digest() uint64 {
	return statemachine.Digest(m.current.Version, uint64(crc32.ChecksumIEEE(m.current.Encode())))
}

// Save captures the map as it is now.
func (m *Machine) Save() storage.Save {
	cp := m.current.Checkpoint()
	return storage.Save{Write: func(storage.FS) (storage.Checkpoint, error) { return cp, nil }, Done: func() {}}
}

// The rest of what a replica asks of its machine. This one has no messages, timers or files,
// and does the same whether or not it leads.

func (*Machine) Lead(uint64)             {}
func (*Machine) Follow()                 {}
func (*Machine) SetLevel(release.Level)  {}
func (*Machine) Close()                  {}
func (*Machine) Describe(*health.Report) {}

func (*Machine) Receive(time.Duration, protocol.Node, protocol.Message) error {
	return errors.New("the map takes no messages")
}

func (*Machine) Step(statemachine.Clock) statemachine.Effects {
	return statemachine.Effects{Wake: env.Never}
}
