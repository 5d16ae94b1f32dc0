//go:build long && timed

package wallets

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/internal/lab/postgres"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/wallet"
)

// A machine has one instance of a bank's service, with a directory for all that it keeps.
type machine struct {
	bank
	serves atomic.Bool
}

func (m *machine) kestrel(role string, args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], append(args, "--wallet", m.path)...)
	cmd.Env, cmd.Stderr = append(os.Environ(), role+"=1", "XDG_CACHE_HOME="+filepath.Dir(m.path)), os.Stderr
	return cmd
}

func (m *machine) run(input string, args ...string) {
	cmd := m.kestrel(commandVariable, args...)
	cmd.Stdin = strings.NewReader(input)
	check(cmd.Run())
}

// serve returns once the instance serves or stands by.
func (m *machine) serve() {
	m.process = m.kestrel(serviceVariable, "wallet", "serve", "--cluster", m.Config.Path(), "--listen", m.address)
	must(m.process.StdinPipe())
	lines := bufio.NewScanner(must(m.process.StdoutPipe()))
	check(m.process.Start())
	read := func() bool {
		more := lines.Scan()
		m.serves.Store(strings.HasPrefix(lines.Text(), "Serving"))
		return more
	}
	if !read() {
		panic("the service did not start")
	}
	go func() {
		for read() {
		}
	}()
}

func (m *machine) signal(name string) {
	check(exec.Command("kill", name, fmt.Sprint(m.process.Process.Pid)).Run())
}

// A site is a bank's machines. A call goes to any, as behind a load balancer that knows nothing.
type site struct {
	machines [2]atomic.Pointer[machine]
}

func callAny[Out, In any](ctx context.Context, s *site, name string, in *In) *Out {
	for ; ; time.Sleep(20 * time.Millisecond) {
		once, cancel := context.WithTimeout(ctx, 2*time.Second)
		out, err := callOnce[Out](once, &s.machines[rand.N(len(s.machines))].Load().bank, name, in)
		cancel()
		code := connect.CodeOf(err)
		if err == nil {
			return out
		} else if ctx.Err() != nil || connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			panic(fmt.Errorf("%s: %w", name, err))
		}
	}
}

func (s *site) writer() int {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if first := s.machines[0].Load().serves.Load(); first != s.machines[1].Load().serves.Load() {
			return map[bool]int{true: 0, false: 1}[first]
		}
	}
}

// Customers buy from each other while the bank loses machines with all their disks, and its database's primary.
// In the end each must hold what the callers were told, and what the feed and the cluster say.
func TestABankOnADatabaseOutlivesItsMachines(t *testing.T) {
	const owners, callers, bound = 300, 100, 5 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	database := postgres.Start(t, 2)
	b := start(t, wan.None).newBank(t, owners, owners)
	told := make(map[string]int64)
	store := must(wallet.Open(b.path, wallet.Options{}))
	for _, o := range must(store.Balances("")) {
		told[o.Name] = int64(o.Spendable)
	}
	check(store.Close())

	var s site
	newMachine := func() *machine {
		m := &machine{bank: *b}
		m.path, m.address = filepath.Join(must(os.MkdirTemp("", "bank")), "w"), fmt.Sprint("127.0.0.1:", b.SparePort())
		t.Cleanup(func() { m.stop(os.Kill); os.RemoveAll(filepath.Dir(m.path)) })
		m.run(b.phrase, "wallet", "restore", "--database", database.Address(), "--no-passphrase")
		return m
	}
	add := func(place int) {
		m := newMachine()
		m.serve()
		s.machines[place].Store(m)
	}
	destroy := func(place int) {
		m := s.machines[place].Load()
		m.stop(os.Kill)
		check(os.RemoveAll(filepath.Dir(m.path)))
	}
	first := &machine{bank: *b}
	t.Cleanup(func() { first.stop(os.Kill) })
	first.run("", "wallet", "database", database.Address())
	first.serve()
	s.machines[0].Store(first)
	add(1)

	var mu sync.Mutex
	var ending atomic.Bool
	var sales, repeats atomic.Int64
	var lastBegan time.Time // of the sales that have ended
	var running sync.WaitGroup
	sell := func(key string, from, to int, amount uint64) {
		began := time.Now()
		uri := callAny[walletapi.MakeRequestResponse](ctx, &s, "MakeRequest", &walletapi.MakeRequestRequest{Owner: customer(to), Reference: key, Amount: amount}).Request.Uri
		paid := callAny[walletapi.PayResponse](ctx, &s, "Pay", &walletapi.PayRequest{Owner: customer(from), Key: key, Request: uri}).Payment
		taken := callAny[walletapi.ReceiveResponse](ctx, &s, "Receive", &walletapi.ReceiveRequest{Owner: customer(to), Key: "in " + key, Receipt: paid.Receipt})
		if paid.State != walletapi.State_STATE_CONFIRMED || taken.Verdict != walletapi.Verdict_VERDICT_ACCEPTED {
			t.Errorf("a sale gave %v and %v", paid, taken)
		} else if paid.Repeated {
			repeats.Add(1)
		}
		mu.Lock()
		defer mu.Unlock()
		told[customer(from)] -= int64(amount)
		if told[customer(to)] += int64(amount); began.After(lastBegan) {
			lastBegan = began
		}
	}
	trade := func() {
		pair := rand.Perm(owners)
		sell(fmt.Sprint(sales.Add(1)), pair[0], pair[1], 1+rand.N[uint64](500))
	}
	for range callers {
		running.Go(func() {
			for !ending.Load() {
				trade()
			}
		})
	}
	running.Go(func() { // so that new sales begin while all the others are held up
		for ; !ending.Load(); time.Sleep(100 * time.Millisecond) {
			running.Go(trade)
		}
	})
	// strike causes a fault, and times it until a whole sale has been made after it.
	strike := func(name string, fault func()) {
		for before := sales.Load(); sales.Load() < before+3*callers; {
			time.Sleep(10 * time.Millisecond)
		}
		began := time.Now()
		fault()
		for over, resumed := time.Now(), false; !resumed; time.Sleep(10 * time.Millisecond) {
			mu.Lock()
			resumed = lastBegan.After(over)
			mu.Unlock()
		}
		if t.Logf("%s: sales resumed after %v", name, time.Since(began).Round(time.Millisecond)); time.Since(began) > bound {
			t.Errorf("that is over %v", bound)
		}
	}

	lost := s.writer()
	strike("the writer's machine is lost", func() { destroy(lost) })
	add(lost)
	paused := s.machines[s.writer()].Load()
	strike("the writer is paused", func() { paused.signal("-STOP") })
	strike("it wakes", func() { paused.signal("-CONT") })
	strike("the database's primary is lost", func() { database.Primary.Freeze(); database.FailOver() })
	lost = s.writer()
	strike("the writer is told to stop", func() { s.machines[lost].Load().signal("-INT") })
	destroy(lost)
	destroy(1 - lost)
	add(0) // with every machine lost, from the phrase and the database alone
	add(1)
	strike("nothing more", func() {})
	ending.Store(true)
	running.Wait()

	fed := make(map[string]int64)
	for out := new(walletapi.FeedResponse); out.Cursor == "" || len(out.Lines) > 0; {
		out = callAny[walletapi.FeedResponse](ctx, &s, "Feed", &walletapi.FeedRequest{Cursor: out.Cursor, Limit: 2000})
		for _, l := range out.Lines {
			fed[l.Owner] += int64(l.PaidIn - l.PaidOut)
		}
	}
	destroy(0)
	destroy(1)
	store, total := must(wallet.Open(newMachine().path, wallet.Options{})), uint64(0)
	defer store.Close()
	check(store.CheckAll(ctx, b.c))
	for _, o := range must(store.Balances("")) {
		if total += o.Spendable; int64(o.Spendable) != told[o.Name] || told[o.Name] != fed[o.Name] || o.Reserved+o.Missing > 0 {
			t.Errorf("%s has %+v; its callers were told %d, and the feed says %d", o.Name, o.Balance, told[o.Name], fed[o.Name])
		}
	}
	if t.Logf("%d sales, and %d payments that a fault had left unanswered", sales.Load(), repeats.Load()); total != b.funded || repeats.Load() == 0 {
		t.Errorf("the owners began with %d and have %d, or no fault met a payment", b.funded, total)
	}
}
