package gateway

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// This file has the calls that the coordinators' replicas answer, each for itself. The answers prove
// themselves, or are checked by their caller, so the gateway neither trusts nor guards them.

// Replicas is the way to those replicas. Any goroutine may call it.
type Replicas interface {
	// Poll asks every replica of a coordinator, and passes on each site's first answer until stop is called.
	Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) (stop func())
	Homes() protocol.Homes
	// RoundTrip returns what a coordinator's replicas have measured between their sites.
	RoundTrip(group uint16) time.Duration
}

const (
	// pollTimeout is how long the answers of silent sites are awaited, if the others' are not enough.
	pollTimeout = timing.Failover
	// pollTrips stretches that on slow links. It allows for the handshakes of a new connection.
	pollTrips = 3
	// enoughSites can always answer. It leaves a proof one signature to spare.
	enoughSites = protocol.Sites/2 + 1
)

// poll puts a question to each of some groups. It hands take the answers, until that has had enough of each group or no more will come.
func (g *Gateway) poll(ctx context.Context, questions map[uint16]protocol.Polled, take func(protocol.Node, protocol.Polled) (enough bool)) error {
	if g.config.Cluster.Map().Topology.Level < release.Stamps {
		return refusal(connect.CodeFailedPrecondition, "the cluster takes this call only once its operator has run `kestrel upgrade finalise`")
	}
	type answer struct {
		from protocol.Node
		protocol.Polled
	}
	answers, awaited := make(chan answer, len(questions)*protocol.Sites), map[uint16]int{}
	var trip time.Duration
	for group, question := range questions {
		awaited[group], trip = protocol.Sites, max(trip, g.config.Replicas.RoundTrip(group))
		defer g.config.Replicas.Poll(group, question, func(from protocol.Node, m protocol.Polled) { answers <- answer{from, m} })()
	}
	for late := time.After(timing.Stretch(pollTimeout, pollTrips, trip)); len(awaited) > 0; {
		select {
		case a := <-answers:
			if awaited[a.from.Group]--; take(a.from, a.Polled) || awaited[a.from.Group] <= 0 {
				delete(awaited, a.from.Group)
			}
		case <-late:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s providerService) Proofs(ctx context.Context, r *connect.Request[api.ProofsRequest]) (*connect.Response[api.ProofsResponse], error) {
	if n := len(r.Msg.Refs); n > api.MaxProofs {
		return nil, refusal(connect.CodeInvalidArgument, "the request has %d items and the limit is %d: split it", n, api.MaxProofs)
	}
	refs, err := parseAll(r.Msg.Refs, (*api.Ref).Parse)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout-pollTimeout) // which leaves time to send what there is
	defer cancel()
	q := proofQuestions{refs, newAnswers[protocol.Ref](len(refs))}
	admitted, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	}
	response := new(api.ProofsResponse)
	var wanted []wantedProof
	for i, question := range admitted {
		if response.Proofs = append(response.Proofs, new(api.Proof)); question != (protocol.Ref{}) {
			wanted = append(wanted, wantedProof{refs[i], question, response.Proofs[i]})
		}
	}
	homes := s.config.Replicas.Homes()
	if err := s.prove(ctx, wanted, homes); err != nil {
		return nil, err
	}
	s.proveAtNewHomes(ctx, wanted, homes)
	return connect.NewResponse(response), nil
}

type wantedProof struct {
	ref      money.Ref
	question protocol.Ref
	*api.Proof
}

// prove adds the attestations of each payment's home.
func (g *Gateway) prove(ctx context.Context, wanted []wantedProof, homes protocol.Homes) error {
	byHome, questions := map[uint16][]*api.Proof{}, map[uint16]protocol.Polled{}
	for _, w := range wanted {
		home := homes.Of(&w.question)
		ask, begun := questions[home].(*protocol.ProofAsk)
		if !begun {
			ask = new(protocol.ProofAsk)
		}
		w.Attestations = nil
		ask.Refs, questions[home], byHome[home] = append(ask.Refs, w.ref), ask, append(byHome[home], w.Proof)
	}
	return g.poll(ctx, questions, func(from protocol.Node, m protocol.Polled) bool { return attest(byHome[from.Group], from, m) })
}

// proveAtNewHomes does what it can for the payments that have no proof because they have moved. A replica
// does not say so, but a question about a payment's outcome finds its home, and teaches that to the validator.
func (g *Gateway) proveAtNewHomes(ctx context.Context, wanted []wantedProof, tried protocol.Homes) {
	wanted = slices.DeleteFunc(wanted, func(w wantedProof) bool { return len(w.Attestations) >= money.ProofSites })
	if len(wanted) == 0 {
		return
	}
	q := outcomeQuestions{answers: newAnswers[api.Reason](len(wanted))}
	for _, w := range wanted {
		q.refs = append(q.refs, w.ref)
	}
	if _, err := await(ctx, g, q, q.answers); err == nil {
		homes := g.config.Replicas.Homes()
		_ = g.prove(ctx, slices.DeleteFunc(wanted, func(w wantedProof) bool { return homes.Of(&w.question) == tried.Of(&w.question) }), homes)
	}
}

// attest adds one replica's signatures to the proofs that it was asked for, and reports whether all have enough.
func attest(proofs []*api.Proof, from protocol.Node, answer protocol.Polled) bool {
	if m, ok := answer.(*protocol.Proofs); ok && len(m.Signatures) == len(proofs) {
		for i, signature := range m.Signatures {
			if signature != (money.P256Signature{}) {
				a := money.Attestation{Coordinator: from.Group, Site: uint8(from.Site), Restores: m.Restores, Signature: signature}
				word := api.NewAttestation(a)
				if len(m.SettledAt) == len(proofs) {
					word.SettledAt = m.SettledAt[i]
				}
				proofs[i].Attestations = append(proofs[i].Attestations, word)
			}
		}
	}
	return !slices.ContainsFunc(proofs, func(p *api.Proof) bool { return len(p.Attestations) < enoughSites })
}

// proofQuestions is a request for proofs, while it is priced and waits its turn. Its answers name the payments as the coordinators do, or are zero for those that were refused.
type proofQuestions struct {
	refs    []money.Ref
	answers *answers[protocol.Ref]
}

func (proofQuestions) ItemBytes(int) int            { return intake.ProofBytes }
func (q proofQuestions) Refuse(i int, _ api.Reason) { q.answers.put(i, protocol.Ref{}) }

func (q proofQuestions) start(w *worker, j *intake.Job) {
	for i := j.From; i < j.To; i++ {
		q.answers.put(i, w.checker.Question(q.refs[i]))
	}
}

// paymentFormats lists those of a level. At the base level it lists none, so that the answer to Info is that of the first release.
func paymentFormats(level release.Level) (formats []uint32) {
	for _, f := range []money.Format{money.Format1, money.Format3} {
		if level > release.Base && !level.LacksFormatOf([]byte{f.Byte()}) {
			formats = append(formats, uint32(f.Byte()))
		}
	}
	return formats
}
