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
}

const (
	// pollTimeout is how long the answers of silent sites are awaited, if the others' are not enough.
	pollTimeout = timing.Failover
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
	for group, question := range questions {
		awaited[group] = protocol.Sites
		defer g.config.Replicas.Poll(group, question, func(from protocol.Node, m protocol.Polled) { answers <- answer{from, m} })()
	}
	for late := time.After(pollTimeout); len(awaited) > 0; {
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
	q := homeQuestions{refs, newAnswers[int](len(refs))}
	homes, err := await(ctx, s.Gateway, q, q.answers)
	if err != nil {
		return nil, err
	}
	proofs, byHome, questions := make([]*api.Proof, len(refs)), map[uint16][]*api.Proof{}, map[uint16]protocol.Polled{}
	for i, home := range homes {
		if proofs[i] = new(api.Proof); home == noHome {
			continue
		}
		ask, begun := questions[uint16(home)].(*protocol.ProofAsk)
		if !begun {
			ask = new(protocol.ProofAsk)
		}
		ask.Refs, questions[uint16(home)], byHome[uint16(home)] = append(ask.Refs, refs[i]), ask, append(byHome[uint16(home)], proofs[i])
	}
	err = s.poll(ctx, questions, func(from protocol.Node, m protocol.Polled) bool { return attest(byHome[from.Group], from, m) })
	return connect.NewResponse(&api.ProofsResponse{Proofs: proofs}), err
}

// attest adds one replica's signatures to the proofs that it was asked for, and reports whether all have enough.
func attest(proofs []*api.Proof, from protocol.Node, answer protocol.Polled) bool {
	if m, ok := answer.(*protocol.Proofs); ok && len(m.Signatures) == len(proofs) {
		for i, signature := range m.Signatures {
			if signature != (money.P256Signature{}) {
				a := money.Attestation{Coordinator: from.Group, Site: uint8(from.Site), Restores: m.Restores, Signature: signature}
				proofs[i].Attestations = append(proofs[i].Attestations, api.NewAttestation(a))
			}
		}
	}
	return !slices.ContainsFunc(proofs, func(p *api.Proof) bool { return len(p.Attestations) < enoughSites })
}

// homeQuestions is a request for proofs, while it is priced and waits its turn. Its answers are the payments' homes.
type homeQuestions struct {
	refs    []money.Ref
	answers *answers[int]
}

// noHome is the answer for a payment that was refused.
const noHome = -1

func (homeQuestions) ItemBytes(int) int            { return intake.ProofBytes }
func (q homeQuestions) Refuse(i int, _ api.Reason) { q.answers.put(i, noHome) }

func (q homeQuestions) start(w *worker, j *intake.Job) {
	homes := w.config.Replicas.Homes()
	for i := j.From; i < j.To; i++ {
		q.answers.put(i, int(homes.Of(new(w.checker.Question(q.refs[i])))))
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
