package replica

import (
	"fmt"
	"time"

	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/protocol/wire"
	"kestrel.example/kestrel/internal/replica/consensus"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Replayed says which entries [Replay] has applied, by their indexes.
type Replayed struct{ Checkpoint, Committed, Last uint64 }

// Replay loads a directory's checkpoint, and applies all of its log, even the end that is not known to be committed.
// It changes nothing on the disk. The caller closes the machine. See Inspect in package directory for the errors.
func Replay(dir *storage.ReadOnlyDir, cfg Config) (Machine, Replayed, error) {
	cfg.Limits = cfg.Limits.orDefaults()
	machine, contents, err := newDirectory(&Replica{env: stoppedClock{}, cfg: cfg}, dir).Inspect()
	if err != nil {
		return nil, Replayed{}, err
	}
	tail := contents.Tail
	for i, entry := range tail.Entries {
		switch kind := consensus.Kind(entry.Kind); {
		case !consensus.Knows(kind, entry.Data):
			machine.Close()
			return nil, Replayed{}, unknownEntry(tail.After.Index+uint64(i)+1, kind)
		case kind == consensus.Command && len(entry.Data) > 0:
			machine.Apply(entry.Data)
		}
	}
	return machine, Replayed{tail.After.Index, contents.Hard.Commit, tail.Last().Index}, nil
}

func unknownEntry(index uint64, kind consensus.Kind) error {
	return fmt.Errorf("%w: log entry %d is of unknown kind %d, or in an unknown form: run the release that wrote it", wire.ErrVersion, index, kind)
}

// A stoppedClock is all the world that a replay needs.
type stoppedClock struct{ env.Env }

func (stoppedClock) Now() time.Duration { return 0 }
