//go:build long || tooling

package sender

import (
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// Answers name a payment only by its place in the stream. So a copy that is numbered and
// not sent, as when a probe finds the queue full, gives every later payment another's answer.
func TestEachPaymentGetsItsOwnAnswerThoughQueuesFill(t *testing.T) {
	good, doomed := []byte{0}, []byte{1}
	scene := func(before time.Duration, fill func(*model)) {
		m := newModel()
		m.judge = func(_ string, raw []byte) api.Reason {
			return [...]api.Reason{settled, api.Reason_REASON_INPUT_ABSENT}[raw[0]]
		}
		m.sites[0].delay = 2 * lateAfter
		m.run(before, 200, good, doomed)
		fill(m)
		m.run(time.Second, 200, good, doomed)
		m.run(time.Second, 0)
		for raw, results := range m.results {
			for _, r := range results {
				if r.Confirmed() != (raw == good[0]) {
					t.Fatalf("payment %d was answered %q", raw, r.Result)
				}
			}
		}
	}
	scene(time.Second, func(m *model) { // every queue fills between the choice of streams and a probe
		m.measure()
		for _, s := range m.sites {
			for s.batches.HasRoom() {
				s.batches.Send(&api.SubmitStreamRequest{})
			}
		}
		m.probe(&Payment{raw: good, born: m.clock, repeat: true, finished: true, settledAt: Never})
	})
	for ticks := 1; ticks <= 40; ticks++ { // so that some probe is likely to fall in the tick that fills a queue
		scene(time.Second+time.Duration(ticks)*TickInterval, func(m *model) {
			for range maxQueuedBatches * DefaultLimits.BatchPayments * len(m.sites) / 2 {
				m.pay(good, Never)
				m.pay(doomed, Never)
			}
		})
	}
}
