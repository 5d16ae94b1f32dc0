package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/base/sleep"
	"kestrel.example/kestrel/internal/lab/load/figures"
	"kestrel.example/kestrel/money"
)

// A SideKind is a kind of traffic that settles nothing.
type SideKind string

// Each kind is made from payments that were lately confirmed.
const (
	Resubmissions SideKind = "resubmit"
	StatusChecks  SideKind = "status"
	BadSignatures SideKind = "bad-signature"
)

var sideKinds = []SideKind{Resubmissions, StatusChecks, BadSignatures}

const (
	sideInterval   = 10 * time.Millisecond
	sidePatience   = figures.Promised // which also bounds what is in flight
	recentPayments = 1 << 18
)

type confirmed struct {
	ref money.Ref
	raw []byte
}

// recent holds the latest confirmed payments.
type recent struct {
	mu    sync.Mutex
	added int
	ring  [recentPayments]confirmed
}

func (r *recent) add(ref money.Ref, raw []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ring[r.added%recentPayments] = confirmed{ref, raw}
	r.added++
}

// sample returns n payments at random, or none if there are none yet.
func (r *recent) sample(n int) []confirmed {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.added == 0 {
		return nil
	}
	sample := make([]confirmed, n)
	for i := range sample {
		sample[i] = r.ring[rand.IntN(min(r.added, recentPayments))]
	}
	return sample
}

// A sideSender is one site's share of the side traffic.
type sideSender struct {
	*Generator
	provider Provider
	pending  sync.WaitGroup
	answered atomic.Int64
}

func (g *Generator) sendSide(ctx context.Context, provider Provider) {
	s := &sideSender{Generator: g, provider: provider}
	passed, sent := 0, 0
	for sleep.For(ctx, sideInterval) && g.now() < g.length() {
		due := int(g.now().Seconds() * float64(g.SideRate) / float64(len(g.sides)))
		sample := g.recent.sample(due - passed)
		passed, sent = due, sent+len(sample)
		if g.Side == StatusChecks {
			s.ask(ctx, sample)
		} else {
			s.resend(sample)
		}
	}
	s.pending.Wait()
	g.note(func(r *figures.Record) {
		r.Side.Sent += int64(sent)
		r.Side.Answered += s.answered.Load()
	})
}

func (s *sideSender) ask(ctx context.Context, sample []confirmed) {
	for chunk := range slices.Chunk(sample, api.MaxRequestItems) {
		refs := make([]money.Ref, len(chunk))
		for i := range chunk {
			refs[i] = chunk[i].ref
		}
		s.pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, sidePatience)
			defer cancel()
			results, _ := s.provider.Outcomes(ctx, refs...) // a failure leaves them unanswered
			for _, result := range results {
				s.expect(api.Reason_REASON_SETTLED, result.Reason)
			}
		})
	}
}

func (s *sideSender) resend(sample []confirmed) {
	want, deadline := api.Reason_REASON_SETTLED, time.Now().Add(sidePatience)
	if s.Side == BadSignatures {
		want = api.Reason_REASON_BAD_SIGNATURE
	}
	done := func(result client.Result) {
		s.expect(want, result.Reason)
		s.pending.Done()
	}
	s.pending.Add(len(sample))
	var forgery money.Payment
	for _, payment := range sample {
		if s.Side == BadSignatures {
			// A new id under the old signatures, so that only verifying can tell.
			_, _ = forgery.Decode(payment.raw) // we encoded it
			forgery.Nonce = rand.Uint64()
			payment.raw = forgery.Encode()
		}
		send(s.provider, client.Request{Payment: payment.raw, Deadline: deadline, Done: done})
	}
}

func (s *sideSender) expect(want, got api.Reason) {
	if got == want {
		s.answered.Add(1)
	} else if !givenUp(got) {
		s.wrong("side traffic of the kind %s was answered %s, not %s", s.Side, got, want)
	}
}
