//go:build long || tooling

package directory

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The test runs itself under strace, which fails every call on some names as ext4 does for a corrupt inode.
func TestADirectoryWithACorruptInodeOpensAndStaysTheSameAfterARepair(t *testing.T) {
	const inside, first, fresh = "KESTREL_TEST_INODE_DIR", 8, 16
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil && os.Getenv(inside) == "" {
		t.Skip("strace: ", err)
	}
	cfg := Config{Self: protocol.Node{Role: protocol.Shard}, Log: slog.New(slog.DiscardHandler), SegmentBytes: 1, Valid: func(uint64, []byte) bool { return true }}
	for name, c := range map[string]struct {
		pattern  string
		most     int
		id       uint64
		original bool
	}{
		"manifest":   {storage.ManifestName, 1, fresh, true},
		"segment":    {"*" + storage.SegmentSuffix, 1, fresh, true},
		"mark":       {storage.MarkPrefix + "*", 1, first, true},
		"marks":      {storage.MarkPrefix + "*", 2, first, false},
		"everything": {"*", 99, fresh, true},
	} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			run := func(path string, giveUp bool, term uint64) error {
				dir, err := storage.OpenDir(path)
				must(err)
				defer dir.Close()
				found, err := open(dir, cfg, fresh, giveUp)
				if err != nil {
					return err
				}
				defer found.Log.Close()
				if found.ID != c.id || found.manifest.original != c.original || term > 5 && found.Hard.Term != term-1 {
					t.Fatalf("it has the identity %d and the term %d, and is original: %t", found.ID, found.Hard.Term, found.manifest.original)
				}
				found.Hard.Term = term
				_, err = read(storage.OpenReadOnly(path), cfg)
				return errors.Join(err, found.Log.Append(found.Hard, found.Tail), found.Log.CheckPresent(), found.manifest.write(dir))
			}
			if path := os.Getenv(inside); path != "" {
				if c.id == fresh && !errors.Is(run(path, false, 5), storage.ErrDamaged) {
					t.Fatal("it did not wait to be spared")
				}
				must(run(path, true, 5))
				must(run(path, false, 6))
				return
			}
			t.Setenv("RUNTIME_DIRECTORY", t.TempDir())
			path := t.TempDir()
			dir, err := storage.OpenDir(path)
			must(err)
			must(errors.Join(Create(dir, cfg.Self, cfg.Genesis, first, []byte{1}, storage.Checkpoint{Head: []byte{1}}), dir.Close()))
			args := []string{"-f", "-o", os.DevNull, "-e", "inject=%file:error=EBADMSG"}
			files, _ := filepath.Glob(filepath.Join(path, c.pattern))
			for _, file := range files[:min(len(files), c.most)] {
				args = append(args, "-P", file, "-P", filepath.Base(file))
			}
			self := exec.Command("strace", append(args, os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")...)
			self.Env = append(os.Environ(), inside+"="+path)
			if output, err := self.CombinedOutput(); err != nil {
				t.Fatalf("%v: %.1500s", err, output)
			}
			must(run(path, false, 7)) // the first files are back
		})
	}
}
