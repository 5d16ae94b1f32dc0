package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/cluster"
)

func addClusterFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("cluster", cluster.FileName, "the cluster file")
}

// takes is [cobra.ExactArgs] with an error that shows what to type.
func takes(n int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) != n {
			return fmt.Errorf("got %s: write %s", plural(len(args), "argument"), cmd.UseLine())
		}
		return nil
	}
}

func parseAmount(text string) (uint64, error) {
	amount, err := strconv.ParseUint(strings.TrimSpace(text), 10, 56)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("%q is not an amount: write a whole number of minor units, from 1 to 2^56-1", text)
	}
	return amount, nil
}
