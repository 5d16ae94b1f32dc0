package wallet_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The issuer mints, a shop asks to be paid, and the shop checks its receipt.
func Example() {
	ctx, cluster := context.Background(), newLedger() // in earnest, a *client.Client
	dir := must(os.MkdirTemp("", "wallets"))
	defer os.RemoveAll(dir)
	options := wallet.Options{Passphrase: "a long secret", Mirror: filepath.Join(dir, "bank.mirror")}
	store := must(wallet.Create(filepath.Join(dir, "bank.wallet"), wallet.NewPhrase(), network, issuer, options))
	defer store.Close()
	treasury, shop := must(store.AddWallet("treasury")), must(store.AddWallet("shop"))

	order := must(treasury.PrepareMint(ctx, cluster, treasury.Address(), 1000, time.Hour))
	check(order.Sign(holders[0])) // each on its own machine, through Order.Save and ReadOrder
	check(order.Sign(holders[1]))
	fmt.Println("mint:", must(treasury.Submit(ctx, cluster, order)).Result)

	uri := must(shop.NewRequest("order-17", 250, time.Now().Add(time.Hour))).URI()
	payment := must(treasury.PayRequest(ctx, cluster, must(wallet.ParseRequest(uri))))
	fmt.Println("payment:", payment.Result)
	receipt, _ := payment.Receipt()
	fmt.Println("paid:", must(shop.Receive(ctx, cluster, receipt)).Reference)
	fmt.Println("balances:", must(treasury.Balance()).Spendable, must(shop.Balance()).Spendable)
	// Output:
	// mint: confirmed
	// payment: confirmed
	// paid: order-17
	// balances: 750 250
}
