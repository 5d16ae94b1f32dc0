//go:build findings

package gateway

import (
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/money"
)

// Bug 1013. To a validator it is many rich customers.
func TestARichCustomerWithManyKeysCannotStopASmallerPayroll(t *testing.T) {
	r := newRig(t)
	r.limit(0, 5000)
	r.splitWhileLet(money.GenerateKey)
	r.expect("a payroll", r.split(500, 200_000), api.Reason_REASON_SETTLED)
}

// Bug 1127. Each payment looks like a purchase with change and a fee.
func TestAProviderCannotFillTheShardsTwoCoinsAtATime(t *testing.T) {
	r := newRig(t)
	r.limit(0, 100)
	var purchases [][]byte
	for range 500 {
		purchases = append(purchases, r.split(1+freeCoins, 1).Encode())
	}
	if r.streamAll(purchases); r.core.count() == len(purchases) {
		t.Errorf("with a ration of 100 coins, it added %d", freeCoins*r.core.count())
	}
}
