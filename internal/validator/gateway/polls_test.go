package gateway

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/verify"
	"kestrel.example/kestrel/money"
)

func (r *rig) wantProofs() {
	request := new(api.ProofsRequest)
	for i := range byte(api.MaxProofs) {
		request.Refs = append(request.Refs, api.NewRef(money.Ref{Expiry: time.Now().Unix(), Digest: money.Digest{i, 1}}))
	}
	for i, proof := range must(r.provider().Proofs(r.Context(), connect.NewRequest(request))).Msg.Proofs {
		if len(proof.Attestations) < money.ProofSites {
			r.Fatalf("payment %d has %d attestations", i, len(proof.Attestations))
		}
	}
}

// distantReplicas answer later than a poll waits on ordinary links.
type distantReplicas struct{ eagerReplicas }

func (distantReplicas) RoundTrip(uint16) time.Duration { return 3 * time.Second }

func (r distantReplicas) Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) func() {
	time.AfterFunc(pollTimeout*3/2, func() { r.eagerReplicas.Poll(group, question, heard) })
	return func() {}
}

// A grownCluster has had a second coordinator added. Its validator hears of that only when it asks for an outcome.
type grownCluster struct {
	eagerReplicas
	core    *fakeCore
	checker *verify.Checker
}

func (c *grownCluster) Homes() protocol.Homes {
	homes := c.eagerReplicas.Homes()
	if !c.core.asked.Load() {
		homes.Founders = 1
	}
	return homes
}

// Poll has only a payment's true home attest it.
func (c *grownCluster) Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) func() {
	homes := c.eagerReplicas.Homes()
	return c.eagerReplicas.Poll(group, question, func(from protocol.Node, answer protocol.Polled) {
		for i, ref := range question.(*protocol.ProofAsk).Refs {
			if homes.Of(new(c.checker.Question(ref))) != group {
				answer.(*protocol.Proofs).Signatures[i] = money.P256Signature{}
			}
		}
		heard(from, answer)
	})
}

func TestAnIdleValidatorProvesAPaymentAtANewCoordinator(t *testing.T) {
	r := newRig(t).at(release.Stamps)
	r.config.Replicas = &grownCluster{core: r.core, checker: verify.NewChecker(r.network, r.issuer, r.config.Keys)}
	r.wantProofs()
}
