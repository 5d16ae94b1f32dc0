//go:build tooling

package pki_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/pki"
)

// The test runs itself under strace, which lists the syncs, and then fails them.
func TestASecretIsDurableUnderItsNameOrElseAbsent(t *testing.T) {
	const inside = "KESTREL_TEST_SECRET"
	if path := os.Getenv(inside); path != "" {
		if err := pki.WriteSecret(path, []byte("key")); err != nil {
			t.Fatal(err)
		}
		return
	}
	write := func(path string, options ...string) (string, error) {
		self := exec.Command("strace", append(options, "-f", "-y", "-e", "trace=fsync", os.Args[0], "-test.run=^"+t.Name()+"$")...)
		self.Env = append(os.Environ(), inside+"="+path)
		output, err := self.CombinedOutput()
		return string(output), err
	}
	root := t.TempDir()
	path := filepath.Join(root, "keys", "first", "holder.key")
	calls, err := write(path)
	for needed := path; needed != filepath.Dir(root); needed = filepath.Dir(needed) {
		if err != nil || !strings.Contains(calls, "<"+needed+">") {
			t.Errorf("%s was not synced (%v):\n%s", needed, err, calls)
		}
	}
	path = filepath.Join(root, "other.key")
	calls, err = write(path, "-e", "inject=fsync:error=ENOSPC")
	if _, left := os.Stat(path); err == nil || !errors.Is(left, os.ErrNotExist) {
		t.Errorf("a full disk gave the error %v, and the file's state is %v:\n%s", err, left, calls)
	}
}
