package cli

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/node"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/replica/directory"
	"kestrel.example/kestrel/internal/replica/storage"
)

// checkNode is `kestrel node --check`, for each of the node's generations.
func checkNode(cmd *cobra.Command, options node.Options, generations []uint64) error {
	signal.Reset(os.Interrupt, syscall.SIGTERM) // there is nothing to clean up
	// The state is loaded beside the running node's. If memory runs out, Linux must end this process and not that one.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	for _, generation := range generations {
		options.Cluster.RunAs(options.Self, generation)
		found, err := node.Check(options)
		if err != nil {
			return fmt.Errorf("%s fails the check, which changed nothing: %w%s", options.Self, err, checkRemedy(err))
		}
		fmt.Fprintf(cmd.OutOrStdout(), "%s passes the check, which changed nothing.\n%s", options.Self, describeChecked(found))
	}
	return nil
}

func checkRemedy(err error) string {
	switch {
	case errors.Is(err, directory.ErrEmpty):
		return ". Mount its disk, or name the directory with --data"
	case errors.Is(err, directory.ErrNoCheckpoint):
		return ". Let it finish, and check again"
	case errors.Is(err, storage.ErrDamaged):
		return ". Restart the node with its present release, which mends that from its peers, and check again"
	}
	return ""
}

func describeChecked(found node.Checked) string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "  Program:\t%s\n  Map:\tversion %d, at level %d\n", health.OwnProgram(), found.Map.Version, found.Map.Topology.Level)
	if s := found.State; s == nil {
		fmt.Fprintln(w, "  Data:\ta validator has none; its credential and keys are readable")
	} else {
		fmt.Fprintf(w, "  Data:\t%s\n  Anchors:\t%s\n  Log:\treplayed from the checkpoint at entry %d to entry %d, at level %d\n", found.DataDir, found.Anchors, s.Checkpoint, s.Last, s.Report.LogLevel)
		switch fmt.Fprint(w, "  State:\t"); {
		case s.Report.Shard != nil:
			fmt.Fprintf(w, "%s in %s", plural(int(s.Report.Shard.Coins), "coin"), plural(s.Report.Shard.Ranges, "range"))
		case s.Report.Coordinator != nil:
			fmt.Fprintf(w, "%s in doubt, %d bytes of sealed outcomes", plural(s.Report.Coordinator.InDoubt, "payment"), s.Report.Coordinator.SealedBytes)
		default:
			fmt.Fprintf(w, "version %d of the map", s.Map.Version)
		}
		fmt.Fprintf(w, "; digest %016x\n", s.Digest)
	}
	w.Flush()
	return text.String()
}
