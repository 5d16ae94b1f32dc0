package node

import (
	"math"
	"testing"
	"time"
)

func TestOnlyTimeWithoutACoreMakesALoopSlow(t *testing.T) {
	const period = 40 * time.Millisecond
	for name, c := range map[string]struct {
		wanted, used time.Duration // in each period
		share        float64
	}{
		"quiet":                         {period / 20, period / 20, 1},
		"full":                          {period, period, 1},
		"full, beside its other thread": {period, 2 * period, 1},
		"full and robbed":               {period, period / 2, 0.5},
		"half full and robbed":          {period / 2, period / 4, 0.5},
	} {
		var now, used time.Duration
		g := gauge{used: func() time.Duration { return used }}
		for range 50 {
			now, used = now+period, used+c.used
			g.worked(now-c.wanted, now)
		}
		for i := range g.trials {
			g.trials[i] = time.Duration(i+1) * time.Second
		}
		load := g.load(now)
		if math.Abs(load.Speed-c.share) > 0.06 || math.Abs(load.Busy-float64(c.wanted)/float64(period)) > 0.06 {
			t.Errorf("a loop that is %s has the load %+v", name, load)
		}
	}
}

func TestAMachineIsFullWhileHardlyACoreIsIdle(t *testing.T) {
	var now, idle time.Duration
	g := gauge{used: func() time.Duration { return now }, times: func() (coreTimes, bool) { return coreTimes{idle: idle}, true }}
	for _, cores := range []float64{3, 0.1, 1} {
		now, idle = now+coresPeriod, idle+time.Duration(cores*float64(coresPeriod))
		if g.worked(now, now); g.load(now).MachineFull != (cores < 1) {
			t.Errorf("with %v idle cores, its load is %+v", cores, g.load(now))
		}
	}
}

func TestOnlyAHostThatTakesMoreThanUsualMakesAMachineSlow(t *testing.T) {
	var now time.Duration
	var times coreTimes
	g := gauge{used: func() time.Duration { return now }, times: func() (coreTimes, bool) { return times, true }}
	for _, c := range []struct{ busy, stolen, want float64 }{{3, 1.5, 0}, {2.5, 4.2, 0.375}, {0.05, 0.2, 0}} {
		now += coresPeriod
		times.busy += time.Duration(c.busy * float64(coresPeriod))
		times.stolen += time.Duration(c.stolen * float64(coresPeriod))
		if g.worked(now, now); math.Abs(g.load(now).Stolen-c.want) > 0.01 {
			t.Errorf("with %v cores busy and %v stolen, its load is %+v", c.busy, c.stolen, g.load(now))
		}
	}
}

func TestCoresAreSpareFromHalfIdleDownToAQuarter(t *testing.T) {
	now, idle := time.Duration(0), time.Hour
	g := gauge{used: func() time.Duration { return now }, times: func() (coreTimes, bool) { return coreTimes{idle: idle}, true }, cores: 4}
	for i, step := range []struct {
		idleCores float64
		want      bool
	}{{4, false}, {1.5, false}, {2.5, true}, {1.5, true}, {0.9, false}, {1.5, false}} {
		now, idle = now+coresPeriod, idle+time.Duration(step.idleCores*float64(coresPeriod))
		if g.worked(now, now); g.load(now).CoresSpare != step.want {
			t.Errorf("step %d has %+v", i, g.load(now))
		}
	}
}
