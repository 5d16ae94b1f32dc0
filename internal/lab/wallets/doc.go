// Package wallets tries package wallet against a cluster of real processes. It
// holds only tests: one kills a wallet's process at random, and one times a merchant.
//
//	go test -v -timeout 1h ./internal/lab/wallets -kills 5000
//	go test -v -timeout 1h ./internal/lab/wallets -run '^$' -bench Merchant -wan reference
package wallets
