// Package wallets tries package wallet against a cluster of real processes. It
// holds only tests: some kill a wallet's process or a bank's service at random, and some time them.
//
//	go test -v -timeout 1h ./internal/lab/wallets -kills 5000
//	go test -v -timeout 1h ./internal/lab/wallets -run '^$' -bench Merchant -wan reference
//	go test -v -timeout 1h ./internal/lab/wallets -run '^$' -bench Service -rate 10000 -service-cpus 0-7
package wallets
