//go:build findings

package wallet_test

import "testing"

// Once the hosts have caught up, nothing tells a payee that wrong clocks ever put the cluster's time ahead, unless it made some call meanwhile.
func TestAPaymentOfARequestIsNotLateOnceTheHostsHaveCaughtUp(t *testing.T) {
	wantErrorIs(t, receiveWhenTheLeadIs(t, 0), nil)
}
