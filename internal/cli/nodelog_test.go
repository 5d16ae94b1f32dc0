//go:build long || tooling

package cli

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// Bug 146 was a reader that had gone. This one is there, but has stopped reading. The node has one line to log, and should then end.
func TestANodeDoesNotWaitForTheReaderOfItsLog(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	writer.Write(make([]byte, 4<<20)) // until the pipe is full
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	node := exec.CommandContext(ctx, os.Args[0], "node", "--cluster", file, "--name", "shard-0-a", "--data", filepath.Join(file, "data"))
	node.Env, node.Stderr = append(os.Environ(), "KESTREL_LOCAL_NODE=1"), writer
	if _, err := node.StdinPipe(); err != nil { // it runs for as long as this is open
		t.Fatal(err)
	}
	if err := node.Run(); node.ProcessState.ExitCode() != 1 {
		t.Errorf("the node was still waiting to write its log after ten seconds: %v", err)
	}
}

func TestAFailedNodesLastWordsReachTheReaderOfItsLog(t *testing.T) {
	file := filepath.Join(initTrial(t), "cluster.toml")
	node := exec.CommandContext(t.Context(), os.Args[0], "node", "--cluster", file, "--name", "shard-0-a", "--data", filepath.Join(file, "data"))
	node.Env = append(os.Environ(), "KESTREL_LOCAL_NODE=1")
	if _, err := node.StdinPipe(); err != nil { // it runs for as long as this is open
		t.Fatal(err)
	}
	said, _ := node.CombinedOutput()
	if _, rest, _ := strings.Cut(string(said), `"msg":"node failed"`); !strings.Contains(rest, "\nkestrel: ") {
		t.Errorf("the node said only:\n%s", said)
	}
}
