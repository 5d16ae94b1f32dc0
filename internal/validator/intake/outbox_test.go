package intake

import (
	"testing"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

func TestAnswersThatFillSeveralResponsesAreEachSentOnce(t *testing.T) {
	const answers = 2*api.MaxRequestItems + 5
	reasonOf := func(number uint64) api.Reason { return api.Reason(number % 3) }
	out, response := NewOutbox(), new(api.SubmitStreamResponse)
	for number := range uint64(answers) {
		out.Put(number, reasonOf(number))
	}
	out.Expect(answers)
	next := uint64(0)
	for last := false; !last; {
		select {
		case <-out.Ready():
		default:
			t.Fatalf("after %d answers, the rest wait for a heartbeat", next)
		}
		if last = out.DrainTo(response); len(response.Numbers) > api.MaxRequestItems {
			t.Fatalf("a response has %d answers", len(response.Numbers))
		}
		for i, number := range response.Numbers {
			if number != next || response.Reasons[i] != reasonOf(number) {
				t.Fatalf("in the place of payment %d, payment %d gets %v", next, number, response.Reasons[i])
			}
			next++
		}
	}
	if next != answers {
		t.Errorf("the stream ends after %d answers", next)
	}
}

func TestAnAnswerThatChangesWhileItWaitsIsNotSent(t *testing.T) {
	for name, flip := range map[string]func(*Outbox){
		"number": func(o *Outbox) { o.numbers[1] ^= 1 },
		"reason": func(o *Outbox) { o.reasons[1] ^= 1 },
	} {
		for _, answers := range []uint64{2, api.MaxRequestItems + 1} {
			func() {
				defer func() {
					if cause := recover(); cause != guard.ErrChanged {
						t.Errorf("with a flipped %s among %d answers, the outbox stopped with %v", name, answers, cause)
					}
				}()
				out := NewOutbox()
				for number := range answers {
					out.Put(number, api.Reason_REASON_SETTLED)
				}
				flip(out)
				out.DrainTo(new(api.SubmitStreamResponse))
			}()
		}
	}
}
