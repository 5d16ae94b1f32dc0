package wallet_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrel.example/kestrel/wallet"
)

// The issuer mints, a shop is paid, and the shop checks its receipt.
func Example() {
	ctx, cluster := context.Background(), newLedger() // in earnest, a *client.Client
	dir := must(os.MkdirTemp("", "wallets"))
	defer os.RemoveAll(dir)
	treasury := must(wallet.Create(filepath.Join(dir, "treasury.wallet"), network, issuer))
	defer treasury.Close()
	shop := must(wallet.Create(filepath.Join(dir, "shop.wallet"), network, issuer))
	defer shop.Close()

	order := must(treasury.PrepareMint(ctx, cluster, treasury.Address(), 1000, time.Hour))
	check(order.Sign(holders[0])) // each on its own machine, through Order.Save and ReadOrder
	check(order.Sign(holders[1]))
	fmt.Println("mint:", must(treasury.Submit(ctx, cluster, order)).Result)

	payment := must(treasury.Pay(ctx, cluster, shop.Address(), 250))
	fmt.Println("payment:", payment.Result)
	receipt, _ := payment.Receipt()
	check(shop.Receive(ctx, cluster, receipt))
	fmt.Println("balances:", treasury.Balance().Spendable, shop.Balance().Spendable)
	// Output:
	// mint: confirmed
	// payment: confirmed
	// balances: 750 250
}
