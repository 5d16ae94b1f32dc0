package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A damage is a row of the table in journal/damage.md, with the number of sites at which it must be survived.
// The function spoil changes the data directory of a replica that is down, and counts the files that it changed.
type damage struct {
	name  string
	sites int
	spoil func(rng *rand.Rand, dir string) int
}

var damages = []damage{
	{"a bit flipped in every checkpoint file", 3, func(rng *rand.Rand, dir string) int {
		return edit(dir, "*.blob", func(b []byte) { b[rng.IntN(len(b))] ^= 4 })
	}},
	{"every checkpoint file removed", 4, func(_ *rand.Rand, dir string) int { return remove(dir, "*.blob") }},
	{"one copy of the manifest overwritten", 5, func(rng *rand.Rand, dir string) int {
		return edit(dir, "manifest", func(b []byte) { clear(b[rng.IntN(2)*len(b)/2:][:len(b)/2]) })
	}},
	{"both copies of the manifest overwritten", 2, func(_ *rand.Rand, dir string) int {
		return edit(dir, "manifest", func(b []byte) { clear(b) })
	}},
	{"the log removed", 2, func(_ *rand.Rand, dir string) int { return remove(dir, "*.wal") }},
	{"the second half of each log file cut off", 2, func(_ *rand.Rand, dir string) int {
		return eachFile(dir, "*.wal", func(path string, b []byte) error { return os.Truncate(path, int64(len(b)/2)) })
	}},
	{"a bit flipped early in a long log", 3, func(rng *rand.Rand, dir string) int {
		return eachFile(dir, "*.wal", func(path string, b []byte) error {
			if len(b) < 200_000 { // so that the entry is long since committed
				return os.ErrInvalid
			}
			b[len(b)/8+rng.IntN(len(b)/8)] ^= 4
			return os.WriteFile(path, b, 0o600)
		})
	}},
}

// eachFile counts the matching files that are not empty, and for which change succeeds.
func eachFile(dir, pattern string, change func(path string, content []byte) error) (changed int) {
	paths, _ := filepath.Glob(filepath.Join(dir, pattern))
	for _, path := range paths {
		if b, _ := os.ReadFile(path); len(b) > 0 && change(path, b) == nil {
			changed++
		}
	}
	return changed
}

func edit(dir, pattern string, change func([]byte)) int {
	return eachFile(dir, pattern, func(path string, b []byte) error {
		change(b)
		return os.WriteFile(path, b, 0o600)
	})
}

func remove(dir, pattern string) int {
	return eachFile(dir, pattern, func(path string, _ []byte) error { return os.Remove(path) })
}

func wipe(_ *rand.Rand, dir string) int {
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		os.RemoveAll(filepath.Join(dir, f.Name()))
	}
	return len(files)
}

// damageDisks spoils the disks of the sites that lead most. Once they are mended, two sites are killed, the
// undamaged first, so that every majority needs what was mended.
func (s *injector) damageDisks(d damage) func() error {
	return func() error {
		order := s.ranked()
		members := s.cluster.replicas(order[:d.sites])
		entry := Damage{What: fmt.Sprintf("%s at sites %s", d.name, order[:d.sites]), Sites: d.sites}
		var err error
		s.cluster.during(drawn, entry.What, func() {
			for _, site := range order[:d.sites] {
				defer s.cluster.record.harm(string(site))()
			}
			s.cluster.kill(members)
			for _, m := range members {
				entry.Files += d.spoil(s.rng, m.disk())
			}
			sleep(s.ctx, time.Second)
			s.cluster.start(members)
			entry.Restarted = now()
			if err = s.cluster.awaitHealth(); err == nil {
				entry.Mended = now()
			}
		})
		s.cluster.record.add(func(r *Record) { r.Damages = append(r.Damages, entry) })
		if err != nil {
			return err
		}
		sleep(s.ctx, s.hold/2)
		return s.crash(s.cluster.at(order[3:]), majorityKept, "sites %s killed, leaving %s", order[3:], order[:3])
	}
}

// markDamages befall the two small files in whose names a replica records how far its log is synced.
// They are not among the damages above, so that random faults strike logs and checkpoints as often as ever.
var markDamages = []damage{
	{"one mark removed", 5, onOneMark(os.Remove)},
	{"one mark emptied", 5, onOneMark(func(path string) error { return os.Truncate(path, 0) })},
	{"both marks removed", 2, func(_ *rand.Rand, dir string) int { return remove(dir, "log-end-*") }},
	{"both marks and the second half of each log file lost", 2, func(_ *rand.Rand, dir string) int {
		return remove(dir, "log-end-*") + eachFile(dir, "*.wal", func(path string, b []byte) error { return os.Truncate(path, int64(len(b)/2)) })
	}},
}

func onOneMark(change func(path string) error) func(*rand.Rand, string) int {
	return func(rng *rand.Rand, dir string) int {
		if marks, _ := filepath.Glob(filepath.Join(dir, "log-end-*")); len(marks) > 0 && change(marks[rng.IntN(len(marks))]) == nil {
			return 1
		}
		return 0
	}
}

// loseMarksWhileRunning removes one mark of each running replica at three sites. They must go on, and lose nothing.
func (s *injector) loseMarksWhileRunning() error {
	struck := s.ranked()[:3]
	members := s.payingReplicas(struck)
	s.spell("one mark removed under the running replicas of sites "+struck, s.hold, func(ctx context.Context) {
		for _, m := range members {
			defer s.cluster.record.harm(string(m.site))()
			m.process.Load().killed.Store(true)
			for try := 0; try < 100 && onOneMark(os.Remove)(s.rng, m.disk()) == 0; try++ { // it may just have been renamed
			}
		}
		<-ctx.Done()
		stopped := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.running() != nil })
		s.cluster.record.claimed(len(stopped) == 0, "with %s, %d of %d stopped", s.last, len(stopped), len(members))
		s.cluster.killNow(members)()
	})
	s.withoutSites(except(sites, struck))
	return nil
}
