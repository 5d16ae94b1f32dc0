package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol/health"
)

func TestStatusOfAClusterThatIsNotRunning(t *testing.T) {
	kestrel := func(args ...string) (string, error) {
		root, out := Root(), new(bytes.Buffer)
		root.SilenceUsage, root.SilenceErrors = true, true
		root.SetOut(out)
		root.SetArgs(args)
		err := root.ExecuteContext(t.Context())
		return out.String(), err
	}
	dir := t.TempDir()
	if _, err := kestrel("init", "--dir", dir, "--trial-issuer-keys=2", "--validators=1", "--coordinators=1", "--shards=1",
		"--site=a=127.0.0.1", "--site=b=127.0.0.1", "--site=c=127.0.0.1", "--site=d=127.0.0.1", "--site=e=127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(dir, cluster.FileName)

	text, err := kestrel("status", "--cluster", file)
	if !errors.Is(err, errCritical) || !strings.Contains(text, "No node answers this machine.") {
		t.Errorf("got %v and\n%s", err, text)
	}
	text, _ = kestrel("status", "--cluster", file, "--json")
	var status health.Status
	if err := json.Unmarshal([]byte(text), &status); err != nil || status.Level != health.Critical || len(status.Groups) != 4+cluster.DefaultCheckers {
		t.Errorf("got %v and %s", err, text)
	}
}

func TestVersionNamesTheBuild(t *testing.T) {
	root, out := Root(), new(bytes.Buffer)
	root.SetOut(out)
	root.SetArgs([]string{"version", "--json"})
	var got struct{ Release, Commit, Go string }
	if err := errors.Join(root.Execute(), json.Unmarshal(out.Bytes(), &got)); err != nil || got.Commit == "" || got.Go != runtime.Version() {
		t.Errorf("got %v and %s", err, out)
	}
}

func TestAMisspeltCommandIsAnError(t *testing.T) {
	for _, group := range Root().Commands() {
		root := Root()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{group.Name(), "revok", "name"})
		if group.HasSubCommands() && root.Execute() == nil {
			t.Errorf("kestrel %s revok succeeds", group.Name())
		}
	}
}
