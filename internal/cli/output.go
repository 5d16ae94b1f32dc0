package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// progressInterval is the time between reminders that slow work is going on.
const progressInterval = 5 * time.Second

// A printer writes a command's result for a person or, with --json, for a program.
type printer struct {
	cmd  *cobra.Command
	json bool
}

func addPrinter(cmd *cobra.Command) *printer {
	p := &printer{cmd: cmd}
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has
	// no entry on it.
	cmd.Flags().BoolVar(&p.json, "json", false, "print one JSON object")
	return p
}

func (p *printer) print(value any, format string, args ...any) error {
	if p.json {
		return json.NewEncoder(p.cmd.OutOrStdout()).Encode(value)
	}
	_, err := io.WriteString(p.cmd.OutOrStdout(), fmt.Sprintf(format, args...)+"\n")
	return err
}

func plural(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

// showProgress says now and then, on standard error, that slow work is going on.
func showProgress(cmd *cobra.Command, work string) (stop func()) {
	began, ticker, done := time.Now(), time.NewTicker(progressInterval), make(chan struct{})
	go func() {
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				cmd.PrintErrf("still %s after %s\n", work, time.Since(began).Round(time.Second))
			case <-done:
				return
			}
		}
	}()
	return func() { done <- struct{}{} }
}
