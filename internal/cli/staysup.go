package cli

import (
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/base/logqueue"
)

// staysUp lists the commands that run until they are told to stop.
var staysUp = []string{"node", "backup run", "wallet serve", "console", "demo"}

// outliveReaders has those commands go on when whatever reads their output ends or stalls.
func outliveReaders(root *cobra.Command) {
	for _, path := range staysUp {
		cmd, rest, err := root.Find(strings.Fields(path))
		if err != nil || len(rest) > 0 {
			panic("there is no command " + path)
		}
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			signal.Ignore(syscall.SIGPIPE)
			out, log := logqueue.New(logqueue.Unblock(cmd.OutOrStdout())), logqueue.New(logqueue.Unblock(cmd.ErrOrStderr()))
			defer out.Flush()
			defer log.Flush()
			root.SetOut(out)
			root.SetErr(log) // which also takes the error that ends the command
			return run(cmd, args)
		}
	}
}

// droppedLines returns the count of lines that the log of such a command has lost.
func droppedLines(cmd *cobra.Command) func() uint64 {
	return cmd.ErrOrStderr().(*logqueue.Queue).Dropped
}
