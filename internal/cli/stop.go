package cli

import (
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// stopLimit is more than a node takes to linger for a backup and then hand over, and less than its unit gives it.
	stopLimit = 2 * timing.Recover
	// stacksBytes bounds what a command that is stuck prints of its goroutines.
	stacksBytes = 256 << 10
)

// opensReplicas lists the commands that work in a replica's directory. Each may wait for a disk without end, and may be killed at any point.
var opensReplicas = []string{"node", "vouch", "restore retire", "restore fetch"}

// boundStops has those commands end when they are told to, wherever they are waiting.
func boundStops(root *cobra.Command) {
	for _, path := range opensReplicas {
		cmd, rest, err := root.Find(strings.Fields(path))
		if err != nil || len(rest) > 0 {
			panic("there is no command " + path)
		}
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			ended, told := make(chan error, 1), cmd.Context().Done()
			go func() { ended <- run(cmd, args) }()
			select {
			case err := <-ended:
				return err
			case <-told:
			}
			select {
			case err := <-ended:
				return err
			case <-time.After(stopLimit):
				stacks := make([]byte, stacksBytes)
				return fmt.Errorf("it was still busy %v after it was told to stop, so it ends as if it had been killed: check its disk, and keep what follows\n%s",
					stopLimit, stacks[:runtime.Stack(stacks, true)])
			}
		}
	}
}
