package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/service"
	"kestrel.example/kestrel/wallet"
)

// serviceGCPercent trades a few hundred megabytes at the peak for less of the collector's time, unless $GOGC is set.
const serviceGCPercent = 400

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve", Short: "Serve the wallet file to a bank's programs, in JSON over HTTP and in gRPC", Args: cobra.NoArgs}
	cmd.Long = cmd.Short + ".\nEach caller needs a token from \"kestrel wallet grant\". The other commands go on\nworking meanwhile. docs/service.md is the guide.\n\n" + passphraseHelp
	path, provider, flags := addWalletFlag(cmd), addCaller(cmd, protocol.Provider, paymentTimeout), cmd.Flags()
	address := flags.String("listen", "127.0.0.1:7300", "where to listen; any address but loopback needs TLS")
	certificate, key := flags.String("tls-cert", "", "the service's certificate chain, in PEM"), flags.String("tls-key", "", "its private key, in PEM")
	// This hands receipts to payees' banks. It is off because a request, which anyone can write, names the host to call.
	// Use it for the banks that have given you a token. See journal/bank-service.md.
	hostsPath := flags.String("deliver-to", "", `a file of the hosts to which receipts may be posted, each on a line such as "https://bank.example TOKEN"`)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.RunE = func(*cobra.Command, []string) (err error) {
		options := service.Options{Log: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))}
		scheme := "http"
		if *certificate != "" {
			if options.TLS, err = service.LoadTLS(*certificate, *key, options.Log); err != nil {
				return err
			}
			scheme = "https"
		}
		if *hostsPath != "" {
			text, err := readText(*hostsPath)
			if err == nil {
				options.Hosts, err = service.ParseHosts(text)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", *hostsPath, err)
			}
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(serviceGCPercent)
		}
		if options.Store, err = openStore(cmd, *path, wallet.Options{}); err != nil {
			return err
		}
		defer options.Store.Close()
		connected, err := provider.connect(dial.Once(cmd.Context())) // while it waited, no other command could use the file
		if err != nil {
			return err
		}
		defer connected.Close()
		listener, err := service.Listen(*address, options.TLS != nil)
		if err != nil {
			return err
		}
		options.Cluster = connected
		fmt.Fprintf(cmd.OutOrStdout(), "Serving %s at %s://%s\n", *path, scheme, listener.Addr())
		return service.Run(cmd.Context(), listener, options)
	}
	return cmd
}

func grantCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "grant CALLER ROLE", Short: "Let a program call the service, and print its token", Args: takes(2)}
	cmd.Long = cmd.Short + `, this once. The role is one of

  pay      every call
  read     balances, statements, the feed, the metrics and the health check
  watch    the metrics and the health check
  deliver  handing in receipts, as another bank's service does`
	perSecond := cmd.Flags().Int("calls-per-second", wallet.DefaultCallsPerSecond, "the caller's limit")
	return withStore(cmd, func(s walletFile, out *printer, args []string) error {
		token, err := s.Grant(wallet.Caller{Name: args[0], Role: wallet.Role(args[1]), CallsPerSecond: *perSecond})
		if err != nil {
			return err
		}
		return out.print(map[string]any{"caller": args[0], "token": token}, "%s", token)
	})
}

func revokeCallerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke CALLER", Short: "Refuse a caller's token from now on", Args: takes(1)}
	provider := addCaller(cmd, protocol.Provider, sideTimeout)
	return withStore(cmd, func(s walletFile, out *printer, args []string) error {
		if err := s.Revoke(args[0]); err != nil {
			return err
		}
		var untold error
		switch s := s.(type) {
		case ownStore:
			untold = provider.call(dial.Once(cmd.Context()), func(ctx context.Context, c *client.Client) error { return s.SendOwedMarks(ctx, c) })
		case *wallet.Remote:
			untold = s.SendOwedMarks(cmd.Context())
		}
		if untold != nil {
			cmd.PrintErrf("An old copy of the file cannot learn of this until a service has run and reached the cluster, which has not been told: %v\n", untold)
		}
		return out.print(map[string]any{"revoked": args[0]}, "Revoked %s.", args[0])
	})
}

func callersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "callers", Short: "List the programs that may call the service", Args: cobra.NoArgs}
	printBook := addBook(cmd)
	return withStore(cmd, func(s walletFile, out *printer, _ []string) error {
		callers, err := s.Callers()
		b := book{columns: []string{"name", "role", "calls_per_second"}}
		for _, c := range callers {
			b.rows = append(b.rows, []any{c.Name, c.Role, c.CallsPerSecond})
		}
		return printBook(out, b, err)
	})
}
