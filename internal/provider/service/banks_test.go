package service

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api/walletapi"
	"kestrel.example/kestrel/api/walletapi/walletapiconnect"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// A country is an authority, and the directory of its banks.
type country struct {
	t         *testing.T
	authority *pki.Authority
	listings  sync.Map
}

func newCountry(t *testing.T) *country {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return &country{t: t, authority: must(pki.NewAuthority("test"))}
}

func (c *country) Directory(_ context.Context, name string) (client.Listing, error) {
	stored, _ := c.listings.Load(name)
	found, _ := stored.(client.Listing)
	return found, nil
}

type testBank struct {
	*country
	credential     *pki.Credential
	path, token    string
	api, fromBanks string
	stop           func()
}

// newBank has some owners, and 1,000,000 in its default wallet. It is not serving yet.
func (c *country) newBank(name string, owners ...string) (b *testBank, addresses []string) {
	b = &testBank{country: c, credential: must(c.authority.Issue(protocol.Provider, name)), path: filepath.Join(c.t.TempDir(), "w"), stop: func() {}}
	w := must(wallet.OpenOrCreate(b.path, money.Network{}, money.GenerateKey().Owner()))
	defer w.Close()
	must(w.Receive(c.t.Context(), obliging{}, wallet.Receipt{Coin: money.Coin{Payment: money.Ref{}.ID(money.Network{}), Output: money.Output{Owner: w.Address(), Value: 1_000_000}}}))
	b.token = grant(w, "core", wallet.RolePay, 1_000_000)
	for _, owner := range owners {
		addresses = append(addresses, wallet.FullAddress(must(w.Store().AddWallet(owner)).Address(), name))
	}
	c.listings.Store(name, client.Listing{Addresses: []string{"127.0.0.1:0"}, Serials: []string{b.credential.Serial}}) // at which nothing can listen
	c.t.Cleanup(func() { b.stop() })
	return b, addresses
}

// serve starts the service, and publishes its address after one that is dead.
func (b *testBank) serve() *testBank {
	store, api, fromBanks := must(wallet.Open(b.path, wallet.Options{})), must(Listen("127.0.0.1:0", false)), must(net.Listen("tcp", "127.0.0.1:0"))
	b.api, b.fromBanks = api.Addr().String(), fromBanks.Addr().String()
	b.listings.Store(b.credential.Name, client.Listing{Addresses: []string{"127.0.0.1:0", b.fromBanks}, Serials: []string{b.credential.Serial}})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		must(0, Run(ctx, api, Options{Store: store, Cluster: obliging{}, Log: slog.New(slog.DiscardHandler), Directory: b.country, Credential: b.credential, FromBanks: fromBanks}))
	})
	b.stop = sync.OnceFunc(func() { cancel(); running.Wait(); store.Close() })
	return b
}

func ask[Out, In any](b *testBank, name string, in *In) (*Out, error) {
	request := connect.NewRequest(in)
	request.Header().Set("Authorization", "Bearer "+b.token)
	out, err := connect.NewClient[In, Out](http.DefaultClient, "http://"+b.api+"/"+walletapiconnect.WalletServiceName+"/"+name, connect.WithProtoJSON()).CallUnary(b.t.Context(), request)
	if err != nil {
		return nil, err
	}
	return out.Msg, nil
}

func (b *testBank) pay(key, to string, amount uint64) (*walletapi.PayResponse, error) {
	return ask[walletapi.PayResponse](b, "Pay", &walletapi.PayRequest{Owner: wallet.DefaultOwner, Key: key, To: to, Amount: amount})
}

func (b *testBank) payList(key string, to ...string) {
	in := &walletapi.PayListRequest{Owner: wallet.DefaultOwner, Key: key}
	for i, address := range to {
		in.Payees = append(in.Payees, &walletapi.Payee{To: address, Amount: 1, Reference: fmt.Sprint(key, i)})
	}
	must(ask[walletapi.PayListResponse](b, "PayList", in))
}

// holds counts the coins that are being merged too, since the service may begin a merge at any moment.
func (b *testBank) holds(owner string) uint64 {
	balance := must(ask[walletapi.GetOwnerResponse](b, "GetOwner", &walletapi.GetOwnerRequest{Owner: owner})).Owner.Balance
	if isMerging := balance.Reserved == balance.Change; isMerging {
		return balance.Spendable + balance.Change
	}
	return balance.Spendable
}

func (b *testBank) waiting(destination string) (all []*walletapi.Delivery) {
	for in := (&walletapi.ListDeliveriesRequest{Destination: destination}); ; {
		out := must(ask[walletapi.ListDeliveriesResponse](b, "ListDeliveries", in))
		if all, in.Cursor = append(all, out.Deliveries...), out.Next; in.Cursor == "" {
			return all
		}
	}
}

func (c *country) await(what string, holds func() bool) {
	c.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			c.t.Fatalf("a minute has passed, and not yet: %s", what)
		}
	}
}

func TestWagesReachEachBankThroughARestartWhateverWaitsForADeadOne(t *testing.T) {
	c := newCountry(t)
	employer, _ := c.newBank("employer")
	alive, staff := c.newBank("alive", "ann", "bob")
	dead, others := c.newBank("dead", "cy")
	alive.serve()
	stranger := wallet.FullAddress(money.GenerateKey().Owner(), "alive")
	employer.serve().payList("may", slices.Concat(slices.Repeat(staff, 600), slices.Repeat(others, 300), []string{stranger})...)
	c.await("the bank that is alive has all of its own", func() bool { return len(employer.waiting("alive")) == 1 })
	if left := employer.waiting(""); alive.holds("ann") != 600 || alive.holds("bob") != 600 || len(left) != 301 || employer.waiting("alive")[0].To+"@alive" != stranger {
		t.Fatalf("ann has %d, bob has %d, and %d receipts wait", alive.holds("ann"), alive.holds("bob"), len(left))
	}
	if count := must(ask[walletapi.ListDeliveriesResponse](employer, "ListDeliveries", &walletapi.ListDeliveriesRequest{Destination: "dead", CountOnly: true})).Count; count != 300 {
		t.Errorf("%d are counted", count)
	}
	employer.stop()
	dead.serve()
	employer.serve()
	c.await("the other has its own", func() bool { return len(employer.waiting("dead")) == 0 })
	if dead.holds("cy") != 300 {
		t.Errorf("cy has %d", dead.holds("cy"))
	}
}

func TestARepeatDeliversWhatWasPaidToNoProviderOrTheWrongOne(t *testing.T) {
	c := newCountry(t)
	payer, _ := c.newBank("payer")
	bank, staff := c.newBank("right", "ann")
	c.newBank("wrong")
	bank.serve()
	payer.serve()
	plain := strings.TrimSuffix(staff[0], "@right")
	if _, err := payer.pay("tea", plain+"@nobody", 5); connect.CodeOf(err) != connect.CodeFailedPrecondition || payer.holds(wallet.DefaultOwner) != 1_000_000 {
		t.Fatalf("paying a provider that is not in the directory gives %v", err)
	}
	payer.payList("may", plain, plain)
	if paid := must(payer.pay("tea", plain+"@wrong", 5)); !paid.Delivering || len(payer.waiting("wrong")) != 1 {
		t.Fatal(paid)
	}
	if again := must(payer.pay("tea", plain+"@nobody", 5)); !again.Payment.Repeated || again.Delivering || len(payer.waiting("wrong")) != 1 {
		t.Fatal(again)
	}
	for range 2 {
		must(payer.pay("tea", staff[0], 5))
		payer.payList("may", staff[0], staff[0])
		c.await("all are delivered", func() bool { return len(payer.waiting("")) == 0 })
		if bank.holds("ann") != 7 || payer.holds(wallet.DefaultOwner) != 1_000_000-7 {
			t.Errorf("ann has %d, and the payer %d", bank.holds("ann"), payer.holds(wallet.DefaultOwner))
		}
	}
}

func TestATillWaitsForItsRequestToBePaid(t *testing.T) {
	c := newCountry(t)
	payer, _ := c.newBank("payer")
	bank, _ := c.newBank("shops")
	payer.serve()
	shop := must(ask[walletapi.AddOwnersResponse](bank.serve(), "AddOwners", &walletapi.AddOwnersRequest{Names: []string{"shop"}})).Owners[0]
	uri := must(ask[walletapi.MakeRequestResponse](bank, "MakeRequest", &walletapi.MakeRequestRequest{Owner: "shop", Reference: "tea", Amount: 5, Deliver: true})).Request.Uri
	seen := make(chan string)
	go func() {
		seen <- must(ask[walletapi.GetRequestResponse](bank, "GetRequest", &walletapi.GetRequestRequest{Owner: "shop", Reference: "tea", WaitSeconds: 20})).Request.PaidBy
	}()
	began := time.Now()
	answers := must(ask[walletapi.PayManyResponse](payer, "PayMany", &walletapi.PayManyRequest{Calls: []*walletapi.PayRequest{
		{Owner: wallet.DefaultOwner, Key: "tea", Request: uri}, {Owner: "nobody", Key: "k", To: shop.FullAddress, Amount: 1}, {Owner: wallet.DefaultOwner, Key: "tip", To: shop.FullAddress, Amount: 2},
	}})).Answers
	if paidBy := <-seen; paidBy != answers[0].Response.Payment.Id || answers[1].Error.Code != "not_found" || time.Since(began) > 19*time.Second {
		t.Errorf("after %v the till saw %q, and the payer %v", time.Since(began), paidBy, answers)
	}
	c.await("the shop has its tip", func() bool { return bank.holds("shop") == 7 })

	byHand := must(payer.pay("by hand", shop.Address, 3))
	taken := must(ask[walletapi.ReceiveManyResponse](bank, "ReceiveMany", &walletapi.ReceiveManyRequest{Calls: []*walletapi.ReceiveRequest{
		{Owner: "shop", Key: "1", Receipt: answers[2].Response.Payment.Receipt}, {Owner: "shop", Key: "2", Receipt: byHand.Payment.Receipt}, {Owner: "shop", Key: "3"},
	}})).Answers
	if byHand.Delivering || taken[0].Error.Code != "already_exists" || taken[1].Response.Amount != 3 || taken[2].Error.Code != "invalid_argument" {
		t.Error(byHand, taken)
	}
}

func TestBanksTakeOnlyTheWordOfTheProviderThatTheDirectoryLists(t *testing.T) {
	c := newCountry(t)
	payer, _ := c.newBank("payer")
	bank, _ := c.newBank("bank")
	bank.serve()
	post := func(own *pki.Credential, name string, serials ...string) error {
		asked := &country{}
		asked.listings.Store(name, client.Listing{Addresses: []string{bank.fromBanks}, Serials: serials})
		link := newBankLink(name, own, &listings{source: asked})
		defer link.transport.CloseIdleConnections()
		if own.Issuer != bank.credential.Issuer { // so that it is the server that must refuse
			link.transport.TLSClientConfig.VerifyConnection = func(tls.ConnectionState) error { return nil }
		}
		_, err := link.post(t.Context(), []wallet.Receipt{{}})
		return err
	}
	serial := bank.credential.Serial
	must(0, post(payer.credential, "bank", serial))
	auditor, foreign := must(c.authority.Issue(protocol.Auditor, "audits")), must(must(pki.NewAuthority("test")).Issue(protocol.Provider, "abroad"))
	for _, other := range []*pki.Credential{auditor, foreign} {
		c.listings.Store(other.Name, client.Listing{Serials: []string{other.Serial}})
	}
	for name, err := range map[string]error{
		"another provider answers at the address": post(payer.credential, "other", serial),
		"the payee's credential is revoked":       post(payer.credential, "bank", "abc"),
		"the payer's credential is revoked":       post(must(c.authority.Issue(protocol.Provider, "payer")), "bank", serial),
		"the caller is no provider":               post(auditor, "bank", serial),
		"the caller is of another cluster":        post(foreign, "bank", serial),
	} {
		if err == nil {
			t.Errorf("receipts are handed over though %s", name)
		}
	}
}
