// Kestrel-lab measures a cluster and tries to break it.
package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
)

func main() {
	local.Main(cli.Kestrel)
	root := &cobra.Command{
		Use:   "kestrel-lab",
		Short: "Measure Kestrel and try to break it",
	}
	root.AddCommand(benchCommand(), faultsCommand(), simCommand(), chaosCommand(), drillCommand(), bankCommand(), checkCommand(), plantedCommand(), mergeCommand(), plotCommand(), initCommand(), fundCommand(), hostCommand())
	cli.Main(root)
}
