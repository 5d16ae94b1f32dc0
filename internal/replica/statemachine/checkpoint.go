package statemachine

import (
	"errors"
	"fmt"

	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Each machine is one large table, which saves itself, and a little state of
// its own, which goes in front of the table's head.

// Wrap adds a machine's own state, which was encoded at a level, to its table's checkpoint.
func Wrap(table storage.Checkpoint, level release.Level, state []byte) storage.Checkpoint {
	table.Head = wire.Marshal(nil, func(c *wire.Codec) {
		c.Format(&level)
		c.Bytes(&table.Head)
		c.Rest(&state)
	})
	return table
}

// WrapSave is [Wrap] for a checkpoint that is yet to be written.
func WrapSave(table storage.Save, level release.Level, state []byte) storage.Save {
	return storage.Save{Done: table.Done, Write: func(dir storage.FS) (storage.Checkpoint, error) {
		cp, err := table.Write(dir)
		return Wrap(cp, level, state), err
	}}
}

// Unwrap is the inverse of [Wrap]. It leaves the zero checkpoint as it is.
func Unwrap(cp storage.Checkpoint, codeState func(*wire.Codec)) (table storage.Checkpoint, err error) {
	if len(cp.Head) == 0 {
		return cp, nil
	}
	err = wire.Unmarshal(cp.Head, func(c *wire.Codec) {
		c.Format(new(release.Level))
		c.Bytes(&cp.Head)
		codeState(c)
	})
	if errors.Is(err, wire.ErrMalformed) {
		err = fmt.Errorf("%w: %w", storage.ErrDamaged, err)
	}
	return cp, err
}

// Digest folds numbers into one that changes with any of them. It guards
// against accidents, not attackers.
func Digest(numbers ...uint64) (digest uint64) {
	for _, n := range numbers {
		digest = (digest ^ n) * 0x9e3779b97f4a7c15
	}
	return digest
}
