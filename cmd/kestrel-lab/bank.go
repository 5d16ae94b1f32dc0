package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bank"
	"kestrel.example/kestrel/internal/local/wan"
)

func bankCommand() *cobra.Command {
	var o bank.Options
	cmd := &cobra.Command{
		Use:   "bank",
		Short: "Sell from one bank to another, and check both banks' books",
		Long: `Runs two banks' services beside a cluster on this machine, each on its own PostgreSQL with a synchronous standby.
A sale lasts from when its request was due until the shop's bank says that it is paid. A fault strikes a third of the way in.
In the end every sale is looked for in both banks' feeds, and every coin at the cluster. It needs Linux, and PostgreSQL's server.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Float64Var(&o.SalesPerSecond, "sales", 100, "sales a second")
	flags.DurationVar(&o.Duration, "duration", 30*time.Second, "how long to sell")
	flags.IntVar(&o.Owners, "owners", 10_000, "owners at each bank; one in a hundred of the second bank's is a shop")
	flags.IntVar(&o.Instances, "instances", 1, "instances of each bank's service, of which all but one stand by; lose-instance has at least 2")
	flags.StringVar(&o.Fault, "fault", "", fmt.Sprintf("one of %v", bank.Faults))
	flags.IntVar(&o.Payroll, "payroll", 0, "lines of a payroll from the first bank to the second, which is timed after the sales")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the load (default: a fresh one)")
	network := flags.String("wan", "reference", "the network between the sites, and so between the banks: none, reference or lossy")
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has no entry on it.
	asJSON := flags.Bool("json", false, "print the result as one JSON object")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Network, err = wan.Named(*network); err != nil {
			return err
		}
		if !flags.Changed("seed") {
			o.Seed = uint64(rand.Uint32())
		}
		debug.SetGCPercent(chaosGCPercent)
		if o.Dir, err = os.MkdirTemp("", "kestrel-bank-"); err != nil {
			return err
		}
		o.Progress = cmd.ErrOrStderr()
		result, err := bank.Run(cmd.Context(), o)
		if failed := err != nil && !errors.Is(err, context.Canceled) || result.Violations() > 0 && err == nil; !failed {
			err = errors.Join(err, os.RemoveAll(o.Dir))
		} else if os.Remove(o.Dir) != nil {
			cmd.PrintErrln("the logs are kept in", o.Dir)
		}
		if err != nil {
			return err
		}
		return printVerdict(cmd, *asJSON, result, result.Violations())
	}
	return cmd
}
