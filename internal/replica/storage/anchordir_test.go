package storage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/replica/storage"
)

// anchoredDir returns a directory that has both anchors, on a machine whose memory is the test's own.
func anchoredDir(t *testing.T) *storage.Dir {
	t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
	dir := realDir(t)
	dir.DurableAnchors = filepath.Join(t.TempDir(), "anchors")
	check(t, os.Mkdir(dir.DurableAnchors, 0o700))
	anchoredLog(t, dir).Close()
	return dir
}

func onlyFile(t *testing.T, dir string) string {
	t.Helper()
	entries := must(os.ReadDir(dir))
	if len(entries) != 1 {
		t.Fatalf("%s holds %v", dir, entries)
	}
	return filepath.Join(dir, entries[0].Name())
}

func TestTrap22AnAnchorThatOthersCouldWriteIsRefused(t *testing.T) {
	link := func(path string) error {
		elsewhere := filepath.Join(t.TempDir(), "elsewhere")
		check(t, os.Rename(path, elsewhere))
		return os.Symlink(elsewhere, path)
	}
	for name, spoil := range map[string]func(home string) error{
		"the group can write":     func(home string) error { return os.Chmod(home, 0o770) },
		"anybody can write":       func(home string) error { return os.Chmod(home, 0o703) },
		"the directory is a link": link,
		"the anchor is a link":    func(home string) error { return link(onlyFile(t, home)) },
	} {
		for _, durable := range []bool{false, true} {
			dir := anchoredDir(t)
			home := storage.MemoryAnchors()
			if durable {
				home = dir.DurableAnchors
			}
			if mode := must(os.Stat(onlyFile(t, home))).Mode(); mode != 0o600 {
				t.Errorf("the anchor's mode is %v", mode)
			}
			check(t, spoil(home))
			if _, _, err := dir.OpenAnchors("anchor"); err == nil || !strings.Contains(err.Error(), home) {
				t.Errorf("%s, with durable %t: got %v", name, durable, err)
			}
		}
	}
	if storage.CheckAnchorDir(anchoredDir(t).DurableAnchors, os.Geteuid()+1) == nil {
		t.Error("another user's directory is accepted")
	}
}

func TestTrap22ASecondCopyOnOneMachineIsRefused(t *testing.T) {
	original, clone := anchoredDir(t), realDir(t)
	log := anchoredLog(t, original)
	if _, _, err := clone.OpenAnchors("anchor"); err == nil || !strings.Contains(err.Error(), "stop one of the two") {
		t.Errorf("got %v", err)
	}
	clone.AnchorPrefix = "another generation"
	anchoredLog(t, clone).Close()
	log.Close()
}

// On macOS the directory outlives a reboot.
func TestTrap23AnAnchorOfAnEarlierBootProvesNothing(t *testing.T) {
	dir := anchoredDir(t)
	dir.DurableAnchors = ""
	log := anchoredLog(t, dir)
	check(t, log.SetProof(storage.Proof{Incarnation: 1, Since: storage.Origin}))
	log.Close()
	path := onlyFile(t, storage.MemoryAnchors())
	anyBoot, boot, _ := strings.Cut(path, "-boot-")
	if boot == "" {
		t.Fatalf("%s names no boot", path)
	}
	check(t, os.Rename(path, anyBoot+"-boot-earlier"))

	log = anchoredLog(t, dir)
	defer log.Close()
	if left := onlyFile(t, storage.MemoryAnchors()); log.Proof() != (storage.Proof{}) || left != path {
		t.Errorf("the proof is %v, and the anchor %s", log.Proof(), left)
	}
}

func TestTrap24ADurableAnchorThatIsMovedAwayIsPutBack(t *testing.T) {
	dir := anchoredDir(t)
	log := anchoredLog(t, dir)
	check(t, log.SetProof(storage.Proof{Incarnation: 1, Since: storage.Origin}))
	check(t, os.Rename(onlyFile(t, dir.DurableAnchors), filepath.Join(t.TempDir(), "tidied")))
	check(t, log.CheckPresent())
	log.Close()

	check(t, os.RemoveAll(storage.MemoryAnchors()))
	log = anchoredLog(t, dir)
	defer log.Close()
	if log.Proof().Since != storage.Origin {
		t.Errorf("after a reboot the proof is %v", log.Proof())
	}
}

func TestBothAnchorsStayCurrentWhileTheDurableOnesDirectoryIsAway(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		dir, away := anchoredDir(t), filepath.Join(t.TempDir(), "away")
		log := anchoredLog(t, dir)
		check(t, log.SetProof(someProof))
		check(t, os.Rename(dir.DurableAnchors, away))
		check(t, log.CheckPresent())
		replaceAll(t, log, 2, "a")
		replaceAll(t, log, 3, "b")
		log.Close()

		check(t, os.Rename(away, dir.DurableAnchors))
		if reboots {
			check(t, os.RemoveAll(storage.MemoryAnchors()))
		}
		log = anchoredLog(t, dir)
		if proof := log.Proof(); proof.Since != someProof.Since || proof.Rebooted != reboots {
			t.Errorf("with reboots %t, the proof is %v", reboots, proof)
		}
		log.Close()
	}
}
