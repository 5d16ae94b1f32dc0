//go:build findings

package paylist

import "testing"

// The writer means 500,101 and 7,102. TestSoundListsThatResembleSlipsAreRead has the same bytes from a spreadsheet, for 500 and 7.
func TestAmountsThatAreSplitInEveryLineAreRefused(t *testing.T) {
	wantRefusals(t, map[string]string{"address,amount,reference\nANN,500,101\nBOB,7,102\n": "its amount may be"})
}
