package protocol

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/provider/turn"
)

// Bug 4800.
func TestAChunkIsNeverSentWithoutItsTurns(t *testing.T) {
	frame := EncodeAt(release.Guards, &Chunk{Turns: make([]turn.Held, 1)})
	if m, err := Decode(frame); err != nil || len(m.(*Chunk).Turns) != 1 || LevelOf(frame) != release.Columns {
		t.Errorf("it is of level %d, and comes back as %+v, %v", LevelOf(frame), m, err)
	}
}
