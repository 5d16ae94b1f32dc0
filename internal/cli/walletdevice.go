package cli

import (
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// wordOrFile returns the text of the file that an argument names, or else the argument.
func wordOrFile(arg string) string {
	if text, err := readText(arg); err == nil {
		return text
	}
	return arg
}

// maxSignatureFileBytes is ample for a signature in any form.
const maxSignatureFileBytes = 64 << 10

// readDeviceSignature takes a signature or its file. Plain bytes may begin like UTF-16, so it tries them as they are first.
func readDeviceSignature(arg string) (money.P256Signature, error) {
	if file, err := os.Open(arg); err == nil {
		defer file.Close()
		content, err := io.ReadAll(io.LimitReader(file, maxSignatureFileBytes))
		if err != nil {
			return money.P256Signature{}, err
		}
		arg = string(content)
	}
	signature, err := wallet.ParseDeviceSignature(arg)
	if text, notUTF16 := unicode.UTF16(unicode.LittleEndian, unicode.ExpectBOM).NewDecoder().String(arg); err != nil && notUTF16 == nil {
		return wallet.ParseDeviceSignature(text)
	}
	return signature, err
}

func deviceSignCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sign ID SIGNATURE", Short: "Give a payment the signature of its owner's device, and settle it", Args: takes(2)}
	paying := &payingCommand{cmd: cmd}
	withPayer(cmd, func(ctx context.Context, p payer, args []string) error {
		var id money.ID
		if err := id.UnmarshalText([]byte(pastedID(args[0]))); err != nil {
			return err
		}
		signature, err := readDeviceSignature(args[1])
		if err != nil {
			return err
		}
		payment, err := p.wallet.Sign(ctx, p.cluster, id, signature)
		paying.reached = payment.Inputs != nil // otherwise it may still be pending
		return p.report(payment, err)
	})
	paying.withExitCodes(always).Long = cmd.Short + `.

An owner that was added with --device-key pays in two steps. "kestrel wallet pay" saves the
payment, prints its id and exits with 4. The device signs the id's 32 bytes with ECDSA and
SHA-256. SIGNATURE is that signature or its file, in DER or as 64 bytes, and may be in
hexadecimal or base 64. A payment that is not signed in time expires, and its coins come back.

It is safe to run again, and has the exit codes of "kestrel wallet pay".`
	return cmd
}
