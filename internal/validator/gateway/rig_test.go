package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/provider/turn"
	"kestrel.example/kestrel/internal/validator/audit"
	"kestrel.example/kestrel/money"
)

// A fakeCore confirms every swap unless it is told to reject, and remembers what it has seen.
type fakeCore struct {
	lead atomic.Int64

	stalled  atomic.Bool
	asked    atomic.Bool    // for an outcome
	sought   atomic.Bool    // a coin
	refusing [2]atomic.Bool // by coordinator
	noCredit atomic.Bool
	audits   chan audit.Result // an audit fails if this is empty

	mu       sync.Mutex
	rejects  bool
	tryAgain protocol.Answer // if set, the answer to every swap
	retries  int
	ages     []time.Duration // of each swap, in the order submitted
	settled  map[protocol.Ref]bool
	unspent  map[protocol.Hash]bool
}

func (c *fakeCore) Submit(swaps []protocol.Swap, age time.Duration, reply func(int, protocol.Answer), retried func(i, retries int)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := len(swaps) - 1; i >= 0; i-- { // replies need not be in order
		c.ages = append(c.ages, age)
		if c.retries > 0 || swaps[i].AddsInBulk() && !c.settled[swaps[i].Ref] {
			retried(i, c.retries)
		}
		if c.tryAgain != 0 {
			reply(i, c.tryAgain)
			continue
		}
		if c.rejects {
			reply(i, protocol.InputAbsent)
			continue
		}
		c.settled[swaps[i].Ref], c.unspent[swaps[i].Outputs[0]] = true, true
		reply(i, protocol.Confirmed)
	}
}

func (c *fakeCore) Ask(refs []protocol.Ref, reply func(int, protocol.Answer)) {
	c.asked.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, ref := range refs {
		reply(i, map[bool]protocol.Answer{true: protocol.Confirmed, false: protocol.Undecided}[c.settled[ref]])
	}
}

func (c *fakeCore) Await(refs []protocol.Ref, reply func(int, protocol.Answer)) { c.Ask(refs, reply) }

func (c *fakeCore) Advance(signed turn.Signed, reply func(turn.Answer)) {
	reply(new(turn.Table).Advance(signed.Advance))
}

func (c *fakeCore) Lookup(hashes []protocol.Hash, reply func(int, protocol.CoinState)) {
	c.sought.Store(true)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, hash := range hashes {
		reply(i, map[bool]protocol.CoinState{true: protocol.CoinUnspent, false: protocol.CoinAbsent}[c.unspent[hash]])
	}
}

func (c *fakeCore) Audit(reply func(audit.Result, error)) {
	select {
	case result := <-c.audits:
		reply(result, nil)
	default:
		reply(audit.Result{}, errors.New("no majority"))
	}
}

func (c *fakeCore) EarlyRefusal(swap *protocol.Swap) protocol.Answer {
	if c.refusing[layout.HomeOf(&swap.Tag)].Load() {
		return protocol.Overloaded
	}
	if c.stalled.Load() {
		return protocol.ShardStalled
	}
	return 0
}

func (c *fakeCore) Flush() {}

func (c *fakeCore) Postponement(time.Duration) time.Duration { return 0 }

func (c *fakeCore) Compare([]protocol.Use) []protocol.Use { return nil }

func (c *fakeCore) Credit() int {
	if c.noCredit.Load() {
		return 0
	}
	return 1 << 30
}

var layout = protocol.Layout{Validators: 1, Coordinators: 2, Shards: 2, PartBits: 4}

func (c *fakeCore) count() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.settled)
}

// A rig is a real gateway, on a real socket, in front of a fake core.
type rig struct {
	testing.TB
	*Gateway
	cluster *cluster.Cluster
	core    *fakeCore
	url     string
	nonce   atomic.Uint64
}

var (
	self  = protocol.Node{Role: protocol.Validator}
	payer = money.GenerateKey()
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRig(t testing.TB) *rig {
	var hosts []cluster.Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, cluster.Host{Site: site, Name: "127.0.0.1"})
	}
	c := must(cluster.Create(t.TempDir(), cluster.Plan{Layout: layout, Nodes: must(cluster.Place(layout, hosts, 7000))}))
	core := &fakeCore{audits: make(chan audit.Result, 1), settled: map[protocol.Ref]bool{}, unspent: map[protocol.Hash]bool{}}
	g := New(Config{
		Cluster: c, Self: self, Credential: must(c.NodeCredential(self)), Keys: must(c.CoinKeys(self)),
		Core: core, Replicas: eagerReplicas{}, Log: slog.New(slog.DiscardHandler),
	})
	l, served := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() { served <- g.Serve(t.Context(), l) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return &rig{TB: t, Gateway: g, cluster: c, core: core, url: "https://" + l.Addr().String()}
}

func (r *rig) httpClient(credential *pki.Credential) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:   credential.ClientConfig(),
		ForceAttemptHTTP2: true,
		HTTP2:             &http.HTTP2Config{MaxReceiveBufferPerStream: 64 << 10}, // so that a slow reader soon blocks the server
	}}
}

func (r *rig) as(role protocol.Role) *http.Client {
	return r.httpClient(must(r.cluster.Credential(role, "")))
}

func (r *rig) provider() apiconnect.ProviderServiceClient {
	return apiconnect.NewProviderServiceClient(r.as(protocol.Provider), r.url, connect.WithGRPC())
}

// limit sets the default provider's limits, with effect at once.
func (r *rig) limit(perSecond, dustPerDay int) {
	r.changeMap(func(m *clustermap.Map) error {
		return errors.Join(m.Limit(cluster.DefaultName, perSecond), m.LimitDust(cluster.DefaultName, dustPerDay))
	})
	r.callers.reload()
}

// issue gives a provider a credential that the map accepts.
func (r *rig) issue(name, path string) pki.Identity {
	id := must(r.cluster.Issue(must(pki.LoadAuthority(r.cluster.AuthorityPath())), protocol.Provider, name, path))
	r.changeMap(func(m *clustermap.Map) error { m.Accept(name, id.Serial); return nil })
	return id
}

// changeMap does what the node does when it learns of a new version.
func (r *rig) changeMap(edit func(*clustermap.Map) error) {
	next := r.cluster.Map().Next()
	defer r.cluster.Adopt(next)
	if err := edit(next); err != nil {
		r.Fatal(err)
	}
}

// payment returns a new, valid payment.
func (r *rig) payment() *money.Payment {
	output := money.Output{Owner: payer.Owner(), Value: 5}
	p := &money.Payment{
		Network: r.network, Expiry: time.Now().Unix() + 100, Nonce: r.nonce.Add(1),
		Inputs: []money.Coin{{Output: output}}, Outputs: []money.Output{output},
	}
	p.Sign(payer)
	return p
}

func forged(p *money.Payment) []byte {
	p.Signatures[0] = payer.Sign(money.ID{1})
	return p.Encode()
}

func submit(ctx context.Context, c apiconnect.ProviderServiceClient, raw []byte) (*api.SubmitResponse, error) {
	response, err := c.Submit(ctx, connect.NewRequest(&api.SubmitRequest{Payment: raw}))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
