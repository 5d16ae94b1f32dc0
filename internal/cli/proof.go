package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const proofHelp = `

  kestrel keys publish > keys.json                # the operator, for the central bank to publish
  kestrel wallet prove RECEIPT                    # the payer, or a payee with the full receipt
  kestrel receipt verify --keys keys.json PROOF   # anybody, with no network`

func proveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "prove RECEIPT", Short: "Print a proof of a payment, which anybody can check without the cluster", Args: takes(1)}
	cmd.Long = cmd.Short + ".\nIt shows the payee's address and the amount, and no input or other output." + proofHelp
	// This proves a payment from before format 3. It is off because such a proof gives away the payer's other business.
	// Use it when the one who checks may see that. It has no gain to measure. See journal/format3.md.
	showAll := cmd.Flags().Bool("show-all", false, "prove a payment in the first format too, although that shows all its inputs and outputs")
	return withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		proof, err := p.wallet.Prove(ctx, p.cluster, args[0], *showAll)
		if errors.Is(err, wallet.ErrShowsAll) {
			return fmt.Errorf("%w: add --show-all if that will do", err)
		} else if err != nil {
			return err
		}
		return p.out.print(map[string]any{"proof": proof.String()}, "%s", proof)
	})
}

func receiptCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify PROOF", Short: "Check a proof of payment or its file, with no network, and print what it proves", Args: takes(1)}
	cmd.Long = cmd.Short + ".\nTake the keys from the central bank, and never from whoever shows you the proof." + proofHelp
	keysPath, out := cmd.Flags().String("keys", "", "the central bank's file of keys"), addPrinter(cmd)
	cmd.MarkFlagsOneRequired("keys")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var keys money.ProofKeys
		text, err := readText(*keysPath)
		if err != nil {
			return err
		}
		if err := json.Unmarshal([]byte(text), &keys); err != nil || len(keys.Keys) == 0 {
			return errors.Join(fmt.Errorf(`%s is not what "kestrel keys publish" writes`, *keysPath), err)
		}
		proof, err := wallet.ParseFullReceipt(wordOrFile(args[0]))
		if _, notShort := wallet.ParseReceipt(wordOrFile(args[0])); err != nil && notShort == nil {
			return errors.New(`that receipt proves nothing by itself: its payer makes a proof of it with "kestrel wallet prove"`)
		} else if err != nil {
			return err
		}
		coin, err := proof.Verify(&keys)
		if err != nil {
			return err
		}
		expiry := time.Unix(proof.Excerpt.Ref().Expiry, 0).UTC()
		return out.print(map[string]any{"amount": money.JSONAmountOf(coin.Value), "to": coin.Owner, "id": coin.Payment, "index": coin.Index, "admitted_by": expiry},
			"Proved: %d was paid to %s\n  as output %d of payment %s\n  which was admitted no later than %s", coin.Value, coin.Owner, coin.Index, coin.Payment, expiry.Format(time.RFC3339))
	}
	parent := &cobra.Command{Use: "receipt", Short: "Check a proof of payment"}
	parent.AddCommand(cmd)
	return parent
}

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "publish", Short: "Print the keys with which proofs of payment are checked, as JSON", Args: cobra.NoArgs}
	cmd.Long = cmd.Short + ".\nRun it again whenever a coordinator's replica is added, moved, renewed or revoked, and after a restore." + proofHelp
	parent := &cobra.Command{Use: "keys", Short: "Publish the keys with which proofs of payment are checked"}
	parent.AddCommand(asOperator(cmd, func(o operator, _ []string) error {
		m, err := o.nodes.Latest(cmd.Context()) // an old map could have a revoked replica in service
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), surveyTimeout)
		defer cancel()
		keys, silent := proofKeys(m, o.nodes.Gather(ctx))
		if len(keys.Keys) <= len(silent) {
			return errors.New("most of the coordinators' replicas have given no key: see what kestrel status says, and finish any upgrade")
		} else if len(silent) > 0 {
			cmd.PrintErrf("The keys of %s are lacking, so some proofs may fail. Publish again when they are back.\n", strings.Join(silent, ", "))
		}
		keys.Network, keys.Published = o.cluster.Genesis.Network, time.Now().UTC().Truncate(time.Second)
		text, _ := json.MarshalIndent(keys, "", "  ")
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", text)
		return err
	}))
	return parent
}

// proofKeys returns the keys of the coordinators' replicas in service, and the names of those that have reported none.
func proofKeys(m *clustermap.Map, reports []health.Report) (keys money.ProofKeys, silent []string) {
	keys.Restores = make([]money.Expiries, len(m.Topology.Restores))
	for i, r := range m.Topology.Restores {
		keys.Restores[i] = money.Expiries(r.Lost)
	}
	for _, node := range m.Topology.Nodes(protocol.Coordinator) {
		at := slices.IndexFunc(reports, func(r health.Report) bool {
			return r.Node == node && r.Certificates != nil && r.Certificates.ProofKey != money.P256Key{}
		})
		switch {
		case !m.Knows(node, m.Nodes[node].Generation):
		case at < 0:
			silent = append(silent, node.String())
		default:
			keys.Keys = append(keys.Keys, money.ProofKey{Coordinator: node.Group, Site: uint8(node.Site), Key: reports[at].Certificates.ProofKey})
		}
	}
	return keys, silent
}
