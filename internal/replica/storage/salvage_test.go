package storage_test

import (
	"math"
	"testing"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// Entries 3 and 4 of term 1 are replaced in term 2. Each position must lead back along its own history.
func TestSalvageNeverMixesTwoHistories(t *testing.T) {
	dir := world.NewDisk(1).FS()
	check(t, storage.CreateLog(dir, storage.Owner{}, storage.Position{}))
	log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
	add := func(after storage.Position, term uint64, data ...string) {
		run := storage.Run{After: after}
		for _, d := range data {
			run.Entries = append(run.Entries, storage.Entry{Term: term, Data: []byte(d)})
		}
		check(t, log.Append(storage.HardState{Term: term}, run))
	}
	add(storage.Position{}, 1, "a", "b", "c", "d")
	add(storage.Position{Index: 2, Term: 1}, 2, "C")
	add(storage.Position{Index: 3, Term: 2}, 2, "D", "E")
	for _, c := range []struct {
		after, index, term uint64
		maxBytes           int
		want               string
	}{
		{0, 5, 2, math.MaxInt, "abCDE"}, {0, 4, 1, math.MaxInt, "abcd"}, {1, 4, 2, math.MaxInt, "bCD"},
		{0, 4, 3, math.MaxInt, ""}, {0, 6, 2, math.MaxInt, ""}, {0, 5, 2, 1, "E"}, {0, 5, 2, 60, "CDE"},
	} {
		through := storage.Position{Index: c.index, Term: c.term}
		run, got := storage.Salvage(dir, storage.Owner{}, c.after, through, c.maxBytes), ""
		for _, entry := range run.Entries {
			got += string(entry.Data)
		}
		if got != c.want || run.Last() != through {
			t.Errorf("%+v gave %q, which ends at %v", c, got, run.Last())
		}
	}
}
