package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bench"
	"kestrel.example/kestrel/internal/lab/fund"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
)

func hostCommand() *cobra.Command {
	var run bench.HostRun
	var file, out string
	var startAt int64
	var faults []string
	cmd := &cobra.Command{
		Use:   "host",
		Short: "Run one host's nodes of a trial on separate machines, measure them, and make faults",
		Long: `Run one host's nodes of a trial on separate machines, measure them, and make faults.

Start it on every server with the same --fault, and the generators' --start-at and duration.
The clocks must agree. It starts the nodes at once, saves its record when the load ends,
and keeps the nodes running for the last audit, until it is interrupted. Give the records
to "merge" with the generators', and the files in logs/ to its --logs.

It makes the faults that "bench --help" lists down to partial-cut, noisy, and the last six. Here "the
leader" is the machine that leads most, a second before the fault, and robbed-some robs one host in ten.
Of overload and flood it only marks the time. For the first, give the generators the same list as their
--faults. For the second, run one more generator with a --credential of its own. There are three more:
  starved   the leader shares its cores with eight busy loops a core
  kill-all  every node is killed at once, and starts again when the fault ends
  outside   nothing: it marks the time of a fault that you make, such as a slow disk

wipe deletes a site's data. Faults of the network need root on Linux, IPv4 and iproute2. They
affect all that this machine sends to the cluster's other hosts and to --providers.`,
		Example: "  kestrel-lab host --cluster cluster.toml --host a1 --start-at T --duration 2m --providers a0,b0,c0,d0,e0 \\\n" +
			"    --fault 30s:late:10s,1m:two-sites:15s --out a1.json",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			run.StartAt, run.Progress = time.Unix(startAt, 0), cmd.ErrOrStderr()
			if run.Faults, err = bench.ParseFaults(faults); err != nil {
				return err
			}
			if err := run.Check(); err != nil {
				return err
			}
			config, err := cluster.Load(file)
			if err != nil {
				return err
			}
			if _, err := fund.ReadPlan(config.Dir()); err != nil {
				return fmt.Errorf("this command may delete data, so it serves only a trial: %w", err)
			}
			c, err := local.StartHost(config, run.Host)
			if err != nil {
				return err
			}
			defer c.Close()
			record, err := run.Run(cmd.Context(), c)
			if record == nil {
				return err
			}
			text, _ := json.Marshal(record) // it holds only plain numbers and text
			if err = errors.Join(err, os.WriteFile(out, text, 0o644)); err != nil {
				fmt.Fprintln(run.Progress, err)
			}
			fmt.Fprintln(run.Progress, "the load has ended; interrupt this once the generators have")
			<-cmd.Context().Done()
			return err
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&file, "cluster", "", "the cluster file")
	flags.StringVar(&run.Host, "host", "", "this host, as the cluster file names it")
	flags.Int64Var(&startAt, "start-at", 0, "when the first payment is due, in Unix seconds")
	flags.DurationVar(&run.Length, "duration", 0, "how long the load lasts, over all its phases")
	flags.StringSliceVar(&faults, "fault", nil, "faults, each as START:NAME:LENGTH, timed from the first payment")
	flags.StringSliceVar(&run.Providers, "providers", nil, "the hosts of the load generators")
	flags.StringVar(&out, "out", "", "save the record to this file")
	for _, name := range []string{"cluster", "host", "start-at", "duration", "out"} {
		cmd.MarkFlagsOneRequired(name)
	}
	cmd.MarkFlagsRequiredTogether("fault", "providers")
	return cmd
}
