package cli

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/local/demo"
)

func demoCommand() *cobra.Command {
	options := demo.Options{Program: programName()}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run five sites on this machine, and show them settling payments",
		Long: `Run five sites on this machine, and show them settling payments.

The demo mints, pays, has a double spend rejected and audits. Then it suggests
commands to try, and stays up. Run on the same directory again, it carries on
with the same money.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Out = cmd.OutOrStdout()
			return demo.Run(cmd.Context(), options)
		},
	}
	cmd.Flags().StringVar(&options.Dir, "dir", "kestrel-demo", "the directory for the cluster's files and the wallets")
	cmd.Flags().StringVar(&options.WAN, "wan", "reference", "the network between the sites: none, reference or lossy")
	cmd.Flags().DurationVar(&options.Duration, "duration", 0, "how long to stay up after the tour (default until Ctrl-C)")
	return cmd
}

// programName returns the shell words that start this program from this directory.
// What "go run" has built has a long path, which only lasts as long as the demo.
func programName() string {
	if _, err := os.Stat("cmd/kestrel"); err == nil && strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/kestrel"
	}
	return demo.Quote(os.Args[0])
}
