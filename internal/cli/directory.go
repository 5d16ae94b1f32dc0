package cli

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
)

func directoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "directory", Short: "Say where providers take each other's receipts"}
	cmd.AddCommand(publishCommand(), withdrawCommand(), listDirectoryCommand())
	return cmd
}

func publishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "publish PROVIDER HOST:PORT...",
		Short:   "Set the addresses at which a provider's service takes receipts",
		Example: "  kestrel directory publish --cluster cluster.toml first-bank one.first.example:7301 two.first.example:7301",
	}
	cmd.Long = cmd.Short + ".\nEvery provider's service will call them, so check that they are this provider's own."
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) < 2 {
			return errors.New("give a provider's name, and then one address or more")
		}
		return nil
	}
	return changeCallers(cmd, func(_ operator, _ *clustermap.Map, args []string) (clustermap.Command, string, error) {
		return clustermap.Command{Verb: clustermap.Publish, Provider: args[0], Addresses: args[1:]}, "Published.", nil
	})
}

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "withdraw PROVIDER", Short: "Remove a provider's addresses, so that services refuse new payments that name it", Args: takes(1)}
	return changeCallers(cmd, func(_ operator, _ *clustermap.Map, args []string) (clustermap.Command, string, error) {
		return clustermap.Command{Verb: clustermap.Publish, Provider: args[0]}, "Withdrawn.", nil
	})
}

func listDirectoryCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the providers that take receipts, and their addresses", Args: cobra.NoArgs}
	out := addPrinter(cmd)
	return asOperator(cmd, func(o operator, _ []string) error {
		m, err := o.latest(cmd.Context())
		if err != nil {
			return err
		}
		published, text := map[string][]string{}, ""
		for _, name := range slices.Sorted(maps.Keys(m.Providers)) {
			if addresses := m.Providers[name].Receipts; len(addresses) > 0 {
				published[name], text = addresses, text+fmt.Sprintf("\n%s %s", name, strings.Join(addresses, " "))
			}
		}
		return out.print(map[string]any{"providers": published, "map_version": m.Version}, "The directory has %s.%s", plural(len(published), "provider"), text)
	})
}
