package pki

import (
	"os"
	"path/filepath"
	"testing"
)

func TestASecretMayBeReadByItsGroupAndByNobodyElse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	if err := WriteSecret(path, []byte("key")); err != nil {
		t.Fatal(err)
	}
	for mode, accepted := range map[os.FileMode]bool{0o400: true, 0o440: true, 0o640: true, 0o660: false, 0o650: false, 0o644: false, 0o602: false} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadSecret(path); (err == nil) != accepted {
			t.Errorf("mode %04o: %v", mode, err)
		}
	}
}
