package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	customers = 40
	deposit   = 1_000_000 // what each customer begins with
)

// A bank pays between its own customers through `kestrel wallet serve`, and records every answer. It follows docs/service.md.
// Its coins are not in the record of payments, so it has a cluster to itself.
type bank struct {
	*stage
	address, token string
	http           *http.Client
	addresses      map[string]string
}

// A bankReply has the fields that the check reads, of any call's reply.
type bankReply struct {
	Payment struct {
		State, ID, Receipt string
		Repeated           bool
	}
	Verdict, Cursor, Message string
	Owners                   []struct{ Name, Address string }
	Owner                    struct {
		Balance struct {
			Spendable int64 `json:",string"`
		}
	}
	Lines []BankLine
}

type fields map[string]any

// call repeats a call until the service has answered it, or has been refusing it for two minutes. It returns the HTTP status.
func (b *bank) call(method string, request fields) (reply bankReply, code int) {
	body, _ := json.Marshal(request)
	for from := now(); b.ctx.Err() == nil && now()-from < Moment(recoveryLimit); sleep(b.ctx, jitter(300*time.Millisecond)) {
		r, _ := http.NewRequestWithContext(b.ctx, http.MethodPost, "http://"+b.address+"/kestrel.wallet.v1.WalletService/"+method, bytes.NewReader(body))
		r.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + b.token}}
		response, err := b.http.Do(r)
		if err != nil {
			continue
		}
		reply, code = bankReply{}, response.StatusCode
		err = json.NewDecoder(response.Body).Decode(&reply)
		response.Body.Close()
		// A call that paid nothing keeps its key. An owner's coins may all be in other payments for a while.
		if err == nil && code != http.StatusServiceUnavailable && code != http.StatusTooManyRequests && (code != http.StatusBadRequest || method != "Pay") {
			return reply, code
		}
	}
	if b.ctx.Err() == nil {
		b.cluster.record.addMishap(fmt.Sprintf("%s %s had no answer for %v: last %d, %s", method, body, recoveryLimit, code, reply.Message))
	}
	return bankReply{}, 0
}

// A bankOrder is one payment that a customer wants made.
type bankOrder struct {
	from, to, key string
	amount        int64
	made          time.Time
}

func (b *bank) pay(o bankOrder) (receipt string) {
	reply, code := b.call("Pay", fields{"owner": o.from, "key": o.key, "keyMade": o.made, "to": b.addresses[o.to], "amount": o.amount})
	b.note(BankCall{"Pay", o.from, o.key, "", o.amount, code, reply.Payment.State + reply.Message, reply.Payment.ID, reply.Payment.Repeated})
	return reply.Payment.Receipt
}

func (b *bank) receive(o bankOrder, key, receipt string) {
	reply, code := b.call("Receive", fields{"owner": o.to, "key": key, "receipt": receipt})
	b.note(BankCall{"Receive", o.to, key, o.key, o.amount, code, reply.Verdict + reply.Message, "", false})
}

func (b *bank) note(c BankCall) {
	b.cluster.record.add(func(r *Record) { r.BankCalls = append(r.BankCalls, c) })
}

// transfer sends two copies of an order at once, and then hands its receipt in under two keys at once.
func (b *bank) transfer(o bankOrder) {
	var both sync.WaitGroup
	both.Go(func() { b.pay(o) })
	if receipt := b.pay(o); receipt != "" {
		both.Go(func() { b.receive(o, "second-"+o.key, receipt) })
		b.receive(o, "first-"+o.key, receipt)
	}
	both.Wait()
}

// trade has one teller make orders until ctx ends. Most are between a few customers. It also repeats its old orders, some of them changed.
func (b *bank) trade(ctx context.Context, rng *rand.Rand, teller int) {
	var orders []bankOrder
	for ctx.Err() == nil {
		from := rng.IntN(1 + rng.IntN(customers))
		to := (from + 1 + rng.IntN(customers-1)) % customers
		o := bankOrder{customer(from), customer(to), fmt.Sprint("order-", teller, "-", len(orders)), 1 + rng.Int64N(100), time.Now()}
		b.transfer(o)
		orders = append(orders, o)
		old := orders[rng.IntN(len(orders))]
		old.amount += rng.Int64N(2)
		b.pay(old)
	}
}

func customer(i int) string { return fmt.Sprint("customer-", i) }

// follow records the feed from its start, until ctx has ended and no line is left.
func (b *bank) follow(ctx context.Context) {
	for cursor, count := "", 0; ; {
		last := ctx.Err() != nil
		reply, code := b.call("Feed", fields{"cursor": cursor, "waitSeconds": 1})
		if code != http.StatusOK {
			b.cluster.record.addMishap(fmt.Sprintf("the feed ended with %d after %d lines: %s", code, count, reply.Message))
			return
		}
		for _, line := range reply.Lines {
			line.Number, count = count, count+1
			b.cluster.record.add(func(r *Record) { r.BankLines = append(r.BankLines, line) })
		}
		if cursor = reply.Cursor; last && len(reply.Lines) == 0 {
			return
		}
	}
}

func (b *bank) eachCustomer(do func(name string)) {
	var all sync.WaitGroup
	for i := range customers {
		all.Go(func() { do(customer(i)) })
	}
	all.Wait()
}

func (b *bank) balance(owner string) int64 {
	reply, _ := b.call("GetOwner", fields{"owner": owner})
	return reply.Owner.Balance.Spendable
}

// open makes the wallet, mints the deposits, and returns the command that serves it.
func (b *bank) open(file string) (serve []string, _ error) {
	l := b.cluster
	keys, _ := filepath.Glob(filepath.Join(l.dir, "offline", "issuer-*.key"))
	mint := []string{"mint", fmt.Sprint(customers * deposit), "--cluster", l.file}
	for _, key := range keys[:l.issuerThreshold] {
		mint = append(mint, "--trial-key", key)
	}
	for _, args := range [][]string{{"wallet", "create", "--no-passphrase", "--cluster", l.file}, mint, {"wallet", "grant", "tellers", "pay"}} {
		text, err := l.tool(b.ctx, append(args, "--wallet", file)...).Output()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", args[:2], err)
		}
		b.token = strings.TrimSpace(string(text))
	}
	return []string{"wallet", "serve", "--cluster", l.file, "--wallet", file, "--listen", b.address}, nil
}

// runBank trades under random faults, while the service is killed and its store is put back from old copies.
// Every customer then pays all that it has to the bank, which shows that the balances are real coins.
func (s *stage) runBank() error {
	l := s.cluster
	l.record.add(func(r *Record) { r.Plans = l.plans })
	b := &bank{stage: s, address: l.subnet + "200:7300", addresses: map[string]string{}, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}}
	file := filepath.Join(l.dir, "bank.wallet")
	serve, err := b.open(file)
	if err != nil {
		return err
	}
	var helpers, tellers sync.WaitGroup
	defer helpers.Wait()
	serving, stop := context.WithCancel(s.ctx)
	defer stop()
	trading, closeDoors := context.WithTimeout(s.ctx, 10*s.hold)
	defer closeDoors()
	rng := s.fork()
	helpers.Go(func() {
		var old []byte
		restores := 0
		kills := l.keepRunning(serving, trading, rng, "service", func() {
			if old == nil {
				old, _ = os.ReadFile(file) // without a copy there are no restores, which fails the claim
			} else if os.WriteFile(file, old, 0o600) == nil {
				old, restores = nil, restores+1
			}
		}, serve...)
		l.record.claimed(restores > 0, "the service was killed %d times, and its store was put back %d times", kills, restores)
	})

	names := []string{"default"}
	for i := range customers {
		names = append(names, customer(i))
	}
	added, _ := b.call("AddOwners", fields{"names": names})
	for _, owner := range added.Owners {
		b.addresses[owner.Name] = owner.Address
	}
	if len(b.addresses) != len(names) {
		return fmt.Errorf("the owners were not added: %s", added.Message)
	}
	following, endFeed := context.WithCancel(s.ctx)
	defer endFeed()
	var feed sync.WaitGroup
	feed.Go(func() { b.follow(following) })
	b.eachCustomer(func(name string) { b.transfer(bankOrder{"default", name, "deposit-" + name, deposit, time.Now()}) })

	for teller := range max(l.rate/2, 1) { // an order and its receipt take about half a second
		rng := s.fork()
		tellers.Go(func() { b.trade(trading, rng, teller) })
	}
	s.last = "faults at two sites and then at five, beside a service that is killed"
	atFirst, widen := context.WithTimeout(trading, 7*s.hold)
	defer widen()
	s.storm(atFirst, s.fork(), s.ranked()[:2], 3*time.Second)
	s.storm(trading, s.fork(), sites, 3*time.Second)
	err = s.recover()
	tellers.Wait()

	b.eachCustomer(func(name string) {
		b.transfer(bankOrder{name, "default", "all-of-" + name, b.balance(name), time.Now()})
	})
	held := b.balance("default")
	l.record.claimed(held == customers*deposit, "%d were minted, and the customers paid back %d", customers*deposit, held)
	endFeed()
	feed.Wait()
	return err
}
