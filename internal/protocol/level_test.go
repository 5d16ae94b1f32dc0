package protocol

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
)

// A release from before the kind would hang up on its sender.
func TestEveryKindAfterTheBaseLevelsHasALevel(t *testing.T) {
	const baseKinds = 41
	for kind, later := range laterKinds {
		if (later.level == release.Base) != (kind < baseKinds) || kind > 0 && later.level < laterKinds[kind-1].level || laterKinds[later.revises].revises != 0 {
			t.Errorf("kind %d has level %d: a new kind comes last, needs a row in laterKinds, and may revise only a message's first kind", kind, later.level)
		}
	}
}

// Every certificate and manifest names the digest of genesis, which covers this number.
func TestTrapA2TheLayoutVersionNeverRises(t *testing.T) {
	if LayoutVersion != 4 {
		t.Error("no existing cluster could start: give the new layout a level instead")
	}
}

// withLaterKind makes the last kind one of level 1.
func withLaterKind(t *testing.T, revises Kind) Kind {
	saved := laterKinds
	t.Cleanup(func() { laterKinds = saved })
	laterKinds[kindCount-1].level, laterKinds[kindCount-1].revises = 1, revises
	return kindCount - 1
}

// A leveledAsk notes the level at which it is coded.
type leveledAsk struct {
	Ask
	level release.Level
}

func (m *leveledAsk) Code(c *wire.Codec) { c.Record(func(c *wire.Codec) { m.level = c.Level() }) }

func TestARevisedKindIsSentAndTakenOnlyFromItsLevel(t *testing.T) {
	revised := withLaterKind(t, KindAsk)
	for level, want := range []Kind{KindAsk, revised, revised} {
		m := new(leveledAsk)
		frame := EncodeAt(release.Level(level), m)
		if Kind(frame[0]) != want || KindOf(frame) != KindAsk || m.level != release.Level(min(level, 1)) || LevelOf(frame) != m.level {
			t.Errorf("at level %d the frame is %x, and was coded at level %d", level, frame, m.level)
		}
		for receiver := range release.Level(3) {
			topology := Topology{Validators: []uint16{0}, Level: receiver}
			if err := topology.Admit(Node{Role: Validator}, Node{Role: Coordinator}, frame); (err == nil) != (receiver >= m.level) {
				t.Errorf("from level %d to level %d: %v", level, receiver, err)
			}
			if topology.Admit(Node{Role: Validator}, Node{Role: Shard}, frame) == nil {
				t.Error("a revised kind may go where the first may not")
			}
		}
	}
}
