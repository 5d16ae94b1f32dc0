package cli

import (
	"github.com/spf13/cobra"

	"kestrel.example/kestrel/wallet"
)

func addOneServerFlag(cmd *cobra.Command) *wallet.Database {
	d := new(wallet.Database)
	// [wallet.Database] says what this gains, why it is off, and when to use it.
	cmd.Flags().BoolVar(&d.OneServer, "one-server", false, "accept a database with no synchronous standby, so that one lost machine loses money, which only a trial should do")
	return d
}

func databaseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "database ADDRESS", Short: "Move the wallet's log into PostgreSQL, or say where that database has moved to", Args: takes(1)}
	cmd.Long = cmd.Short + `.
The database takes the mirror's place, and lets other machines stand by. The address
is like postgres://USER@HOST,HOST,HOST/NAME, and the file remembers it. Stop the
service first. docs/bank.md is the guide.`
	path, out, d := addWalletFlag(cmd), addPrinter(cmd), addOneServerFlag(cmd)
	// This saves a wallet whose database is lost or has gone back. It is off because an older file would lose what came after it.
	// Use it with the latest file, once every instance has stopped. See journal/log-in-postgresql.md.
	refill := cmd.Flags().Bool("refill", false, "begin the log again from this file, which must be the latest, since its database is lost or has been put back")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		move := wallet.MoveToDatabase
		if d.Address = args[0]; *refill {
			move = wallet.RefillDatabase
		}
		_, err := withPassphrase(cmd, func(passphrase string) (struct{}, error) {
			return struct{}{}, move(cmd.Context(), *path, passphrase, *d)
		})
		if err != nil {
			return err
		}
		return out.print(map[string]any{"wallet": *path}, "The log of %s is in that database.", *path)
	}
	return cmd
}
