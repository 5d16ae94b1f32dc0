package gateway

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

func (r *rig) at(level release.Level) *rig {
	r.changeMap(func(m *clustermap.Map) error { m.Topology.Level = level; return nil })
	return r
}

// A validator of the next release may confirm the same bytes, and "invalid" is final.
func TestTrapA6ALaterFormatOfPaymentsIsNeverCalledInvalid(t *testing.T) {
	r := newRig(t).at(release.Base)
	for format, want := range map[byte]api.Reason{
		0: api.Reason_REASON_WRONG_VERSION, 2: api.Reason_REASON_WRONG_VERSION,
		3: api.Reason_REASON_FORMAT_NOT_IN_USE, 255: api.Reason_REASON_FORMAT_NOT_IN_USE,
	} {
		for _, raw := range [][]byte{{format}, append([]byte{format}, r.payment().Encode()[1:]...)} {
			got := must(submit(t.Context(), r.provider(), raw))
			if streamed := r.streamAll([][]byte{raw}); got.Reason != want || streamed[0] != want || (got.Answer == api.Answer_ANSWER_TRY_AGAIN) != (format >= 3) {
				t.Errorf("format %d got %v and %v", format, got, streamed)
			}
		}
	}
	if r.core.count() != 0 {
		t.Error("one reached the core")
	}
}

func TestTrapsF11AndF16Format3ComesWithItsLevelAndIsPricedByItsWeight(t *testing.T) {
	r := newRig(t).at(release.Base)
	formats := func() []uint32 {
		return must(r.provider().Info(t.Context(), connect.NewRequest(&api.InfoRequest{}))).Msg.PaymentFormats
	}
	if got := formats(); got != nil {
		t.Errorf("at the base level it lists %v", got)
	}
	if got := must(submit(t.Context(), r.at(release.Stamps).provider(), []byte{4})); got.Reason != api.Reason_REASON_FORMAT_NOT_IN_USE {
		t.Errorf("format 4 got %v", got)
	}
	if got := must(submit(t.Context(), r.provider(), []byte{3})); got.Reason != api.Reason_REASON_MALFORMED || !slices.Equal(formats(), []uint32{1, 3}) {
		t.Errorf("got %v, and the formats %v", got, formats())
	}
	r.limit(2, 0)
	heavy := []byte{3, money.MaxConsents}
	if got := r.streamAll([][]byte{heavy, heavy}); got[1] != api.Reason_REASON_RATE_LIMITED {
		t.Errorf("two payments that each state %d P-256 signatures got %v", money.MaxConsents, got)
	}
}

func TestTrapC14ASuccessorCanLookUpItsAuthorityCoin(t *testing.T) {
	coin := api.NewCoin(money.Coin{Output: money.Output{Owner: money.GenerateKey().Owner()}})
	coin.Authority = true
	must(newRig(t).provider().Coins(t.Context(), connect.NewRequest(&api.CoinsRequest{Coins: []*api.Coin{coin}})))
}

// eagerReplicas sign for whatever they are asked.
type eagerReplicas struct{}

func (eagerReplicas) Homes() protocol.Homes { return protocol.Homes{Founders: 2} }

func (eagerReplicas) RoundTrip(uint16) time.Duration { return 0 }

func (eagerReplicas) Poll(group uint16, question protocol.Polled, heard func(protocol.Node, protocol.Polled)) func() {
	answer := new(protocol.Proofs)
	for _, ref := range question.(*protocol.ProofAsk).Refs {
		answer.Signatures = append(answer.Signatures, money.P256Signature{ref.Digest[0], 1})
	}
	for site := range protocol.Site(protocol.Sites) {
		heard(protocol.Node{Role: protocol.Coordinator, Group: group, Site: site}, answer)
	}
	return func() {}
}

func TestTrapE5ProofsAreBoundedAndPriced(t *testing.T) {
	r, request := newRig(t), new(api.ProofsRequest)
	for i := range byte(api.MaxProofs + 1) {
		request.Refs = append(request.Refs, api.NewRef(money.Ref{Expiry: 1, Digest: money.Digest{i}}))
	}
	if _, err := r.provider().Proofs(t.Context(), connect.NewRequest(request)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("too many got %v", err)
	}
	r.limit(160, 0)
	request.Refs = request.Refs[:api.MaxProofs]
	for i, proof := range must(r.provider().Proofs(t.Context(), connect.NewRequest(request))).Msg.Proofs {
		if got := must(proof.Parse()); (len(got) >= money.ProofSites) != (i < 10) || i < 10 && got[0].Signature[0] != byte(i) {
			t.Errorf("payment %d has %v", i, got)
		}
	}
}
