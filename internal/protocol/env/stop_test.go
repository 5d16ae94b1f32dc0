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
