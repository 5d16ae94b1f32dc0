package gateway

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

func TestAGatewayOnOneThreadAsksForMoreOnlyOnceItIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := newRig(t)
	var asked atomic.Int32
	config := r.config
	config.NeedThreads = func() { asked.Add(1) }
	g := New(config)
	ended := make(chan struct{})
	t.Cleanup(func() { <-ended })
	go func() { g.work(t.Context()); close(ended) }()

	// A time of arrival that lies ahead keeps a slow machine from making a payment late.
	for _, c := range []struct {
		waited time.Duration
		asked  int32
	}{{-time.Minute, 0}, {-time.Minute, 0}, {2 * behindAfter, 0}, {-time.Minute, 1}, {-time.Minute, 1}} {
		a, got := newAccount(""), newAnswers[api.Reason](2)
		g.queue.Admit(a.Calls, g.newSubmission(a, [][]byte{r.payment().Encode(), forged(r.payment())}, 0, got.put), 2, time.Now().Add(-c.waited))
		<-got.done
		answers := []api.Reason{got.list[0].Get(), got.list[1].Get()}
		if !slices.Equal(answers, []api.Reason{api.Reason_REASON_SETTLED, api.Reason_REASON_BAD_SIGNATURE}) || asked.Load() != c.asked {
			t.Fatalf("after a wait of %v the answers are %v, and it has asked %d times, want %d", c.waited, answers, asked.Load(), c.asked)
		}
	}
}
