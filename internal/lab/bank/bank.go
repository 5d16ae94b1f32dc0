package bank

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/wallet"
)

const (
	passphrase = "a trial"
	// repeatAfter is how long a caller waits before it repeats a call, at the next instance.
	repeatAfter = 50 * time.Millisecond
)

// A bank is a database, and the instances of a service.
type bank struct {
	*run
	name, token, credential string
	site                    protocol.Site
	database                *postgres.Group
	instances               []*instance
	answering               atomic.Int64 // the place of the instance that callers try first
	addresses               []string     // the full address of each owner
}

// An instance is a machine, with a directory for all that it keeps.
type instance struct {
	dir, address, forBanks string
	process                *local.Guest
	service                walletapiconnect.WalletServiceClient
}

func (i *instance) path() string { return filepath.Join(i.dir, "w") }

func ownerName(number int) string { return fmt.Sprintf("c%09d", number*7919%1_000_000_007) }

func (r *run) openBank(ctx context.Context, name string, site protocol.Site) (_ *bank, err error) {
	standbys := 1
	if r.Fault == loseDatabase { // or the one that is promoted would have none
		standbys = 2
	}
	b := &bank{run: r, name: name, site: site, database: postgres.Start(postgres.Program(r.cleanUp), standbys)}
	for _, server := range append([]*postgres.Server{b.database.Primary}, b.database.Standbys...) {
		r.cpu.watch("databases", server.PID())
	}
	var published []string
	for place := range r.Instances {
		i := &instance{dir: filepath.Join(r.Dir, fmt.Sprint(name, place)), address: fmt.Sprint("127.0.0.1:", r.cluster.SparePort()), forBanks: fmt.Sprint("127.0.0.1:", r.cluster.SparePort())}
		far, err := r.distance(i.forBanks, r.Network.RoundTrip(0, 1))
		if err := cmp.Or(err, os.Mkdir(i.dir, 0o700)); err != nil {
			return nil, err
		}
		b.instances, published = append(b.instances, i), append(published, far)
	}
	if b.credential, err = r.admit(ctx, name, published...); err != nil {
		return nil, err
	}
	if err := cmp.Or(r.cluster.AwaitMap(ctx), b.createWallet(ctx)); err != nil {
		return nil, err
	}
	for _, i := range b.instances {
		if err := b.serve(ctx, i); err != nil {
			return nil, err
		}
	}
	return b, b.addOwners(ctx)
}

// createWallet leaves each instance a file whose log is in the database.
func (b *bank) createWallet(ctx context.Context) error {
	first, genesis := b.instances[0], b.cluster.Config.Genesis
	store, err := wallet.Create(first.path(), wallet.NewPhrase(), genesis.Network, genesis.Issuer(), wallet.Options{Passphrase: passphrase})
	if err != nil {
		return err
	}
	b.token, err = store.Grant(wallet.Caller{Name: "lab", Role: wallet.RolePay, CallsPerSecond: 1_000_000})
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	if err := b.command(ctx, first, "database", b.database.Address()); err != nil {
		return err
	}
	file, err := os.ReadFile(first.path())
	for _, other := range b.instances[1:] {
		err = cmp.Or(err, os.WriteFile(other.path(), file, 0o600))
	}
	return err
}

func (i *instance) environment() []string {
	return []string{"KESTREL_WALLET_PASSPHRASE=" + passphrase, "XDG_CACHE_HOME=" + i.dir}
}

func (b *bank) clusterFlags() []string {
	return []string{"--cluster", b.cluster.Config.Path(), "--credential", b.credential, "--site", b.site.String()}
}

// command runs "kestrel wallet" on an instance's machine.
func (b *bank) command(ctx context.Context, i *instance, args ...string) error {
	var said bytes.Buffer
	process, err := b.cluster.StartGuest(ctx, &said, &said, i.environment(), slices.Concat([]string{"wallet"}, args, []string{"--wallet", i.path()})...)
	if err == nil {
		err = process.Wait()
	}
	if err != nil {
		return fmt.Errorf("kestrel wallet %s at %s: %w: %s", args[0], b.name, err, strings.TrimSpace(said.String()))
	}
	return nil
}

// A firstWords closes a channel when a process first says anything.
type firstWords struct {
	said chan struct{}
	once atomic.Bool
}

func (f *firstWords) Write(p []byte) (int, error) {
	if !f.once.Swap(true) {
		close(f.said)
	}
	return len(p), nil
}

// serve returns once the instance serves or stands by.
func (b *bank) serve(ctx context.Context, i *instance) error {
	log, err := os.Create(filepath.Join(b.Dir, "logs", filepath.Base(i.dir)+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	out, args := &firstWords{said: make(chan struct{})}, []string{"wallet", "serve", "--wallet", i.path(), "--listen", i.address, "--receipts-listen", i.forBanks}
	if i.process, err = b.cluster.StartGuest(ctx, out, log, i.environment(), append(args, b.clusterFlags()...)...); err != nil {
		return err
	}
	b.cleanUp(i.process.Kill)
	b.cpu.watch(b.name, i.process.PID())
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	b.cleanUp(transport.CloseIdleConnections)
	i.service = walletapiconnect.NewWalletServiceClient(bearer{transport, b.token}, "http://"+i.address, connect.WithAcceptCompression("gzip", nil, nil))
	exited := make(chan error, 1)
	go func() { exited <- i.process.Wait() }()
	select {
	case <-out.said:
		return nil
	case err := <-exited:
		return fmt.Errorf("the service did not start, and %s says why: %w", log.Name(), err)
	}
}

type bearer struct {
	transport http.RoundTripper
	token     string
}

func (b bearer) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Authorization", "Bearer "+b.token)
	return b.transport.RoundTrip(r)
}

type service = walletapiconnect.WalletServiceClient

// call repeats a call until its answer is final, as docs/service.md says, and goes on to the next instance after each failure.
func call[In, Out any](ctx context.Context, b *bank, method func(service, context.Context, *connect.Request[In]) (*connect.Response[Out], error), in *In) (*Out, error) {
	for wait := repeatAfter; ; {
		place := b.answering.Load()
		out, err := method(b.instances[place].service, ctx, connect.NewRequest(in))
		if err == nil {
			return out.Msg, nil
		}
		switch code := connect.CodeOf(err); {
		case code == connect.CodeResourceExhausted:
			wait = min(2*wait, time.Second)
		case !connect.IsWireError(err), code == connect.CodeUnavailable, code == connect.CodeDeadlineExceeded:
			b.answering.CompareAndSwap(place, (place+1)%int64(len(b.instances)))
		default:
			return nil, fmt.Errorf("%T at %s: %w", in, b.name, err)
		}
		if !sleep.For(ctx, wait) {
			return nil, fmt.Errorf("%T at %s: %w, after: %v", in, b.name, ctx.Err(), err)
		}
	}
}

// writer finds the instance that answers.
func (b *bank) writer(ctx context.Context) (*instance, error) {
	for ctx.Err() == nil {
		for _, i := range b.instances {
			if _, err := i.service.GetOwner(ctx, connect.NewRequest(&walletapi.GetOwnerRequest{Owner: wallet.DefaultOwner})); err == nil {
				return i, nil
			}
		}
		sleep.For(ctx, repeatAfter)
	}
	return nil, ctx.Err()
}

func (b *bank) addOwners(ctx context.Context) error {
	for len(b.addresses) < b.Owners {
		in := new(walletapi.AddOwnersRequest)
		for number := len(b.addresses); number < b.Owners && len(in.Names) < wallet.MaxLines; number++ {
			in.Names = append(in.Names, ownerName(number))
		}
		out, err := call(ctx, b, service.AddOwners, in)
		if err != nil {
			return err
		}
		for _, owner := range out.Owners {
			b.addresses = append(b.addresses, owner.FullAddress)
		}
	}
	return nil
}
