//go:build long

package cli

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Each command here fails at once, and so has a line to write. It must come to its own end, with 1.
func TestNoCommandThatStaysUpDependsOnTheReaderOfItsLog(t *testing.T) {
	for _, command := range []string{"node --name shard-0-a", "backup run --to file:///dev/null/store", "wallet serve", "console", "demo --wan unknown"} {
		for _, readerEnds := range []bool{true, false} {
			reader, writer, err := os.Pipe()
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			defer writer.Close()
			if readerEnds {
				reader.Close()
			}
			writer.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
			writer.Write(make([]byte, 4<<20)) // until the pipe is full
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			program := exec.CommandContext(ctx, os.Args[0], strings.Fields(command)...)
			program.Env, program.Stderr = append(os.Environ(), "KESTREL_LOCAL_NODE=1"), writer
			if _, err := program.StdinPipe(); err != nil { // it runs for as long as this is open
				t.Fatal(err)
			}
			if err := program.Run(); program.ProcessState.ExitCode() != 1 {
				t.Errorf("kestrel %s, whose reader has ended (%t) or else stalled: %v", command, readerEnds, err)
			}
		}
	}
}
