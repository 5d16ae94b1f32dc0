//go:build long || tooling

package story

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAuditFailsWhenTheHashesAreWrong(t *testing.T) {
	altered := func(at int) func(*cluster) {
		return func(r *cluster) {
			h := r.coins[1]
			h[at] ^= 1
			r.tamper(protocol.Share{Inputs: r.coins[1:2], Outputs: coins{h}})
		}
	}
	for name, harm := range map[string]func(*cluster){
		"one added":           func(r *cluster) { r.tamper(protocol.Share{Outputs: coins{r.coin(1)}}) },
		"one removed":         func(r *cluster) { r.tamper(protocol.Share{Inputs: r.coins[1:2]}) },
		"authority removed":   func(r *cluster) { r.tamper(protocol.Share{Inputs: r.coins[:1]}) },
		"name altered":        altered(20),
		"key version altered": altered(24),
		"value altered":       altered(31),
		"unbalanced payment":  func(r *cluster) { r.pay(r.coins[1:2], coins{r.coin(101)}) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newCluster(t)
			if r.pay(r.coins[2:4], coins{r.coin(150), r.coin(50)}) != protocol.Confirmed || !r.balanced() {
				t.Fatal("all was not well to begin with")
			}
			if harm(r); r.balanced() {
				t.Fatal("the audit balanced")
			}
		})
	}
}
