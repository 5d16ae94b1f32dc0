package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/dial"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/service"
	"kestrel.example/kestrel/wallet"
)

// serviceGCPercent trades a few hundred megabytes at the peak for less of the collector's time, unless $GOGC is set.
const serviceGCPercent = 400

const serveHelp = `The files of --tls-cert and --tls-key can be renewed while it runs. GET /metrics gives
kestrel_wallet_call_seconds, kestrel_wallet_calls_open, kestrel_wallet_receipts_waiting
and kestrel_wallet_receipt_posts_total.`

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve", Short: "Serve the wallet file to a bank's programs, in JSON over HTTP and in gRPC", Args: cobra.NoArgs}
	cmd.Long = cmd.Short + ".\nEach caller needs a token from \"kestrel wallet grant\". The other commands go on\nworking meanwhile. docs/service.md is the guide.\nIf the wallet has a database and another writer, it stands by to take over.\n\n" + serveHelp + "\n\n" + passphraseHelp
	path, provider, flags := addWalletFlag(cmd), addCaller(cmd, protocol.Provider, paymentTimeout), cmd.Flags()
	address := flags.String("listen", "127.0.0.1:7300", "where to listen; any address but loopback needs TLS")
	certificate, key := flags.String("tls-cert", "", "the service's certificate chain, in PEM"), flags.String("tls-key", "", "its private key, in PEM")
	// This hands receipts to payees' banks. It is off because a request, which anyone can write, names the host to call.
	// Use it for the banks that have given you a token. See journal/bank-service.md.
	hostsPath := flags.String("deliver-to", "", `a file of the hosts to which receipts may be posted, each on a line such as "https://bank.example TOKEN"`)
	// This lets other providers deliver receipts here. It is off because it opens a port to them, which the operator must publish.
	// Use it at any bank whose customers are paid from other banks. See journal/delivery.md.
	forBanks := flags.String("receipts-listen", "", "where to take receipts from other providers, such as :7301; have the operator publish it in the directory")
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
		i := instance{cmd: cmd, path: *path, address: *address, forBanks: *forBanks, scheme: scheme, provider: provider, Options: options}
		return i.run()
	}
	return cmd
}

// An instance is one process of the service. With a database it is by turns the writer and a standby.
type instance struct {
	service.Options
	cmd                   *cobra.Command
	path, address, scheme string
	forBanks              string
	provider              *caller
	connected             *client.Client
}

func (i *instance) run() error {
	defer func() {
		if i.connected != nil {
			i.connected.Close()
		}
	}()
	_, err := withPassphrase(i.cmd, func(passphrase string) (_ struct{}, err error) {
		for err = i.serve(passphrase); errors.Is(err, wallet.ErrDeposed); err = i.serve(passphrase) {
			i.Log.Warn("serving has stopped", "error", err)
		}
		return struct{}{}, err
	})
	return err
}

func (i *instance) serve(passphrase string) (err error) {
	if i.Store, err = i.takeOver(passphrase); err == errStandbyStopped {
		return nil
	} else if err != nil {
		return err
	}
	defer i.Store.Close()
	listener, err := i.connectAndListen()
	if err != nil {
		return err
	}
	i.Cluster, i.Directory = i.connected, i.connected
	fmt.Fprintf(i.cmd.OutOrStdout(), "Serving %s at %s://%s\n", i.path, i.scheme, listener.Addr())
	return service.Run(i.cmd.Context(), listener, i.Options)
}

func (i *instance) connectAndListen() (_ net.Listener, err error) {
	if i.connected == nil {
		if i.Credential, err = i.provider.loadCredential(); err != nil {
			return nil, err
		}
		if i.connected, err = i.provider.connect(dial.Once(i.cmd.Context())); err != nil { // while it waited, no other command could use the file
			return nil, err
		}
	}
	listener, err := service.Listen(i.address, i.TLS != nil)
	if err == nil && i.forBanks != "" {
		if i.FromBanks, err = net.Listen("tcp", i.forBanks); err != nil {
			return nil, errors.Join(fmt.Errorf("--receipts-listen: %w", err), listener.Close())
		}
	}
	return listener, err
}

// takeOver opens the store. A standby first connects and listens, so that a slip in either shows before it is needed.
func (i *instance) takeOver(passphrase string) (*wallet.Store, error) {
	var refusing sync.WaitGroup
	defer refusing.Wait()
	ctx, cancel := context.WithCancelCause(i.cmd.Context())
	defer cancel(nil)
	var said string
	s, err := followStore(ctx, i.cmd, i.path, wallet.Options{Passphrase: passphrase}, func(why error) {
		if said == "" {
			listener, err := i.connectAndListen()
			if err != nil {
				cancel(err)
				return
			} else if i.FromBanks != nil { // so that other banks go on to the writer's
				i.FromBanks.Close()
			}
			fmt.Fprintf(i.cmd.OutOrStdout(), "Standing by for %s at %s://%s\n", i.path, i.scheme, listener.Addr())
			refusing.Go(func() { cancel(service.StandBy(ctx, listener, i.TLS, i.Log)) })
		}
		if why.Error() != said {
			said = why.Error()
			i.Log.Info("standing by", "because", said)
		}
	})
	if err != nil && said != "" && i.cmd.Context().Err() != nil {
		return nil, errStandbyStopped
	}
	return s, err
}

var errStandbyStopped = errors.New("the standby was told to stop")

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
		if untold := provider.tellCluster(cmd.Context(), s); untold != nil {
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
