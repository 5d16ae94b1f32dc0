//go:build 1bac1a95 || 1952eb96

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

const (
	holders = " --trial-key offline/issuer-1.key --trial-key offline/issuer-2.key"
	pending = 4 // the exit code
)

// main founds a cluster, or upgrades the one that an earlier release left in the directory. A backup runs until all is killed.
func main() {
	local.Main(cli.Kestrel)
	check(os.Chdir(os.Args[2]))
	check(os.Setenv("XDG_CACHE_HOME", os.Args[2]))
	ctx, cancel := context.WithTimeout(context.Background(), 80*time.Minute)
	defer cancel()
	c := must(local.Start(ctx, local.Options{Dir: os.Args[2], Plan: plan, Anchors: "data", Network: must(wan.Named("reference"))}))
	config := c.Config.ClientConfig(must(c.Config.Credential(protocol.Provider, "")), 0)
	config.Journal = "journal"
	loading, stop := context.WithCancel(ctx)
	l := load{loading, must(client.Dial(ctx, config)), money.GenerateKey()}

	wallets, funds := []string{"issuer", "alice", "bob", "shop"}, money.Coin{}
	if c.Fresh {
		funds = useWallets(l.key.Owner())
		say("", 0, "credential issue provider first-bank")
		say("", 0, "credential issue provider closed-bank")
		say("", 0, "credential revoke closed-bank")
		wallets = append(wallets, "bank", "hotel")
		useBank(ctx, c)
	} else {
		funds = carryOn(ctx, c, l)
		if told.Said["hotel"] != nil {
			wallets = append(wallets, "bank", "hotel")
		}
	}

	if slices.Contains(os.Args[3:], "finalise") {
		say("", 0, "upgrade status --wait")
		say("", 0, "upgrade finalise")
	}

	if _, err := os.Stat("store"); err != nil { // or else an earlier release began it
		say("", 0, "credential issue backup default")
	}
	backup := command("backup", "run", "--to", "file://"+os.Args[2]+"/store")
	check(backup.Start())
	for command("backup", "status", "--from", "file://"+os.Args[2]+"/store").Run() != nil {
		check(ctx.Err())
		time.Sleep(time.Second)
	}
	awaitVolume()
	before := paid()
	var running sync.WaitGroup
	for _, coin := range l.pay(60, []money.Coin{funds}, slices.Repeat([]uint64{eachPayer}, payers)...) {
		running.Go(func() { l.keepPaying(coin) })
	}
	for paid() < before+1000 || !sealed(ctx, c) {
		check(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	if c.Fresh {
		holdAMove(ctx, c)
		leavePending(l.key.Owner())
	} else {
		c.Pause(c.Config.NodesOf(protocol.Coordinator)...)
	}
	check(backup.Process.Kill())
	c.Close()
	stop()
	running.Wait()
	l.provider.Close()

	check(os.RemoveAll("claims"))
	check(os.Mkdir("claims", 0o700))
	say("", 0, "wallet claims --since 2h --journal journal --out claims/load")
	for _, name := range wallets {
		say("", 0, "wallet claims --since 2h --wallet %[1]s.wallet --out claims/%[1]s", name)
	}
	check(os.RemoveAll("logs"))
	check(os.WriteFile("told.json", must(json.Marshal(told)), 0o600))
}

func paid() int {
	mu.Lock()
	defer mu.Unlock()
	return len(told.Payments)
}

// say runs a command that must have some exit code, and keeps its output under a name, if it is given one.
func say(name string, code int, format string, args ...any) (fields map[string]string) {
	cmd := command(append(strings.Fields(fmt.Sprintf(format, args...)), "--json")...)
	output, _ := cmd.Output()
	if cmd.ProcessState.ExitCode() != code {
		log.Panicf("%s: %s: %s", cmd, cmd.ProcessState, output)
	}
	if told.Said == nil {
		told.Said = map[string]json.RawMessage{}
	}
	if name != "" {
		told.Said[name] = output
	}
	json.Unmarshal(output, &fields) // which passes over the numbers
	return fields
}

// carryOn waits for the drain that an earlier release left, and mints a coin of 400,000 for the load. The payments that were in doubt stay so in told.json.
func carryOn(ctx context.Context, c *local.Cluster, l load) money.Coin {
	check(json.Unmarshal(must(os.ReadFile("told.json")), &told))
	for len(c.Config.NodesOf(protocol.Shard)) > 2*protocol.Sites {
		check(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	told.MintedLater += 400_000
	return must(wallet.ParseReceipt(say("", 0, "mint 400000 --to %s --wallet issuer.wallet"+holders, l.key.Owner())["receipt"])).Coin
}

// useBank mints 1,000 for each of a bank's owners. Each then makes one kind of payment to a hotel.
func useBank(ctx context.Context, c *local.Cluster) {
	say("", 0, "wallet create --no-passphrase --wallet bank.wallet")
	hotel := say("hotel", 0, "wallet create --no-passphrase --wallet hotel.wallet")["address"]
	for _, owner := range []string{"keyed", "listed", "guest", "cancelled", "cancelling", "listing"} {
		say("", 0, "mint 1000 --to %s --order %s.order --valid-for 10m --wallet issuer.wallet", say("", 0, "wallet add %s --wallet bank.wallet", owner)["address"], owner)
		sign(owner + ".order")
		say("", 0, "wallet receive %s --owner %s --wallet bank.wallet", say(owner+".order", 0, "issuer submit %s.order --wallet issuer.wallet", owner)["receipt"], owner)
		told.MintedLater += 1000
	}
	say("", 0, "redeem 77 --order lapsed.order --valid-for 10s --wallet issuer.wallet")
	sign("lapsed.order")

	say("keyed", 0, "wallet pay %s 10 --idempotency-key invoice-1 --owner keyed --wallet bank.wallet", hotel)
	for name, lines := range map[string]string{"wages.csv": "%[1]s,21,first\n%[1]s,22,second\n", "bonus.csv": "%[1]s,23,third\n"} {
		check(os.WriteFile(name, fmt.Appendf(nil, "address,amount,reference\n"+lines, hotel), 0o600))
	}
	say("", 0, "wallet pay-list wages.csv --idempotency-key january --owner listed --wallet bank.wallet")
	say("", 0, "wallet pay-list bonus.csv --owner listed --wallet bank.wallet")

	captured := say("captured", 0, "wallet reserve %s 100 --until 1h --idempotency-key stay-1 --owner guest --wallet bank.wallet", hotel)["token"]
	say("", 0, "wallet take-token %s --until 1m --wallet hotel.wallet", captured)
	say("capture", 0, "wallet capture %s 60 --wallet hotel.wallet", captured)
	say("", 0, "wallet take-token %s --until 1s --wallet hotel.wallet", say("reserved", 0, "wallet reserve %s 200 --until 2m --owner guest --wallet bank.wallet", hotel)["token"])

	// This payment reaches no coordinator, so its cancellation wins.
	c.Kill(c.Config.NodesOf(protocol.Coordinator)...)
	id := say("", pending, "wallet pay %s 30 --idempotency-key regretted --timeout 3s --owner cancelled --wallet bank.wallet", hotel)["id"]
	c.Kill(c.Config.NodesOf(protocol.Validator)...)
	check(c.Restart(c.Config.AllNodes()...))
	check(c.WaitReady(ctx))
	say("", 0, "wallet cancel %s --owner cancelled --wallet bank.wallet", id)
}

func sign(order string) {
	say("", 0, "issuer sign %s --yes --key offline/issuer-1.key", order)
	say("", 0, "issuer sign %s --yes --key offline/issuer-2.key", order)
}

// leavePending begins payments that the frozen coordinators cannot answer. One of them is cancelled twice.
func leavePending(to money.Owner) {
	say("", pending, "wallet pay %s 70 --timeout 3s --wallet bob.wallet", to)
	id := say("", pending, "wallet pay %s 40 --timeout 3s --owner cancelling --wallet bank.wallet", to)["id"]
	for range 2 {
		say("", pending, "wallet cancel %s --timeout 3s --owner cancelling --wallet bank.wallet", id)
	}
	say("", pending, "wallet pay-list wages.csv --idempotency-key january --out pending.paid.csv --timeout 3s --owner listing --wallet bank.wallet")
}
