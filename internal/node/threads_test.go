package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestAReplicaHasOneThreadUntilItsLoadNeedsMore(t *testing.T) {
	var now, used time.Duration
	count := 4
	th := threads{set: func(n int) { count = n }, used: func() time.Duration { return used }, most: count}
	for _, c := range []struct {
		percent int // of one core
		lasting time.Duration
		want    int
	}{
		{60, time.Second, 1},
		{80, 2 * loadPeriod, 4},
		{10, loadPeriod, 4},
		{10, keptFor + loadPeriod, 1},
	} {
		for end := now + c.lasting; now < end; th.adjust(now) {
			now, used = now+time.Millisecond, used+time.Millisecond*time.Duration(c.percent)/100
		}
		if count != c.want {
			t.Errorf("after %v at %d%% of a core there are %d threads, want %d", c.lasting, c.percent, count, c.want)
		}
	}
}

type resting struct{}

func (resting) Receive(protocol.Node, []byte) error { return nil }
func (resting) Step() time.Duration                 { return time.Hour }

func TestOnlyALongJobGetsMoreThreads(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, c := range []struct {
		start func(l *loop, work, done func())
		want  int
	}{{(*loop).GoBriefly, 1}, {(*loop).Go, 4}} {
		l, count := newLoop(slog.New(slog.DiscardHandler), func(error) {}), 4
		l.threads = threads{set: func(n int) { count = n }, used: func() time.Duration { return 0 }, most: count}
		go l.run(ctx, resting{})
		release, done := make(chan struct{}), make(chan struct{})
		during := ask(l, func() int {
			c.start(l, func() { <-release }, func() { close(done) })
			return count
		})
		close(release)
		<-done
		after := ask(l, func() int {
			l.threads.adjust(l.Now() + loadPeriod)
			return count
		})
		if during != c.want || after != 1 {
			t.Errorf("%d threads during a job and %d after it, want %d and 1", during, after, c.want)
		}
	}
}
