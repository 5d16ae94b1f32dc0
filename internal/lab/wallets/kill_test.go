package wallets

import (
	"bufio"
	"context"
	crypto "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var kills = flag.Int("kills", 100, "how many times to kill a wallet's process")

const (
	victimVariable = "KESTREL_WALLET_VICTIM"
	killsPerStore  = 25
	longestLife    = 200 * time.Millisecond
	// answersInALife is somewhat fewer than a quiet machine's cluster gives the process in its longest life.
	answersInALife = 25
	// stuckAfter is when a process that has not had its answers counts as hung.
	stuckAfter = time.Minute
)

var owners = []string{"ann", "bob", "shop"}

type tally struct{ kills, leftPending, filesHarmed, confirmed, merges atomic.Int64 }

type victim struct {
	*rig
	seen                 *tally
	path, mirror, phrase string
	said                 map[string]bool // every line that the process has printed, in any life
	byTheClock           bool            // its lives wait for no answers, so a wallet that has become slower gets less done
}

func (v victim) run(ctx context.Context) error {
	s := must(wallet.Create(v.path, v.phrase, v.c.Info().Network, v.c.Info().Issuer, wallet.Options{Mirror: v.mirror}))
	var funded uint64
	for _, name := range owners {
		funded += v.fund(must(s.AddWallet(name)), 400, 1000) // enough coins to be merged
	}
	check(s.Close())

	backup := must(os.ReadFile(v.path))
	for range killsPerStore {
		if err := v.liveAndDie(); err != nil {
			return err
		}
		switch harm := rand.N(10); {
		case harm == 0:
			backup = must(os.ReadFile(v.path))
		case harm == 1 && v.mirror != "":
			check(os.WriteFile(v.path, backup, 0o600))
			v.seen.filesHarmed.Add(1)
		case harm == 2 && v.mirror != "":
			check(os.Remove(v.path))
			check(must(wallet.Restore(v.path, v.phrase, wallet.Options{Mirror: v.mirror})).Close())
			v.seen.filesHarmed.Add(1)
		}
	}
	return v.judge(ctx, funded)
}

// liveAndDie runs the process until a random instant: usually while it works, and sometimes while it starts.
// A life ends once it has had its share both of the time and of the cluster's answers. So a busy machine gets as much done
// in it as a quiet one, but a wallet that needs more answers for each payment does not.
func (v victim) liveAndDie() error {
	cmd := exec.Command(os.Args[0], v.path, v.Config.Path(), v.Config.CredentialPath(protocol.Provider, cluster.DefaultName))
	var complaints strings.Builder
	cmd.Env, cmd.Stderr = append(os.Environ(), victimVariable+"=1", "GOMAXPROCS=2"), &complaints
	must(cmd.StdinPipe()) // the process ends when this closes, should the test die first
	lines := bufio.NewScanner(must(cmd.StdoutPipe()))
	check(cmd.Start())
	life, answers, answered := rand.N(longestLife/10), 0, make(chan struct{})
	if rand.N(10) > 0 && lines.Scan() { // it is ready
		life = rand.N(longestLife)
		answers = int(answersInALife * life / longestLife)
	}
	if answers == 0 || v.byTheClock {
		answers = 0
		close(answered)
	}
	time.AfterFunc(life, func() {
		select {
		case <-answered:
		case <-time.After(stuckAfter):
		}
		cmd.Process.Kill()
	})
	var err error
	for lines.Scan() {
		switch line := lines.Text(); {
		case line == "ready":
		case line == "answered":
			if answers--; answers == 0 { // the kill must not always come just after an answer
				time.AfterFunc(rand.N(longestLife/10), func() { close(answered) })
			}
		case line == "found a payment pending":
			v.seen.leftPending.Add(1)
		case v.said[line]:
			err = fmt.Errorf("twice it %s", line)
		default:
			v.said[line] = true
		}
	}
	if cmd.Wait(); cmd.ProcessState.Exited() {
		return fmt.Errorf("the process ended by itself:\n%s", &complaints)
	}
	if answers > 0 {
		return fmt.Errorf("the process still lacked %d answers after %v", answers, stuckAfter)
	}
	v.seen.kills.Add(1)
	return err
}

func (v victim) judge(ctx context.Context, funded uint64) error {
	s := must(wallet.Open(v.path, wallet.Options{}))
	defer s.Close()
	m := newMarket(s, v.c, func(line string) {
		if v.said[line] {
			panic("twice it " + line)
		}
	})
	if err := m.recover(ctx); err != nil {
		return err
	}
	var total uint64
	for name, w := range m.wallets {
		for _, p := range must(w.Payments()) {
			if !p.Result.Confirmed() {
				return fmt.Errorf("a payment of %s was %s", name, p.Result)
			}
			if v.seen.confirmed.Add(1); len(p.Inputs) > 100 {
				v.seen.merges.Add(1)
			}
			delete(v.said, "paid "+p.ID().String())
		}
		// Spending it all shows that the balance is real.
		b := must(w.Balance())
		if p, err := w.Pay(ctx, v.c, money.GenerateKey().Owner(), b.Spendable); err != nil || !p.Result.Confirmed() || must(w.Balance()) != (wallet.Balance{}) {
			return fmt.Errorf("%s has %+v, and spending it was %s: %v", name, b, p.Result, err)
		}
		total += b.Spendable
	}
	for line := range v.said {
		reference, matched := strings.CutPrefix(line, "matched ")
		if strings.HasPrefix(line, "paid ") || matched && !must(m.wallets["shop"].Request(reference)).Paid() {
			return fmt.Errorf("it has forgotten that it %s", line)
		}
	}
	if total != funded {
		return fmt.Errorf("the owners began with %d, and have %d", funded, total)
	}
	return nil
}

// beVictim is the process that gets killed. It connects as a provider's program would.
func beVictim(path, clusterPath, credentialPath string) {
	go func() { io.Copy(io.Discard, os.Stdin); os.Exit(1) }()
	ctx, s := context.Background(), must(wallet.Open(path, wallet.Options{}))
	c := announcing{must(client.Dial(ctx, must(client.LoadConfig(clusterPath, credentialPath))))}
	m := newMarket(s, c, func(line string) { fmt.Println(line) })
	m.say("ready")
	for _, w := range m.wallets {
		if must(w.Balance()).Pending > 0 {
			m.say("found a payment pending")
			break
		}
	}
	go s.Maintain(ctx, c, func(err error) { panic(err) })
	go func() { check(m.recover(ctx)) }()
	for range 6 {
		go func() {
			for {
				check(m.trade(ctx))
			}
		}()
	}
	select {}
}

// announcing says when the cluster has answered.
type announcing struct{ *client.Client }

func (c announcing) Submit(ctx context.Context, raw []byte) (client.Result, error) {
	defer fmt.Println("answered")
	return c.Client.Submit(ctx, raw)
}

func (c announcing) Outcomes(ctx context.Context, refs ...money.Ref) ([]client.Result, error) {
	defer fmt.Println("answered")
	return c.Client.Outcomes(ctx, refs...)
}

func (c announcing) Coins(ctx context.Context, coins ...money.Coin) ([]api.CoinState, error) {
	defer fmt.Println("answered")
	return c.Client.Coins(ctx, coins...)
}

// A market is the owners of one store. It says each thing that must happen only once.
type market struct {
	wallets map[string]*wallet.Wallet
	c       wallet.Cluster
	say     func(line string)
}

func newMarket(s *wallet.Store, c wallet.Cluster, say func(string)) market {
	m := market{map[string]*wallet.Wallet{}, c, say}
	for _, name := range owners {
		m.wallets[name] = must(s.Wallet(name))
	}
	return m
}

// trade has one owner pay another, or pay a request of the shop's.
func (m market) trade(ctx context.Context) (err error) {
	order, amount := rand.Perm(len(owners)), 1+rand.N[uint64](500)
	payer, payee := m.wallets[owners[order[0]]], m.wallets[owners[order[1]]]
	var p wallet.Payment
	if payee == m.wallets["shop"] {
		p, err = payer.PayRequest(ctx, m.c, must(payee.NewRequest(crypto.Text(), amount, time.Now().Add(time.Hour))))
	} else {
		p, err = payer.Pay(ctx, m.c, payee.Address(), amount)
	}
	if err != nil && strings.Contains(err.Error(), "cannot spend") { // an earlier life's merge holds its coins
		time.Sleep(time.Millisecond)
		return nil
	} else if err != nil || !p.Result.Confirmed() {
		return fmt.Errorf("a payment was %s: %v", p.Result, err)
	}
	m.say("paid " + p.ID().String())
	return m.deliver(ctx, p)
}

// recover finishes what earlier lives began, and shows every receipt again.
func (m market) recover(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, w := range m.wallets {
		if err := w.Resume(ctx, m.c); err != nil {
			return err
		}
		for _, p := range must(w.Payments()) {
			if p.Result.Confirmed() {
				group.Go(func() error { return m.deliver(ctx, p) })
			}
		}
	}
	return group.Wait()
}

func (m market) deliver(ctx context.Context, p wallet.Payment) error {
	receipt, _ := p.Receipt()
	payee := m.wallets["shop"]
	for _, w := range m.wallets {
		if w.Address() == receipt.Coin.Owner {
			payee = w
		}
	}
	request, err := payee.Receive(ctx, m.c, receipt)
	if errors.Is(err, wallet.ErrReceived) {
		return nil
	} else if err != nil {
		return err
	}
	if m.say("received " + p.ID().String()); request.Paid() {
		m.say("matched " + request.Reference)
	}
	return nil
}
