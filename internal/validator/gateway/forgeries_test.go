//go:build long || tooling

package gateway

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/crypto/ed25519x8"
	"kestrel.example/kestrel/internal/lab/portable"
	"kestrel.example/kestrel/internal/validator/intake"
)

// With the library, a forger in a batch would make all of it dear. In lanes, batches of its own would only cost more messages.
func TestAForgerIsKeptApartJustWhereItWouldSpoilABatch(t *testing.T) {
	portable.Run(t, "^"+t.Name()+"$")
	r := newRig(t)
	g := New(r.config) // whose only worker is this test
	w, now, answers := g.newWorker(), time.Now(), map[api.Reason]int{}
	send := func(a *account, raw []byte, copies int) {
		s := g.newSubmission(a, slices.Repeat([][]byte{raw}, copies), 0, func(_ int, reason api.Reason) { answers[reason]++ })
		g.queue.Admit(a.Calls, s, copies, now)
	}
	work := func() (batches int) {
		for ; g.queue.Len() > 0; batches++ {
			next, _ := g.queue.Take(now)
			w.start(next)
			w.finish()
		}
		return batches
	}
	forger, honest := &account{Account: intake.NewAccount()}, &account{Account: intake.NewAccount()}
	send(forger, forged(r.payment()), 20)
	work()
	send(forger, forged(r.payment()), 20)
	send(honest, r.payment().Encode(), 1)
	want := 2
	if ed25519x8.Supported() {
		want = 1
	}
	if got := work(); got != want || answers[api.Reason_REASON_SETTLED] != 1 || answers[api.Reason_REASON_BAD_SIGNATURE] != 40 {
		t.Errorf("%d batches, want %d, with the answers %v", got, want, answers)
	}
}

// Bug 1386. Signatures are checked together, here and at the checker, and a forgery doubles the cost of those beside it.
func TestOnlyAProvidersFirstForgeryGetsAmongOthersSignatures(t *testing.T) {
	if !ed25519x8.Supported() {
		t.Skip("there is no vector unit")
	}
	r := newRig(t)
	g := New(r.config) // whose only worker is this test
	w, forger := g.newWorker(), &account{Account: intake.NewAccount()}
	want := []api.Reason{api.Reason_REASON_MALFORMED, api.Reason_REASON_SETTLED, api.Reason_REASON_BAD_SIGNATURE, api.Reason_REASON_SETTLED}
	for round := range 10 {
		got, payments := make([]api.Reason, len(want)), [][]byte{{1}, r.payment().Encode(), forged(r.payment()), r.payment().Encode()}
		g.queue.Admit(forger.Calls, g.newSubmission(forger, payments, 0, func(i int, reason api.Reason) { got[i] = reason }), len(payments), time.Now())
		next, _ := g.queue.Take(time.Now())
		if w.start(next); round > 0 && w.checker.Signatures() != 2 {
			t.Fatalf("in round %d the batch has %d signatures, of which 2 are good", round, w.checker.Signatures())
		}
		if w.finish(); !slices.Equal(got, want) {
			t.Fatalf("in round %d the answers are %v", round, got)
		}
	}
}
