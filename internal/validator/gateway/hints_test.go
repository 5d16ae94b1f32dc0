package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"filippo.io/edwards25519"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/intake"
	"kestrel.example/kestrel/money"
)

// hintsOf follows the protocol's page, but for the sign, by which a test knows these hints from those that a validator finds.
func hintsOf(p *money.Payment, negate bool) (hints []byte) {
	for _, s := range p.Signatures {
		for _, encoded := range [][]byte{s.Key[:], s.Bytes[:32]} {
			x, _, _, _ := must(new(edwards25519.Point).SetBytes(encoded)).ExtendedCoordinates() // whose z is 1
			if negate {
				x.Negate(x)
			}
			hints = append(hints, x.Bytes()...)
		}
	}
	return hints
}

type hintedCore struct {
	*fakeCore
	hints [][]byte
}

func (c *hintedCore) Stamp(_, hints [][]byte, _ int, reply func([]protocol.Stamp)) {
	c.hints = append(c.hints, hints...)
	reply(nil)
}

func TestAProvidersHintsAreUsedAndPassedOn(t *testing.T) {
	r := newRig(t)
	config, core := r.config, &hintedCore{fakeCore: r.core}
	config.Core = core
	g := New(config) // whose only worker is this test
	w, a := g.newWorker(), &account{Account: intake.NewAccount()}
	message, want := &api.SubmitStreamRequest{Payments: [][]byte{{0}}, Hints: append([]byte{1}, make([]byte, money.HintBytes)...)}, [][]byte{}
	for i := range 8 {
		p := r.payment()
		want = append(want, hintsOf(p, i%2 == 1))
		message.Payments, message.Hints = append(message.Payments, p.Encode()), slices.Concat(message.Hints, []byte{byte(len(p.Signatures))}, want[i])
	}
	request, n, _ := g.requestOf(a, message, func(int, api.Reason) {})
	g.queue.Admit(a.Calls, request, n, time.Now())
	part, _ := g.queue.Take(time.Now())
	part.Last = true
	if w.start(part); !slices.EqualFunc(core.hints, want, bytes.Equal) {
		t.Errorf("the checker is sent %x, and not %x", core.hints, want)
	}
}

func TestNoAnswerDependsOnAProvidersHints(t *testing.T) {
	r := newRig(t)
	stream := r.provider().SubmitStream(t.Context())
	defer stream.CloseResponse()
	good := r.payment() // the first, whose hints are wrong for the others
	right := append([]byte{byte(len(good.Signatures))}, hintsOf(good, false)...)
	cases := [][]byte{slices.Concat(right, right), slices.Concat([]byte{0}, right), right[:40], {255}, bytes.Repeat([]byte{1}, 999), bytes.Repeat([]byte{255}, 50_000)}
	for _, hints := range cases {
		must(0, stream.Send(&api.SubmitStreamRequest{Payments: [][]byte{good.Encode(), forged(good)}, Hints: hints}))
		good = r.payment()
	}
	for answered := 0; answered < 2*len(cases); {
		response := must(stream.Receive())
		for i, number := range response.Numbers {
			if want := []api.Reason{api.Reason_REASON_SETTLED, api.Reason_REASON_BAD_SIGNATURE}[number%2]; response.Reasons[i] != want {
				t.Errorf("payment %d got %v", number, response.Reasons[i])
			}
			answered++
		}
	}
}
