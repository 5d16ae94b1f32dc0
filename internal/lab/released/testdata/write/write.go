// Write leaves a killed cluster and its wallets in a directory, with told.json, which says what their users were told.
// It builds only inside the tree of a release, with that release's commit as a build tag.
//
//	write PATH_OF_KESTREL DIRECTORY [volume] [finalise]
//
// With "volume", it waits for one of the moments, 68 minutes apart, at which sealed outcomes are bound into a volume.
// With "finalise", it takes the cluster that it has upgraded to the release's level.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const payers, eachPayer = 40, 10_000

// The smallest log makes checkpoints early, and the shortest buckets seal outcomes within seconds.
var plan = cluster.Plan{
	Layout:               protocol.Layout{Validators: 1, Coordinators: 2, Shards: 3, PartBits: 6},
	OutcomeBucketSeconds: 1,
	Tunables:             cluster.Tunables{LogKeptBytes: 1 << 20},
}

type payment struct {
	Bytes  []byte
	Reason api.Reason // zero if no final answer came
}

var (
	mu   sync.Mutex
	told struct {
		Payments                              []payment
		Phrase, Request, Receipt, UntakenGift string
		MintedLater                           uint64
		Said                                  map[string]json.RawMessage
	}
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// command prepares one of the release's. Only Alice's wallet has a passphrase.
func command(args ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[1], args...)
	cmd.Dir, cmd.Stderr = os.Args[2], os.Stderr
	if slices.Contains(args, "alice.wallet") {
		cmd.Env = append(os.Environ(), "KESTREL_WALLET_PASSPHRASE=correct horse")
	}
	return cmd
}

// kestrel runs a command, and returns the strings that it printed.
func kestrel(args ...string) (map[string]string, error) {
	output, err := command(append(args, "--json")...).Output()
	var fields map[string]string
	json.Unmarshal(output, &fields) // which passes over the numbers
	return fields, err
}

// useWallets mints 1,400,000 and redeems 1,000. It returns a coin of 400,000 for the load.
func useWallets(loader money.Owner) money.Coin {
	issue := func(args ...string) string {
		return must(kestrel(append(args, "--wallet", "issuer.wallet", "--trial-key", "offline/issuer-1.key", "--trial-key", "offline/issuer-2.key")...))["receipt"]
	}
	use := func(name string, args ...string) map[string]string {
		return must(kestrel(append([]string{"wallet"}, append(args, "--wallet", name+".wallet")...)...))
	}
	use("issuer", "create", "--no-passphrase")
	use("shop", "create", "--no-passphrase")
	bob := use("bob", "create", "--no-passphrase")["address"]
	alice := use("alice", "create", "--mirror", "alice.mirror")
	branch := use("shop", "add", "Jose\u0301")["address"]
	issue("mint", "1000000")
	issue("redeem", "1000")
	use("alice", "receive", use("issuer", "pay", alice["address"], "50000")["receipt"])
	use("bob", "receive", use("issuer", "pay", bob, "900")["receipt"])
	use("shop", "receive", use("alice", "pay", branch, "400")["receipt"], "--owner", "Jose\u0301")
	told.Phrase, told.Request = alice["phrase"], use("shop", "request", "order-1", "2500", "--valid-for", "87600h")["uri"]
	told.Receipt = use("alice", "pay", told.Request, "--yes")["receipt"]
	use("shop", "receive", told.Receipt)
	use("shop", "request", "order-2", "10")
	told.UntakenGift = use("alice", "pay", bob, "300")["receipt"]
	return must(wallet.ParseReceipt(issue("mint", "400000", "--to", loader.String()))).Coin
}

func wantVolume() bool { return slices.Contains(os.Args[3:], "volume") }

// awaitVolume returns shortly before a volume is bound, if one is wanted.
func awaitVolume() {
	const volumeSeconds, lead = 4096, 8
	if wantVolume() {
		time.Sleep(time.Duration(volumeSeconds-(time.Now().Unix()+lead)%volumeSeconds) * time.Second)
	}
}

// sealed reports whether there have been payments enough for checkpoints, and every coordinator replica has sealed some.
func sealed(ctx context.Context, c *local.Cluster) bool {
	mu.Lock()
	enough := len(told.Payments) > 2000
	mu.Unlock()
	if wantVolume() && len(must(filepath.Glob(os.Args[2]+"/nodes/*/data/volume-*.blob"))) < 2*protocol.Sites {
		return false
	}
	return enough && count(ctx, c, func(r health.Report) bool { return r.Coordinator != nil && r.Coordinator.SealedBytes > 0 }) == 2*protocol.Sites
}

func count(ctx context.Context, c *local.Cluster, test func(health.Report) bool) int {
	return len(slices.DeleteFunc(c.Reports(ctx), func(r health.Report) bool { return !test(r) }))
}

// holdAMove drains a shard until some ranges have moved. It then freezes a destination, so that neither
// the next move nor the open batches can end, and at last the coordinators.
func holdAMove(ctx context.Context, c *local.Cluster) {
	must(c.Begin(ctx, "drain-shard", "2"))
	for c.Rounds(ctx) < 3 {
		check(ctx.Err())
	}
	destination := slices.DeleteFunc(c.Config.NodesOf(protocol.Shard), func(n protocol.Node) bool { return n.Group != 0 })
	for c.Pause(destination...); !held(ctx, c); c.Pause(destination...) {
		check(ctx.Err())
		c.Resume(destination...)
		time.Sleep(time.Second) // long enough for an election
	}
	c.Pause(c.Config.NodesOf(protocol.Coordinator)...)
}

func held(ctx context.Context, c *local.Cluster) bool {
	time.Sleep(2 * time.Second) // a move that had reached its pause is called off by now
	return count(ctx, c, func(r health.Report) bool { return r.Shard != nil && r.Shard.Held > 0 }) >= protocol.Sites &&
		count(ctx, c, func(r health.Report) bool { return r.Coordinator != nil && r.Coordinator.InDoubt > 0 }) >= protocol.Sites &&
		count(ctx, c, func(r health.Report) bool { return r.Shard != nil && r.Shard.Moving }) >= protocol.Sites
}

type load struct {
	ctx      context.Context
	provider *client.Client
	key      money.PrivateKey
}

// pay returns the new coins, if the payment was confirmed.
func (l load) pay(validSeconds int64, inputs []money.Coin, values ...uint64) (coins []money.Coin) {
	p := money.Payment{Network: l.provider.Info().Network, Expiry: time.Now().Unix() + validSeconds, Inputs: inputs}
	for _, value := range values {
		p.Outputs = append(p.Outputs, money.Output{Owner: l.key.Owner(), Value: value})
	}
	id := p.Sign(l.key)
	result, err := l.provider.Submit(l.ctx, p.Encode())
	if err != nil {
		result = client.Result{}
	}
	mu.Lock()
	defer mu.Unlock()
	told.Payments = append(told.Payments, payment{p.Encode(), result.Reason})
	for i := 0; result.Confirmed() && i < len(values); i++ {
		coins = append(coins, p.Coin(id, i))
	}
	return coins
}

// keepPaying spends its change again and again, and now and then a coin that it has spent already.
func (l load) keepPaying(coin money.Coin) {
	for turn := int64(0); l.ctx.Err() == nil; turn++ {
		coins := l.pay(3+turn%2*200, []money.Coin{coin}, coin.Value-1, 1)
		if coins == nil {
			continue
		}
		if turn%8 == 0 {
			l.pay(3, []money.Coin{coin}, coin.Value)
		}
		coin = coins[0]
	}
}
