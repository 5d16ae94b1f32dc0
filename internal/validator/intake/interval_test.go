package intake

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyALoadThatPaysForItGetsTheShortInterval(t *testing.T) {
	const short, usual = 20 * time.Millisecond, 40 * time.Millisecond
	type step struct {
		perSecond int // in the whole cluster
		want      time.Duration
	}
	for layout, steps := range map[protocol.Layout][]step{
		{Validators: 1, Shards: 2}:  {{1000, usual}, {110_000, usual}, {170_000, short}, {110_000, short}, {80_000, usual}},
		{Validators: 2, Shards: 2}:  {{110_000, usual}, {170_000, short}, {0, usual}},
		{Validators: 1, Shards: 6}:  {{170_000, usual}},
		{Validators: 6, Shards: 12}: {{1_000_000, usual}},
	} {
		now := time.Unix(0, 0)
		choice, interval := newIntervalChoice(layout, now), usual
		for _, step := range steps {
			for end := now.Add(time.Second); now.Before(end); interval = choice.next(now, usual) {
				choice.count(&Job{To: int(float64(step.perSecond/protocol.Sites/layout.Validators) * interval.Seconds())})
				now = now.Add(interval)
			}
			if interval != step.want {
				t.Errorf("%+v at %d a second has an interval of %v, want %v", layout, step.perSecond, interval, step.want)
			}
		}
	}
}

func TestSpareCoresShortenTheIntervalOfASmallClusterOnly(t *testing.T) {
	for _, c := range []struct {
		shards int
		spare  bool
		wantMS int64
	}{{3, true, 20}, {3, false, 40}, {10, true, 20}, {11, true, 40}} {
		now := time.Unix(1, 0)
		q := New(protocol.Layout{Validators: 1, Shards: c.shards}, now)
		q.CanSpare = func() bool { return c.spare }
		if part, _ := q.Take(now); part.Interval.Milliseconds() != c.wantMS {
			t.Errorf("%+v: the interval is %v", c, part.Interval)
		}
	}
}
