package env

import (
	"testing"
	"time"
)

// Leaders are called slow after 400 ms at under 1/1.3 of their peers' speed. One stop must not come near that by itself.
func TestOneStopIsSoonForgotten(t *testing.T) {
	const ms = time.Millisecond
	var m Meter
	var now time.Duration
	work := func(length time.Duration) {
		for end := now + length; now < end; m.Add(now, 3*ms, 0) {
			now += 10 * ms
		}
	}
	work(3 * time.Second)
	sound := m.Load(now, ms).Speed
	now += 250 * ms
	m.Add(now, 250*ms, 250*ms)
	if work(300 * ms); 1.3*m.Load(now, ms).Speed < sound {
		t.Errorf("300 ms after a stop its speed is %.0f, where it was %.0f", m.Load(now, ms).Speed, sound)
	}
}

// Bug 7050.
func TestOnlyASecondStopCountsAgainstACandidate(t *testing.T) {
	const ms = time.Millisecond
	var m Meter
	for stops, now := 1, time.Second; stops <= 2; stops, now = stops+1, now+50*ms {
		m.Add(now, 25*ms, 20*ms)
		if stopped := m.Load(now, time.Second).Stopped; (stopped > 0.25) != (stops > 1) {
			t.Errorf("%d stops have cost %.2f of its speed", stops, stopped)
		}
	}
}

// Bug 4101.
func TestOnlyASteadyLossLowersTheSpeed(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		stops      int
		stop, work time.Duration
		slow       bool
	}{
		"two long stops, close together": {2, 250 * ms, 20 * ms, false},
		"a stop in every 300 ms":         {10, 200 * ms, 100 * ms, false},
		"half the time, for 320 ms":      {8, 20 * ms, 20 * ms, true},
		"nine tenths of the time":        {4, 90 * ms, 10 * ms, true},
	} {
		var m Meter
		now := time.Second
		for range c.stops {
			now += c.stop
			m.Add(now, c.stop, c.stop)
			for end := now + c.work; now < end; m.Add(now, 3*ms, 0) {
				now += 10 * ms
			}
		}
		if speed := m.Load(now, time.Second).Speed; (1.3*speed < 1) != c.slow {
			t.Errorf("after %s its speed is %.2f", name, speed)
		}
	}
}
