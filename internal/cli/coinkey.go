package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

func coinKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "coin-key",
		Short: "Bring in a new version of the coin key, while payments go on",
		Long:  "A new version hides the amounts of new coins from whoever has the old file. No version can be retired. docs/certificates.md has the steps.",
	}
	cmd.AddCommand(addCoinKeyCommand(), activateCoinKeyCommand())
	return cmd
}

func parseKeyVersion(text string) (uint8, error) {
	version, err := strconv.ParseUint(strings.TrimSpace(text), 10, 8)
	if err != nil || version == 0 {
		return 0, fmt.Errorf("%q is no new version of the coin key: write a number from 1 to 255", text)
	}
	return uint8(version), nil
}

func addCoinKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add VERSION",
		Short: "Make the next version in offline/, and write bundles for the validators and checkers",
		Long: `The first new version is 1. If offline/ has that version already, this only writes the bundles again.
A node whose directory is beside the cluster file gets the key in place. One that is revoked gets nothing.`,
		Example: "  kestrel coin-key add 1",
		Args:    takes(1),
	}
	out, offline := addPrinter(cmd), addOfflineFlag(cmd)
	return asOperator(cmd, func(o operator, args []string) error {
		version, err := parseKeyVersion(args[0])
		if err != nil {
			return err
		}
		m, err := o.latest(cmd.Context()) // an older one may lack a revocation
		if err != nil {
			return err
		}
		if m.Topology.Level < release.Stamps {
			return errors.New("nothing was changed: first finish the upgrade with `kestrel upgrade finalise`")
		}
		if m.AwaitsCoinKeyHolder() {
			return errors.New("nothing was changed: a validator or a checker is being added or moved. Wait for that job, or call it off")
		}
		d := cluster.Delivery{Cluster: o.cluster}
		if d.Trust, err = o.cluster.Trust(); err != nil {
			return err
		}
		keys, made, err := o.cluster.AddCoinKey(offline(o.cluster), version)
		if err != nil {
			return fmt.Errorf("no key was sent: %w", err)
		}
		for _, node := range m.CoinKeyHolders() {
			if err := d.SendCoinKeys(node, keys); err != nil {
				return err
			}
		}
		text := "%s had version %d of the coin key already."
		if made {
			text = "%s now has version %d of the coin key. Back it up again."
		}
		text += "%s\nRestart the validators and checkers that lacked it, at one site at a time."
		if int(version) > len(m.Topology.CoinKeys) {
			text += " Then run `kestrel coin-key activate %[2]d`."
		}
		return out.print(map[string]any{"version": version, "made": made, "bundles": append([]string{}, d.Bundles...)}, text, offline(o.cluster), version, describeBundles(d.Bundles))
	})
}

func activateCoinKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "activate VERSION",
		Short:   "Have new coins take that version, once every validator and checker has it",
		Long:    "This cannot be undone. It is refused, with their names, while any of those nodes is silent or lacks the key.",
		Example: "  kestrel coin-key activate 1",
		Args:    takes(1),
	}
	out := addPrinter(cmd)
	return asOperator(cmd, func(o operator, args []string) error {
		version, err := parseKeyVersion(args[0])
		if err != nil {
			return err
		}
		m, err := o.latest(cmd.Context())
		if err != nil {
			return err
		}
		if inUse := len(m.Topology.CoinKeys); int(version) <= inUse {
			return out.print(map[string]any{"version": inUse, "changed": false}, "Nothing was changed: new coins already take version %d.", inUse)
		}
		if m, _, err = o.change(cmd.Context(), false, clustermap.Command{Verb: clustermap.UseCoinKey, Amount: int(version)}); err != nil {
			return err
		}
		if err := o.awaitMap(cmd.Context(), m.Version, protocol.Validator); err != nil {
			return err
		}
		return out.print(map[string]any{"version": version, "changed": true}, "New coins now take version %d of the coin key. Older ones can still be spent.", version)
	})
}
