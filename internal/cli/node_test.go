package cli

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// The node cannot make its data directory, so it logs that and ends with the code for a failure.
func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Close()
	node := exec.CommandContext(t.Context(), os.Args[0], "node", "--cluster", file, "--name", "shard-0-a", "--data", filepath.Join(file, "data"))
	node.Env, node.Stderr = append(os.Environ(), "KESTREL_LOCAL_NODE=1"), writer
	if _, err := node.StdinPipe(); err != nil { // it runs for as long as this is open
		t.Fatal(err)
	}
	if err := node.Run(); node.ProcessState.ExitCode() != 1 {
		t.Errorf("the node ended with %v", err)
	}
}

func TestARetiredNodeEndsWithACodeThatItsUnitDoesNotRestart(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	run := func(args ...string) error {
		root := Root()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(append(args, "--cluster", file, "--name", "validator-0-a"))
		return root.ExecuteContext(t.Context())
	}
	if err := run("restore", "retire", "--for-good", "--out", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	if err := run("node"); exitCode(err) != cluster.ExitRevoked {
		t.Errorf("it exits with %d: %v", exitCode(err), err)
	}
}
