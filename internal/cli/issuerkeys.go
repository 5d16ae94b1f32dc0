package cli

import (
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	keyPassphraseVariable = "KESTREL_KEY_PASSPHRASE"
	lockedKeyType         = "KESTREL ENCRYPTED KEY"
)

// readHolderKey reads a key file, and asks for its passphrase if it has one.
func readHolderKey(cmd *cobra.Command, path string) (money.PrivateKey, error) {
	text, _ := pki.ReadSecret(path)
	block, _ := pem.Decode(text)
	if block == nil || block.Type != lockedKeyType {
		return pki.ReadSigningKey(path)
	}
	passphrase, err := readPassphrase(cmd, keyPassphraseVariable, "The passphrase of "+path+": ")
	if err != nil {
		return money.PrivateKey{}, err
	}
	key, err := wallet.UnlockKey(block.Bytes, passphrase)
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func keygenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keygen FILE", Short: "Make one holder's key, and print the public half for kestrel init", Args: takes(1)}
	// This keeps a stolen file from signing. It is off because scripts make keys with no terminal. Use it for any real key. See journal/bank-service.md.
	encrypt := cmd.Flags().Bool("encrypt", false, "encrypt the file under a passphrase, which is read from $"+keyPassphraseVariable+" or asked for")
	from := cmd.Flags().String("from", "", "write this file's key again, as with --encrypt, and make no new one")
	out := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) (err error) {
		key, passphrase := money.GenerateKey(), ""
		if cmd.Flags().Changed("from") {
			key, err = readHolderKey(cmd, *from)
		}
		if err == nil && *encrypt {
			passphrase, err = readNewPassphrase(cmd, keyPassphraseVariable)
		}
		if err == nil && *encrypt {
			err = pki.WriteSecret(args[0], pem.EncodeToMemory(&pem.Block{Type: lockedKeyType, Bytes: wallet.LockKey(key, passphrase)}))
		} else if err == nil {
			err = pki.WriteSigningKey(args[0], key)
		}
		if err != nil {
			return err
		}
		return out.print(map[string]any{"key_file": args[0], "public_key": key.Public()}, "%s", key.Public())
	}
	return cmd
}

func publicKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "public-key FILE", Short: "Print the public half of a holder's key", Args: takes(1)}
	out := addPrinter(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		key, err := readHolderKey(cmd, args[0])
		if err != nil {
			return err
		}
		return out.print(map[string]any{"key_file": args[0], "public_key": key.Public()}, "%s", key.Public())
	}
	return cmd
}

// signOutside has a program sign. It gets the public key as its argument, reads a message in hexadecimal from each line, and writes a signature for each likewise.
func signOutside(cmd *cobra.Command, order *wallet.Order, program, publicKey string) error {
	var key money.PublicKey
	if err := key.UnmarshalText([]byte(pastedID(publicKey))); err != nil {
		return err
	}
	return order.SignWith(key, func(ids []money.ID) ([]byte, error) {
		var messages strings.Builder
		for _, id := range ids {
			fmt.Fprintln(&messages, id)
		}
		signer := exec.CommandContext(cmd.Context(), program, key.String())
		signer.Stdin, signer.Stderr = strings.NewReader(messages.String()), cmd.ErrOrStderr()
		said, err := signer.Output()
		signatures, unread := hex.DecodeString(wallet.CleanWord(string(said)))
		if err := errors.Join(err, unread); err != nil {
			return nil, fmt.Errorf("the signer %s failed, and nothing was signed: %w", program, err)
		}
		return signatures, nil
	})
}
