package node

import (
	"context"

	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// outcome has a validator ask a payment's home, as it would for a provider. The answer goes to all who wait for
// that id, so the id must be derived here from the expiry: with another expiry, they would be told that it had expired.
func (n *node) outcome(ctx context.Context, of money.Ref) (admin.Outcome, error) {
	v, ok := roleAs[*validatorRole](n)
	if !ok {
		return admin.Outcome{}, admin.ErrNoValidator
	}
	ref, answer := v.keys.NewHasher().Ref(of.ID(n.Cluster.Genesis.Network), of.Expiry), make(chan protocol.Answer, 1)
	v.core.Ask([]protocol.Ref{ref}, func(_ int, a protocol.Answer) { answer <- a })
	select {
	case a := <-answer:
		_, homes := v.Placement()
		return admin.Outcome{Reason: intake.Reasons[a], Home: homes.Of(&ref)}, nil
	case <-ctx.Done():
		return admin.Outcome{}, ctx.Err()
	}
}
