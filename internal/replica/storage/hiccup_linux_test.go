//go:build long || tooling

package storage_test

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"kestrel.example/kestrel/internal/replica/storage"
)

// The test runs itself under strace, which fails some calls that only look at the directory, as a controller's hiccup would.
func TestALookAtTheDirectoryThatFailsStopsNothing(t *testing.T) {
	const inside = "KESTREL_TEST_HICCUP_DIR"
	if path := os.Getenv(inside); path != "" {
		runtime.LockOSThread() // strace counts each thread's calls apart
		dir := must(storage.OpenDir(path))
		check(t, storage.CreateLog(dir, storage.Owner{}, storage.Position{}))
		for range 10 {
			log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
			for range 10 {
				check(t, log.CheckPresent())
			}
			if log.Close(); !must(storage.LogIsOriginal(dir)) {
				t.Fatal("the log is taken for a copy")
			}
		}
		return
	}
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace: ", err)
	}
	for _, call := range []string{"statx", "getdents64", "fstat"} {
		self := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "inject=?"+call+":error=EIO:when=12+13", os.Args[0], "-test.run=^"+t.Name()+"$")
		self.Env = append(os.Environ(), inside+"="+t.TempDir())
		if output, err := self.CombinedOutput(); err != nil {
			t.Errorf("with a failing %s: %v: %.300s", call, err, output)
		}
	}
}

// A sandbox may forbid the call from the start, and files then have another form of identity. One that does so later must not change the form.
func TestALookThatIsForbiddenLaterIsNotTakenForARemoval(t *testing.T) {
	const inside = "KESTREL_TEST_FORBIDDEN_DIR"
	if path := os.Getenv(inside); path != "" {
		runtime.LockOSThread()
		dir := must(storage.OpenDir(path))
		check(t, storage.CreateLog(dir, storage.Owner{}, storage.Position{}))
		log := must(storage.OpenLog(dir, storage.Owner{}, segmentBytes))
		defer log.Close()
		for range 100 {
			if err := log.CheckPresent(); err != nil && !errors.Is(err, os.ErrPermission) {
				t.Fatal(err)
			}
		}
		return
	}
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace: ", err)
	}
	self := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "inject=statx:error=EPERM:when=50+", os.Args[0], "-test.run=^"+t.Name()+"$")
	self.Env = append(os.Environ(), inside+"="+t.TempDir())
	if output, err := self.CombinedOutput(); err != nil {
		t.Errorf("%v: %.300s", err, output)
	}
}
