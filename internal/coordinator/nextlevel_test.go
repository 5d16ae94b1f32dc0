//go:build nextlevel

package coordinator

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/replica/witness"
	"kestrel.example/kestrel/money"
)

// Trap A7. A replica of the release before cannot read the order, and so leaves the supply alone.
func TestNextLevelOrderCountsForNothingInAnOldEntry(t *testing.T) {
	key := money.GenerateKey()
	issuer := Issuer{Owner: key.Owner(), Tag: func(id money.ID) protocol.Tag { return protocol.Tag(id[:]) }}
	mint := money.Payment{Kind: money.Mint, Amount: 5}
	mint.AddSignature(key.Sign(mint.ID()))
	swap := protocol.Swap{Ref: protocol.Ref{Tag: issuer.Tag(mint.ID())}, Order: mint.Encode()}
	swap.Order[0] = 200

	l := ledger{arrangement: newArrangement(protocol.Layout{Coordinators: 1, Shards: 1})}
	l.record.Allow(release.Newest)
	for _, level := range []release.Level{release.Oldest, release.Newest} {
		l.record.Begin(witness.Request{Level: level})
		if change, err := l.checkOrder(&issuer, &swap); (change.Minted.Lo == 5) != (level == release.Newest) {
			t.Errorf("in an entry of level %d it mints %d: %v", level, change.Minted.Lo, err)
		}
	}
}
