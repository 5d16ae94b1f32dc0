// Kestrel-lab measures a cluster and tries to break it.
package main

import (
	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/cli"
)

func main() {
	root := &cobra.Command{
		Use:   "kestrel-lab",
		Short: "Measure Kestrel and try to break it",
	}
	cli.Main(root)
}
