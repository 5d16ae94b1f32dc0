package statemachine

import (
	"errors"
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A replica would replace a damaged checkpoint with a peer's.
func TestACheckpointOfALaterLevelIsNotDamage(t *testing.T) {
	cp := Wrap(storage.Checkpoint{Head: []byte("table")}, release.Newest, nil)
	if _, err := Unwrap(cp, func(c *wire.Codec) { c.Require(c.Level() == release.Newest) }); err != nil {
		t.Fatal(err)
	}
	for _, later := range [][]byte{{cp.Head[0] + 1}, append([]byte{cp.Head[0] + 1}, cp.Head[1:]...)} {
		if _, err := Unwrap(storage.Checkpoint{Head: later}, func(*wire.Codec) {}); !errors.Is(err, wire.ErrVersion) || errors.Is(err, storage.ErrDamaged) {
			t.Errorf("%x gave %v", later, err)
		}
	}
}
