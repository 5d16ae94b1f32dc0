package wallets

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var (
	customers   = flag.Int("customers", 1_000_000, "how many owners the bank has")
	payrolls    = flag.String("payrolls", "20000,200000", "how many lines each payroll has")
	serviceCPUs = flag.String("service-cpus", "", "the cores of the service, as for taskset")
	codec       = flag.String("codec", "", "grpc or json, for every call; or else each takes one at random")
	connections = flag.Int("connections", 16, "how many connections the callers share")
	overload    = flag.Int("overload", 0, "payments a second for a spell in which refused calls are not repeated, if any")
)

const serviceVariable = "KESTREL_WALLET_SERVICE"

func beService() {
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(1) }()
	cli.Kestrel()
	os.Exit(0)
}

// A bank is a wallet file, and the process that serves it.
type bank struct {
	*rig
	path, phrase, token, address string
	addresses                    []money.Owner // of the owners that have real coins
	funded                       uint64
	process                      *exec.Cmd
	clients                      []*http.Client
}

func customer(i int) string { return fmt.Sprintf("c%09d", i*7919%1_000_000_007) }

// trusting saves a bank's funding from asking about each coin.
type trusting struct{ *client.Client }

func (trusting) Coins(_ context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	return slices.Repeat([]api.CoinState{api.CoinState_COIN_STATE_UNSPENT}, len(coins)), nil
}

// newBank gives each owner one coin. Only the first so many get one that exists, and the others must not pay.
func (r *rig) newBank(t testing.TB, owners, real int) *bank {
	const each = 1_000_000
	dir, info := must(os.MkdirTemp("", "bank")), r.c.Info() // a socket's path must be short
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Setenv("XDG_CACHE_HOME", dir)
	b := &bank{rig: r, path: filepath.Join(dir, "w"), phrase: wallet.NewPhrase(), address: fmt.Sprint("127.0.0.1:", r.SparePort())}
	s := must(wallet.Create(b.path, b.phrase, info.Network, info.Issuer, wallet.Options{}))
	b.token = must(s.Grant(wallet.Caller{Name: "test", Role: wallet.RolePay, CallsPerSecond: 1_000_000}))
	check(os.WriteFile(b.path+".hosts", fmt.Appendf(nil, "http://%s %s\n", b.address, b.token), 0o600))
	wallets, receipts := make([]*wallet.Wallet, owners), make([]wallet.Receipt, owners)
	names := make([]string, owners)
	for i := range names {
		names[i] = customer(i)
	}
	door := httptest.NewServer(s.Handler(r.c, wallet.ServiceOptions{})) // which adds many owners at once
	for some := range slices.Chunk(names, wallet.MaxLines) {
		must(walletapiconnect.NewWalletServiceClient(door.Client(), door.URL).AddOwners(t.Context(), connect.NewRequest(&walletapi.AddOwnersRequest{Names: some})))
	}
	door.Close()
	inParallel(owners, 64, func(i int) {
		wallets[i] = must(s.Wallet(names[i]))
		ref := money.Ref{Expiry: info.Expiry(), Digest: money.Digest(wallets[i].Address().Keys()[0])}
		receipts[i] = wallet.Receipt{Ref: ref, Coin: money.Coin{Payment: ref.ID(info.Network), Output: money.Output{Owner: wallets[i].Address(), Value: each}}}
	})
	// Mints settle one after another, so one mint makes coins that transfers then split side by side.
	splitter, shares := money.GenerateKey(), slices.Collect(slices.Chunk(receipts[:real], money.MaxOutputs-1))
	mint := money.Payment{Kind: money.Mint, Amount: each * uint64(real), Inputs: []money.Coin{r.authority}, Outputs: []money.Output{r.authority.Output}}
	for _, share := range shares {
		mint.Outputs = append(mint.Outputs, money.Output{Owner: splitter.Owner(), Value: each * uint64(len(share))})
	}
	minted := r.settle(mint, must(r.Config.TrialIssuerKeys())...)
	r.authority, b.funded = minted[0].Coin, mint.Amount
	inParallel(len(shares), 32, func(i int) {
		split := money.Payment{Inputs: []money.Coin{minted[1+i].Coin}}
		for _, receipt := range shares[i] {
			split.Outputs = append(split.Outputs, receipt.Coin.Output)
		}
		copy(shares[i], r.settle(split, splitter))
	})
	for _, receipt := range receipts[:real] {
		b.addresses = append(b.addresses, receipt.Coin.Owner)
	}
	inParallel(owners, 4000, func(i int) { must(wallets[i].Receive(context.Background(), trusting{r.c}, receipts[i])) })
	b.funded += r.fund(must(s.Wallet(wallet.DefaultOwner)), 1, 1<<50)
	check(s.Close())
	for range *connections {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(true)
		b.clients = append(b.clients, &http.Client{Transport: transport})
	}
	t.Cleanup(func() { b.stop(os.Kill) })
	return b
}

func inParallel(count, atOnce int, do func(int)) {
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(count, atOnce) {
		workers.Go(func() {
			for i := int(next.Add(1)); i <= count; i = int(next.Add(1)) {
				do(i - 1)
			}
		})
	}
	workers.Wait()
}

// start returns a function that waits until the service listens, and reports whether it does.
func (b *bank) start() (listens func() bool) {
	args := []string{os.Args[0], "wallet", "serve", "--cluster", b.Config.Path(), "--wallet", b.path, "--listen", b.address, "--deliver-to", b.path + ".hosts"}
	if *serviceCPUs != "" {
		args = append([]string{"taskset", "-c", *serviceCPUs}, args...)
	}
	b.process = exec.Command(args[0], args[1:]...)
	b.process.Env, b.process.Stderr = append(os.Environ(), serviceVariable+"=1"), os.Stderr
	must(b.process.StdinPipe()) // the process ends when this closes, should the test die first
	lines := bufio.NewScanner(must(b.process.StdoutPipe()))
	check(b.process.Start())
	return lines.Scan
}

func (b *bank) stop(signal os.Signal) {
	if b.process != nil && b.process.ProcessState == nil {
		b.process.Process.Signal(signal)
		b.process.Wait()
	}
}

// callOnce uses gRPC or JSON at random, unless -codec names one.
func callOnce[Out, In any](ctx context.Context, b *bank, name string, in *In) (*Out, error) {
	option := connect.WithGRPC()
	if *codec == "json" || *codec == "" && rand.N(2) == 0 {
		option = connect.WithProtoJSON()
	}
	service := connect.NewClient[In, Out](b.clients[rand.N(len(b.clients))], "http://"+b.address+"/"+walletapiconnect.WalletServiceName+"/"+name, option)
	request := connect.NewRequest(in)
	request.Header().Set("Authorization", "Bearer "+b.token)
	out, err := service.CallUnary(ctx, request)
	if err != nil {
		return nil, err
	}
	return out.Msg, nil
}

// call repeats a call until its answer is final, as docs/service.md says.
func call[Out, In any](ctx context.Context, b *bank, name string, in *In) (*Out, error) {
	for {
		out, err := callOnce[Out](ctx, b, name, in)
		if err == nil {
			return out, nil
		}
		if code := connect.CodeOf(err); ctx.Err() != nil || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeResourceExhausted {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// offer has payments fall due at a fixed rate for -duration, each between two owners drawn at random. It returns the waits of those that
// were confirmed, of the part of them whose owner had no other under way, and of those that were refused.
func (b *bank) offer(perSecond int, pay func(*walletapi.PayRequest) (*walletapi.PayResponse, error)) (confirmed, alone, refused spread) {
	var mu sync.Mutex
	var payers sync.WaitGroup
	underWay, began := make([]atomic.Int32, len(b.addresses)), time.Now()
	for i := range int(duration.Seconds()) * perSecond {
		due, from := began.Add(time.Duration(i)*time.Second/time.Duration(perSecond)), rand.N(len(b.addresses))
		time.Sleep(time.Until(due))
		isAlone := underWay[from].Add(1) == 1
		payers.Go(func() {
			out, err := pay(&walletapi.PayRequest{Owner: customer(from), Key: fmt.Sprintf("%016x", rand.Uint64()), To: b.addresses[rand.N(len(b.addresses))].String(), Amount: 1 + rand.N[uint64](5000)})
			wait := time.Since(due)
			underWay[from].Add(-1)
			mu.Lock()
			defer mu.Unlock()
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				refused = append(refused, wait)
			} else if must(out, err).Payment.State != walletapi.State_STATE_CONFIRMED {
				panic(out.Payment)
			} else if confirmed = append(confirmed, wait); isAlone {
				alone = append(alone, wait)
			}
		})
	}
	payers.Wait()
	return confirmed, alone, refused
}

// A spread is the waits of some calls.
type spread []time.Duration

func (s spread) String() string {
	if len(s) == 0 {
		return "none"
	}
	slices.Sort(s)
	quick, _ := slices.BinarySearch(s, 2*time.Second)
	return fmt.Sprintf("%d with p50 %.3f s, p99 %.3f s, most %.3f s, %d over 2 s", len(s), s[len(s)/2].Seconds(), s[len(s)*99/100].Seconds(), s[len(s)-1].Seconds(), len(s)-quick)
}

// BenchmarkService measures the figures of journal/service-speed.md, through "kestrel wallet serve" in a process of its own. It ignores b.N.
// Single payments are run twice, and the second time two sites vanish halfway.
func BenchmarkService(t *testing.B) {
	r, ctx, count := start(t, must(wan.Named(*network))), t.Context(), int(duration.Seconds())**rate
	b := r.newBank(t, *customers, min(*customers, count))
	size := func() [2]int64 {
		return [2]int64{must(os.Stat(b.path)).Size(), must(os.Stat(wallet.DefaultMirror(b.path))).Size()}
	}
	restart := func(how string, signal os.Signal) {
		b.stop(signal)
		began := time.Now()
		b.start()()
		must(call[walletapi.GetOwnerResponse](ctx, b, "GetOwner", &walletapi.GetOwnerRequest{Owner: customer(1)}))
		fmt.Printf("%s, %d owners in %d MiB answer after %.2f s\n", how, *customers, size()[0]>>20, time.Since(began).Seconds())
	}
	singles := func(title string, halfway func()) {
		before := size()
		defer time.AfterFunc(*duration/2, halfway).Stop()
		all, alone, _ := b.offer(*rate, func(in *walletapi.PayRequest) (*walletapi.PayResponse, error) {
			return call[walletapi.PayResponse](ctx, b, "Pay", in)
		})
		fmt.Printf("%s, %d a second: %v\n  those that needed no other's change: %v\n", title, *rate, all, alone)
		b.stop(os.Kill)
		cpu, after := b.process.ProcessState.UserTime()+b.process.ProcessState.SystemTime(), size()
		fmt.Printf("  for each: %v of the service's CPU, %d bytes of the store and %d of the mirror\n", cpu/time.Duration(count), (after[0]-before[0])/int64(count), (after[1]-before[1])/int64(count))
		restart("after a kill", os.Kill)
	}
	restart("at first", os.Interrupt)
	singles("single payments", func() {})
	began := time.Now()
	lines := must(call[walletapi.StatementResponse](ctx, b, "Statement", &walletapi.StatementRequest{Owner: customer(1), From: timestamppb.New(began.AddDate(0, 0, -1))})).Lines
	fmt.Printf("a day's statement of %d lines took %v\n", len(lines), time.Since(began))
	for text := range strings.SplitSeq(*payrolls, ",") {
		in, lines := &walletapi.PayListRequest{Owner: wallet.DefaultOwner, Key: text}, 0
		must(fmt.Sscan(text, &lines))
		for i := range lines {
			in.Payees = append(in.Payees, &walletapi.Payee{To: b.addresses[i%len(b.addresses)].String(), Amount: 1 + rand.N[uint64](500_000), Reference: fmt.Sprint("wages ", text, " ", i)})
		}
		began := time.Now()
		results := must(call[walletapi.PayListResponse](ctx, b, "PayList", in)).Results
		fmt.Printf("a payroll of %d took %.1f s\n", len(results), time.Since(began).Seconds())
		coins := make([]money.Coin, lines)
		for i, result := range results {
			if coins[i] = must(wallet.ParseReceipt(result.Receipt)).Coin; coins[i].Value != in.Payees[i].Amount || coins[i].Owner.String() != in.Payees[i].To {
				t.Fatalf("line %d has the coin %v", i, coins[i])
			}
		}
		if slices.Contains(must(r.c.Coins(ctx, coins...)), api.CoinState_COIN_STATE_ABSENT) {
			t.Fatal("a coin of the payroll does not exist")
		}
	}
	restart("after the payrolls", os.Interrupt)
	if began := time.Now(); *overload > 0 {
		confirmed, _, refused := b.offer(*overload, func(in *walletapi.PayRequest) (*walletapi.PayResponse, error) {
			return callOnce[walletapi.PayResponse](ctx, b, "Pay", in)
		})
		fmt.Printf("offered %d a second, it confirmed %.0f a second: %v\n  refused: %v\n", *overload, float64(len(confirmed))/time.Since(began).Seconds(), confirmed, refused)
		restart("after the overload", os.Interrupt)
	}
	singles("while two sites vanish", func() {
		first := local.LeadersIn(r.Reports(ctx))[0].Site
		second := protocol.Site(0) //  the service's home, or else the next
		if first == second {
			second++
		}
		r.WAN.Isolate(wan.Sites(first))
		r.WAN.Isolate(wan.Sites(second))
	})
}
