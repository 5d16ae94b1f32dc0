package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/provider/paylist"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const ceremonyHelp = `A mint or a redeem needs the signatures of several key holders, whose keys need
never meet:

  kestrel mint 1000000 --wallet treasury.wallet --order mint.json
  kestrel issuer sign mint.json --key holder.key    # each holder, offline
  kestrel issuer submit mint.json --wallet treasury.wallet

Holders may sign one file in turn, or a copy each. An order settles at most
once, however often it is submitted. The wallet that submits a mint remembers
the authority coin that the next mint must spend. Any other wallet learns that
coin from "kestrel issuer recover", or by submitting the last order again.`

func issuerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "issuer", Short: "Make the issuer's keys, and sign and submit its orders", Long: ceremonyHelp}
	cmd.AddCommand(keygenCommand(), publicKeyCommand(), signCommand(), submitCommand(), ordersCommand(), reportCommand(),
		issuerAddressCommand(), expectCommand(), succeedCommand(), recoverCommand())
	return cmd
}

func mintCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "mint (AMOUNT | --list FILE)", Short: "Prepare an order to create money"}
	address := cmd.Flags().String("to", "", "the address that gets the money (default the wallet's own)")
	listPath, readList := cmd.Flags().String("list", "", "a CSV file of up to 1,023 addresses and amounts, as for wallet pay-list"), addListFormat(cmd)
	cmd.MarkFlagsMutuallyExclusive("to", "list")
	withOrder(cmd, func(ctx context.Context, p payer, args []string, validFor time.Duration, options []wallet.PayOption) (_ *wallet.Order, err error) {
		list := paylist.List{Payees: []wallet.Payee{{To: p.wallet.Address()}}}
		if len(args) == 0 {
			list, err = readList(*listPath)
		} else {
			list.Payees[0].Amount, err = parseAmount(args[0])
		}
		if err == nil && cmd.Flags().Changed("to") { // an empty address, as from a variable that is not set, is a slip
			list.Payees[0].To, err = wallet.ParseAddress(*address)
		}
		if err != nil {
			return nil, err
		}
		return p.wallet.PrepareMints(ctx, p.cluster, list.Payees, validFor, options...)
	})
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("list") {
			return takes(0)(cmd, args)
		}
		return takes(1)(cmd, args)
	}
	return cmd
}

func redeemCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "redeem AMOUNT", Short: "Prepare an order to destroy some of a wallet's money"}
	return withOrder(cmd, func(ctx context.Context, p payer, args []string, validFor time.Duration, options []wallet.PayOption) (*wallet.Order, error) {
		amount, err := parseAmount(args[0])
		if err != nil {
			return nil, err
		}
		return p.wallet.PrepareRedeem(ctx, p.cluster, amount, validFor, options...)
	})
}

// withOrder makes cmd prepare an order, and either save it or, in a trial, sign and submit it.
func withOrder(cmd *cobra.Command, prepare func(context.Context, payer, []string, time.Duration, []wallet.PayOption) (*wallet.Order, error)) *cobra.Command {
	cmd.Long, cmd.Args = cmd.Short+".\n\n"+ceremonyHelp, takes(1)
	path := cmd.Flags().String("order", "", "a new file for the order")
	validFor := addValidFor(cmd, 24*time.Hour, "how long the key holders have to sign and submit the order")
	// This makes an order take one command. It is off because all the keys must then be on one machine, so use it only in a trial.
	// No gain was measured. See journal/issuer-orders.md.
	trialKeys := cmd.Flags().StringArray("trial-key", nil, "sign with this key file and submit at once, which only a trial should do; give one for each holder")
	cmd.MarkFlagsOneRequired("order", "trial-key")
	cmd.MarkFlagsMutuallyExclusive("order", "trial-key")
	paying := addPaying(cmd)
	cmd.PreRunE = func(*cobra.Command, []string) error { // before a redeem holds any coin
		if _, err := wallet.ReadOrder(*path); err == nil && *paying.key != "" {
			return nil // it may be this key's own order
		}
		return checkNewOrder(*path)
	}
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		options := paying.begin()
		if *path == "" {
			*validFor = 0
		}
		order, err := prepare(ctx, p, args, *validFor, options)
		if err != nil {
			return err
		}
		if *path != "" {
			err = saveNewOrder(p.out, order, *path)
		} else if err = signOrder(order, *trialKeys...); err == nil {
			return p.report(p.wallet.Submit(ctx, p.cluster, order, options...))
		}
		if err != nil && order.Repeated() {
			return fmt.Errorf("%w\nThe key has an order already, and %w", err, wallet.ErrMaybePaid)
		}
		return err
	})
	return paying.withExitCodes(never)
}

func checkNewOrder(path string) error {
	if path == "" {
		return nil
	}
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and may hold signatures: choose another name", path)
	}
	dir, name := filepath.Split(path)
	temp, err := os.CreateTemp(dir+".", name+".*.tmp") // as [wallet.Order.Save] will
	if err != nil {
		return fmt.Errorf("choose another name or directory for the order: %w", err)
	}
	temp.Close()
	return os.Remove(temp.Name())
}

// saveNewOrder leaves alone a file that has the same order, since that may have been signed.
func saveNewOrder(out *printer, order *wallet.Order, path string) error {
	if there, err := wallet.ReadOrder(path); err == nil && order.Merge(there) == nil {
		return printOrder(out, order, path)
	}
	if err := checkNewOrder(path); err != nil {
		return err
	}
	return saveOrder(out, order, path)
}

func saveOrder(out *printer, order *wallet.Order, path string) error {
	if err := order.Save(path); err != nil {
		return err
	}
	return printOrder(out, order, path)
}

func printOrder(out *printer, order *wallet.Order, path string) error {
	have, need := order.Progress()
	next := fmt.Sprintf("Next, a key holder runs: kestrel issuer sign %s --key KEY", path)
	if have >= need {
		next = fmt.Sprintf("Next, with the cluster and wallet that prepared it: kestrel issuer submit %s", path)
	}
	summary := map[string]any{"order": path, "digest": digestOf(order), "signatures": have, "needed": need, "expires": order.Expires().UTC()}
	if order.Repeated() {
		summary["repeated"], next = true, "This is a repeat: the key had this order already, and it settles at most once.\n"+next
	}
	return out.print(summary, "%s has %d of the %d signatures that it needs. Its digest is %s.\n%s", path, have, need, digestOf(order), next)
}

// digestOf returns what key holders read out to each other, to know that they sign the same thing.
func digestOf(order *wallet.Order) money.Digest {
	p := order.Payment()
	return p.Ref().Digest
}

func signOrder(order *wallet.Order, keyPaths ...string) error {
	for _, path := range keyPaths {
		key, err := pki.ReadSigningKey(path)
		if err != nil {
			return err
		}
		if err := order.Sign(key); err != nil {
			return err
		}
	}
	return nil
}

func signCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign ORDER", Short: "Show an order and add one holder's signature, with no network", Args: takes(1)}
	cmd.Long = cmd.Short + `.
A --signer gets one message of 32 bytes for each copy of the order, which is 1,153 if that
lasts a day. Every signature is checked before it is saved.`
	keyPath := cmd.Flags().String("key", "", "the holder's key file")
	// This lets a script sign. It is off so that a holder reads what is signed. Use it only if the order was checked in another way.
	// No gain was measured. See journal/issuer-orders.md.
	yes := cmd.Flags().Bool("yes", false, "sign without asking")
	signer := cmd.Flags().String("signer", "", "a program that signs in its place: it reads messages and writes their Ed25519 signatures, each as a line of hexadecimal")
	publicKey := cmd.Flags().String("public-key", "", "the signer's public key, which is also given to it as its argument")
	cmd.MarkFlagsOneRequired("key", "signer")
	cmd.MarkFlagsMutuallyExclusive("key", "signer")
	cmd.MarkFlagsRequiredTogether("signer", "public-key")
	out := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		order, err := wallet.ReadOrder(args[0])
		if err != nil {
			return err
		}
		cmd.PrintErr(describeOrder(order))
		if !*yes && !agrees(cmd, "sign") {
			return errors.New("nothing was signed")
		}
		var key money.PrivateKey
		if *signer != "" {
			err = signOutside(cmd, order, *signer, *publicKey)
		} else if key, err = readHolderKey(cmd, *keyPath); err == nil {
			err = order.Sign(key)
		}
		if err != nil {
			return err
		}
		latest, err := wallet.ReadOrder(args[0]) // which another holder may have signed meanwhile
		if err != nil {
			return err
		}
		if err := latest.Merge(order); err != nil {
			return fmt.Errorf("%s has changed since it was shown, so no signature was saved: %w", args[0], err)
		}
		return saveOrder(out, latest, args[0])
	}
	return cmd
}

// describeOrder is drawn from the very bytes that get signed.
func describeOrder(order *wallet.Order) string {
	var b strings.Builder
	p, issuer := order.Payment(), order.Issuer()
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "  %-10s"+format+"\n", append([]any{label}, args...)...)
	}
	if p.Kind == money.Succession {
		fmt.Fprintf(&b, "An order to HAND OVER THE RIGHT TO MINT, for good, to any %d of these keys\n", order.Successor().Threshold())
		for _, key := range order.Successor().Keys() {
			line("new key", "%s", key)
		}
	} else {
		fmt.Fprintf(&b, "An order to %s %d, once\n", strings.ToUpper(p.Kind.String()), p.Amount)
	}
	line("network", "%s", p.Network)
	line("digest", "%s", digestOf(order))
	line("void at", "%s", order.Expires().UTC().Format(time.RFC3339))
	for _, coin := range p.Inputs {
		line("spends", "%s", describeOutput(coin.Output, "of"))
	}
	for _, output := range p.Outputs {
		line("creates", "%s", describeOutput(output, "for"))
	}
	if p.Kind == money.Succession {
		line("needs", "%d of the %d present keys, and %d of the new ones", issuer.Threshold(), len(issuer.Keys()), order.Successor().Threshold())
	} else {
		line("needs", "%d of %d keys", issuer.Threshold(), len(issuer.Keys()))
	}
	for _, key := range order.Signers() {
		line("signed by", "%s", key)
	}
	return b.String()
}

func describeOutput(o money.Output, preposition string) string {
	if o.Value == 0 {
		return "the issuer's authority coin"
	}
	return fmt.Sprintf("%d %s %s", o.Value, preposition, o.Owner)
}

func agrees(cmd *cobra.Command, action string) bool {
	cmd.PrintErrf("Type yes to %s: ", action)
	answers := bufio.NewScanner(cmd.InOrStdin())
	agreed := make(chan bool, 1)
	go func() { agreed <- answers.Scan() && strings.TrimSpace(answers.Text()) == "yes" }()
	select {
	case yes := <-agreed:
		return yes
	case <-cmd.Context().Done(): // Ctrl-C does not end a read
		return false
	}
}

func submitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit ORDER...",
		Short: "Settle an order, with the signatures from each of its files",
		Args:  cobra.MinimumNArgs(1),
	}
	cmd.Long = cmd.Short + `. If it has settled already,
from this wallet or another, the command says so and sends nothing.`
	paying := addPaying(cmd)
	withPayer(cmd, func(ctx context.Context, p payer, paths []string) error {
		order, err := wallet.ReadOrder(paths[0])
		if err != nil {
			return err
		}
		for _, path := range paths[1:] {
			other, err := wallet.ReadOrder(path)
			if err != nil {
				return err
			}
			if err := order.Merge(other); err != nil {
				return fmt.Errorf("%s and %s: %w", paths[0], path, err)
			}
		}
		return p.report(p.wallet.Submit(ctx, p.cluster, order, paying.begin()...))
	})
	return paying.withExitCodes(always)
}
