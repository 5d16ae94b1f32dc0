//go:build long || tooling

package released

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/replica/storage"
)

// check runs `kestrel node --check`. Any anchor in memory would go into the cluster's directory.
func (p program) check(node string, flags ...string) (output string, code int) {
	cmd := exec.CommandContext(p.t.Context(), p.path, append([]string{"node", "--check", "--name", node}, flags...)...)
	cmd.Dir, cmd.Env = p.dir, append(os.Environ(), commandVariable+"=1", "RUNTIME_DIRECTORY="+p.dir)
	text, _ := cmd.CombinedOutput()
	return string(text), cmd.ProcessState.ExitCode()
}

// filesIn describes every file and directory under dir.
func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	if err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if content, _ := os.ReadFile(path); err == nil {
			files[path] = fmt.Sprint(info.ModTime(), info.Mode(), sha256.Sum256(content))
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
	return files
}

// Trap A1: a group's sites replay from different checkpoints, whose records the release hashed.
func TestTheCheckReplaysTheStoredDataOfTheReleaseAndWritesNothing(t *testing.T) {
	dir := unpack(t)
	before, replayed := filesIn(t, dir), regexp.MustCompile(`(?s)at entry (\d+) to entry (\d+).*digest (\w+)`)
	homes, _ := filepath.Glob(dir + "/nodes/*")
	first, compared := map[string][]string{}, 0
	for _, home := range homes {
		node, generation, moved := strings.Cut(filepath.Base(home), ".")
		if !moved {
			generation = "0"
		}
		output, code := todays(t, dir).check(node, "--generation", generation)
		found := replayed.FindStringSubmatch(output)
		if code != 0 || !strings.Contains(output, "passes the check") || (found == nil) != strings.HasPrefix(node, "validator") {
			t.Fatalf("%s: exit code %d: %s", node, code, output)
		} else if found == nil {
			continue
		}
		end := node[:len(node)-1] + found[2]
		if other := first[end]; other == nil {
			first[end] = found
		} else if other[3] != found[3] {
			t.Errorf("%s has the digest %s at entry %s, and a peer %s", node, found[3], found[2], other[3])
		} else if other[1] != found[1] {
			compared++
		}
	}
	if compared == 0 {
		t.Error("no two replicas came to one entry from different checkpoints")
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the check has changed a file")
	}
}

func TestTheCheckSaysWhatIsWrong(t *testing.T) {
	dir := unpack(t)
	for node, pattern := range map[string]string{"shard-0-a": "data/*.blob", "coordinator-0-a": "data/*.wal", "map-0-a": "data/manifest", "validator-0-a": "map.json"} {
		paths, _ := filepath.Glob(filepath.Join(dir, "nodes", node, pattern))
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			clear(content[len(content)/2:])
			if err := os.WriteFile(path, content, 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	later, err := storage.OpenDir(dir + "/nodes/shard-0-b/data")
	if err == nil {
		defer later.Close()
		err = storage.WriteManifest(later, storage.Manifest{Body: []byte("of a later release")})
	}
	if err != nil {
		t.Fatal(err)
	}
	before := filesIn(t, dir)
	for _, c := range []struct {
		args string
		code int
		says string
	}{
		{"shard-0-a", 1, "fails its checksum"},
		{"coordinator-0-a", 1, "damaged on disk"},
		{"map-0-a", 1, "manifest's two copies"},
		{"validator-0-a", 1, "map is damaged"},
		{"shard-0-b", cluster.ExitWrongRelease, "unknown format"},
		{"shard-0-c --data mistyped", 1, "empty or missing"},
		{"shard-0-c --data nodes/shard-0-d/data", 1, "belongs to shard-0-d"},
		{"shard-9-c", 1, "shard-9-c"},
	} {
		args := strings.Fields(c.args)
		if output, code := todays(t, dir).check(args[0], args[1:]...); code != c.code || !strings.Contains(output, c.says) {
			t.Errorf("%s: want exit code %d and %q, got %d: %s", c.args, c.code, c.says, code, output)
		}
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("the check has changed a file")
	}
}
