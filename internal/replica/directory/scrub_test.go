package directory

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol/env"
	"kestrel.example/kestrel/internal/replica/storage"
)

// An instantEnv does each job at once.
type instantEnv struct {
	env.Env
	now time.Duration
}

func (e *instantEnv) Now() time.Duration        { return e.now }
func (*instantEnv) Random() uint64              { return 0 }
func (*instantEnv) GoBriefly(work, done func()) { work(); done() }

// At a piece for each step, the pass would take eight times too long. The blob's sum is wrong, which shows only at its end.
func TestAScrubOfALongHistoryEndsInTime(t *testing.T) {
	const step, pieceBytes = 10 * time.Minute, 16
	blob := storage.Blob{Label: "volume", Size: int64(8 * scrubTime / step * pieceBytes), Sum: 1}
	dir, err := storage.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	if err := storage.WriteFile(dir, blob.Name(), make([]byte, blob.Size)); err != nil {
		t.Fatal(err)
	}
	e, found := new(instantEnv), false
	s := scrub{cfg: &Config{ChunkBytes: pieceBytes}, fs: dir, jobs: storage.Jobs{Env: e}, refetch: func(storage.Blob) { found = true }}
	for ; !found && e.now < 10*scrubTime; e.now += step {
		s.step(e.now, []storage.Blob{blob})
	}
	if (e.now - scrubTime).Abs() > time.Hour {
		t.Errorf("the pass took %v", e.now)
	}
}
