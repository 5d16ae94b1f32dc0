package replica

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/world"
	"kestrel.example/kestrel/internal/replica/storage"
)

// A backup is of a whole host, so it has any durable anchors too.
type backup struct {
	files   map[string][]byte
	anchors world.Anchors
}

func (n *node) backUp() backup {
	b := backup{map[string][]byte{}, n.host.Disk.SaveDurableAnchors()}
	for _, name := range n.host.Disk.Files() {
		b.files[name] = n.host.Disk.Content(name)
	}
	return b
}

// A restorer puts a backup back into the directory that it came from, as one of the usual tools does.
type restorer struct {
	deletes bool // the files that the backup lacks
	skips   bool // a file that has not changed
	inPlace bool // it writes over a file, and does not rename a new one over it
}

var restorers = map[string]restorer{
	"cp":             {deletes: true, inPlace: true}, // once the other files have been removed by hand
	"cp-alone":       {inPlace: true},
	"rsync":          {deletes: true, skips: true},
	"rsync-alone":    {skips: true},
	"rsync-in-place": {deletes: true, skips: true, inPlace: true},
	"tar":            {},
}

func (n *node) restoreWith(tool string, b backup) {
	how, dir, backup, present := restorers[tool], n.host.Disk.FS(), b.files, n.backUp().files
	if !n.host.Up() {
		n.host.Disk.RestoreDurableAnchors(b.anchors)
	}
	for _, name := range n.host.Disk.Files() {
		if _, kept := backup[name]; !kept && how.deletes {
			dir.Remove(name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(backup)) {
		if old, there := present[name]; how.skips && there && bytes.Equal(old, backup[name]) {
			continue
		}
		if how.inPlace {
			file, _ := dir.Create(name)
			file.WriteAt(backup[name], 0)
			file.Sync()
		} else {
			storage.WriteFile(dir, name, backup[name])
		}
	}
	dir.Sync()
}

// The backup lacks a single entry, which c acknowledged just before it lost power. It
// may also lack the marks, which can be renamed while the directory is being read.
func TestABackupThatLacksOneEntryIsBarred(t *testing.T) {
	withDurableAnchors(t)
	for tool := range restorers {
		for _, missesMark := range []bool{false, true} {
			t.Run(fmt.Sprint(tool, "/misses-the-mark=", missesMark), func(t *testing.T) {
				g := foundGroup(t, 1, Limits{})
				g.start(g.nodes...)
				g.Run(3 * time.Second)
				g.idle = true
				g.Run(3 * time.Second)
				g.crash(g.d, g.e)
				backup, before := g.c.backUp(), len(g.history)
				if missesMark {
					maps.DeleteFunc(backup.files, func(name string, _ []byte) bool { return strings.HasPrefix(name, storage.MarkPrefix) })
				}
				g.a.host.Do(func() { g.a.toy.propose(0) })
				g.await(time.Second, "the commit", func() bool { return len(g.history) > before })
				g.crash(g.a, g.b, g.c)
				g.c.restoreWith(tool, backup)
				g.idle = false
				for range 2 { // the first start must not make the files its own
					g.restart(g.c, g.d, g.e)
					g.requireStall(3 * restartTime)
				}
				g.start(g.a, g.b)
				g.awaitHealth(10*time.Second, g.nodes...)
			})
		}
	}
}

func TestACrashWhileARestoredBackupIsOpenedDoesNotLiftItsBar(t *testing.T) {
	for step := range 24 {
		g := foundGroup(t, 1, Limits{})
		g.start(g.nodes...)
		g.Run(time.Second)
		backup := g.c.backUp()
		g.Run(100 * time.Millisecond)
		g.crash(g.nodes...)
		g.c.restoreWith("rsync", backup)
		g.c.host.Disk.CrashAfter(step)
		g.c.host.Start() // which may fail
		g.c.host.Disk.Spare()
		g.c.host.Kill()
		g.start(g.c)
		g.require(g.c.rejoin.Barred(), "a crash at step %d has lifted the bar", step)
	}
}

// The power fails at each step of an append in turn.
func TestNoPowerCutMakesAnOriginalLookLikeACopy(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	for step := range 40 {
		g.c.host.Disk.CrashAfter(step)
		g.await(5*time.Second, "the power cut", func() bool { return !g.c.host.Up() })
		g.start(g.c)
		g.awaitProgress(5 * time.Second)
		g.require(!g.c.hasSaid("the data directory is a copy"), "c was taken for a copy")
	}
}

// c acknowledges half a minute of entries while it loads its machine. Then a backup from before is restored over its directory.
func TestABackupFromBeforeALongLoadIsNoticedWhenItIsRestored(t *testing.T) {
	withDurableAnchors(t)
	for tool := range restorers {
		t.Run(tool, func(t *testing.T) {
			g := foundGroup(t, 1, Limits{})
			g.start(g.nodes...)
			g.Run(3 * time.Second)
			g.crash(g.d, g.e)
			g.c.host.Kill()
			backup := g.c.backUp()
			g.c.loadTime = time.Minute
			g.start(g.c)
			before := len(g.history)
			g.Run(30 * time.Second)
			t.Log(len(g.history)-before, "entries were applied since the backup")
			g.crash(g.a, g.b, g.c)
			g.Run(time.Second)
			g.c.restoreWith(tool, backup)
			g.c.loadTime = 0
			g.start(g.c, g.d, g.e)
			g.Run(10 * time.Second) // the rig fails if a leader lacks an entry
			g.start(g.a, g.b)
			g.awaitProgress(10 * time.Second)
		})
	}
}

// slowSaves makes each sync of a new blob last for as long as slow holds.
type slowSaves struct {
	storage.FS
	slow func() bool
}

type slowSave struct {
	storage.File
	slow func() bool
}

func (d slowSaves) Create(name string) (storage.File, error) {
	file, err := d.FS.Create(name)
	if err != nil || !strings.Contains(name, storage.BlobSuffix) {
		return file, err
	}
	return slowSave{file, d.slow}, nil
}

func (f slowSave) Sync() (err error) {
	for err = f.File.Sync(); err == nil && f.slow(); {
		err = f.File.Sync()
	}
	return err
}

// If c goes on, then a restart must find all that it has. A backup that has missed the marks is found as any other damage is.
func TestABackupThatIsRestoredUnderARunningReplicaIsNoticed(t *testing.T) {
	for tool := range restorers {
		for missesMarks, limit := range map[bool]time.Duration{false: 4 * time.Second, true: 70 * time.Second} {
			t.Run(fmt.Sprint(tool, "/misses-the-marks=", missesMarks), func(t *testing.T) {
				g := foundGroup(t, 1, Limits{})
				g.start(g.nodes...)
				g.Run(3 * time.Second)
				backup := g.c.backUp()
				maps.DeleteFunc(backup.files, func(name string, _ []byte) bool { return missesMarks && strings.HasPrefix(name, storage.MarkPrefix) })
				g.c.host.Do(g.c.SaveSoon)
				g.Run(3 * time.Second)
				g.c.restoreWith(tool, backup)
				if g.RunUntil(limit, func() bool { return g.c.failed != nil }) {
					return
				}
				g.crash(g.nodes...)
				g.start(g.c)
				g.await(time.Second, "c to load its own checkpoint", func() bool { return g.c.toy != nil })
				g.require(!g.c.rejoin.Barred(), "c said that it was well, and is a copy")
			})
		}
	}
}

// docs/guarantees.md: the loss of one mark does no harm. It is lost again and again, at the only three sites that are up.
func TestRunningReplicasPutBackAMarkThatIsRemoved(t *testing.T) {
	withDurableAnchors(t)
	g := newGroup(t)
	g.crash(g.d, g.e)
	for round := range 6 {
		for _, n := range []*node{g.a, g.b, g.c} {
			marks := slices.DeleteFunc(n.host.Disk.Files(), func(name string) bool { return !strings.HasPrefix(name, storage.MarkPrefix) })
			g.require(len(marks) == 2, "the marks are %v", marks)
			n.host.Disk.FS().Remove(marks[round%2])
		}
		g.Run(time.Second)
		g.awaitProgress(time.Second)
	}
	g.restart(g.a, g.b, g.c)
	g.awaitProgress(5 * time.Second)
}
