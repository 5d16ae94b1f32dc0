package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/licence"
	"kestrel.example/kestrel/internal/protocol"
)

func licenceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "licence",
		Aliases: []string{"license"},
		Short:   "Let a new or restored cluster found its ledger, once",
		Long: `Let the replicas of a new or restored cluster found its ledger. Run it where offline/ is, once
their hosts have started them. It may be killed, and run again. A trial needs no licence.

Each replica is licensed only once, so hosts that are installed again from kept bundles found no
second ledger. offline/licences/ records that: back offline/ up afterwards, and never go back to an older copy.

After a restore that may have lost payments, it also checks the build's date against the new hosts' clocks.
It ends when every replica runs, or at the timeout. It fails unless three of every group run.`,
		Args: cobra.NoArgs,
	}
	out, flags := addPrinter(cmd), cmd.Flags()
	offline := flags.String("offline", "", "the directory with the authority's key and the coin key (default offline beside the cluster file)")
	timeout := flags.Duration("timeout", time.Minute, "how long to wait for replicas that do not run yet")
	var stoppedBy dateFlag
	flags.Var(&stoppedBy, "stopped-by", "if it asks: a time by which the old cluster had stopped for good, as 2027-01-31T12:00:00Z")
	return asOperator(cmd, func(o operator, _ []string) error {
		dir := cmp.Or(*offline, o.cluster.OfflineDir())
		register, err := licence.Open(dir)
		if err != nil && o.cluster.IsTrial(dir) {
			return out.print(map[string]any{"replicas": []licence.Result{}}, "This cluster is a trial, so it needs no licence.")
		} else if err != nil {
			return err
		}
		if stoppedBy.isDay {
			stoppedBy.Time = stoppedBy.AddDate(0, 0, 1)
		}
		replicas := slices.DeleteFunc(o.cluster.AllNodes(), func(n protocol.Node) bool { return !n.Role.HasLog() })
		stop := showProgress(cmd, "waiting for the replicas")
		results, err := register.Issue(cmd.Context(), o.nodes, replicas, stoppedBy.Time, *timeout)
		if stop(); err != nil {
			return err
		}
		text, err := describeLicences(results)
		return errors.Join(out.print(map[string]any{"replicas": results}, "%s", text), err)
	})
}

// describeLicences also returns an error unless every group has been founded.
func describeLicences(results []licence.Result) (string, error) {
	var lines []string
	running, refused := map[protocol.Node]int{}, false
	for _, r := range results {
		switch r.Standing {
		case licence.Running:
			running[r.Node.At(0)]++
		case licence.Silent:
			lines = append(lines, fmt.Sprintf("%s does not answer.", r.Node))
		case licence.Waiting:
			lines = append(lines, fmt.Sprintf("%s is waiting, and its log says for what.", r.Node))
		case licence.Refused:
			lines, refused = append(lines, fmt.Sprintf("%s is refused: %s.", r.Node, r.Why)), true
		}
	}
	switch unfounded := slices.ContainsFunc(results, func(r licence.Result) bool { return running[r.Node.At(0)] < protocol.Majority }); {
	case unfounded && refused:
		return strings.Join(lines, "\n"), errors.New("this would be a second ledger. If the cluster has run, bring back its disks, or see docs/restore.md. If it never has, destroy the bundles, and run `kestrel init` again, or build with --from-build")
	case unfounded:
		return strings.Join(lines, "\n"), errors.New("not every group has been founded yet: start the other replicas, and run this again")
	case len(lines) > 0:
		lines = append(lines, "Those will join the others without a licence.")
	}
	return strings.Join(append(lines, "The ledger is founded. Back up offline/ now, and destroy every older copy of it."), "\n"), nil
}
