package storage_test

import (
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
