//go:build bccdaaf2

package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/cli"
	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/local/wan"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func main() {
	local.Main(cli.Kestrel)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	c := must(local.Start(ctx, local.Options{Dir: os.Args[2], Plan: plan, Network: must(wan.Named("reference"))}))
	key := money.GenerateKey()
	funds := useWallets(key.Owner())
	must(kestrel("credential", "issue", "provider", "first-bank"))
	must(kestrel("credential", "issue", "provider", "closed-bank"))
	must(kestrel("credential", "revoke", "closed-bank"))

	if wantVolume() {
		awaitVolume()
		ctx, cancel = context.WithTimeout(context.Background(), 5*time.Minute)
		defer cancel()
	}
	loading, stop := context.WithCancel(ctx)
	l := load{loading, must(c.Config.Connect(ctx, protocol.Provider, "", 0)), key}
	var running sync.WaitGroup
	for _, coin := range l.pay(60, []money.Coin{funds}, slices.Repeat([]uint64{eachPayer}, payers)...) {
		running.Go(func() { l.keepPaying(coin) })
	}
	for !sealed(ctx, c) {
		check(ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	holdAMove(ctx, c)
	if _, err := kestrel("wallet", "pay", key.Owner().String(), "70", "--wallet", "bob.wallet", "--timeout", "3s"); err == nil {
		log.Panic("Bob's payment was to stay pending")
	}
	c.Close()
	stop()
	running.Wait()
	check(os.RemoveAll(filepath.Join(os.Args[2], "logs")))
	check(os.WriteFile(filepath.Join(os.Args[2], "told.json"), must(json.Marshal(told)), 0o600))
}
