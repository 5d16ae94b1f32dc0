//go:build long || tooling

package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAnIdleValidatorGetsReadyForItsRatingAndYieldsToAQueue(t *testing.T) {
	const room = 100_000
	for name, test := range map[string]struct {
		rating           int64
		queue            time.Duration
		stripes, windows int
	}{
		"no rating":     {},
		"a low rating":  {rating: 1000},
		"a high rating": {rating: 170_000, stripes: warmStripes, windows: warmStripes * warmRounds},
		"a queue":       {rating: 170_000, queue: timing.Tick, stripes: warmStripes, windows: warmStripes * warmRounds},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Run(t, func(t *testing.T) {
				var written atomic.Int64
				b := newTestbed(t)
				b.cluster.Tunables.PeakPaymentsPerSecond = test.rating
				for site := range protocol.Site(protocol.Sites - 1) {
					b.listeners[coordinatorA.At(site+1)].Close()
				}
				validator, coordinator := b.start(validatorA, func(t *Transport) {
					countWrites(t, &written)
					t.idleAfter = 3 * time.Second
					t.gauge = func(net.Conn) reading {
						return reading{roomBytes: room, roundTrip: longPath + test.queue, leastTrip: longPath}
					}
				}), b.start(coordinatorA)
				time.Sleep(2 * time.Second)
				if early := int(written.Load() / room); test.queue == 0 && early != test.windows || test.queue > 0 && early > test.windows/3 {
					t.Errorf("it filled %d of %d windows in two seconds", early, test.windows)
				}
				time.Sleep(5 * validator.idleAfter)
				if stripes, windows := validator.connections(), int(written.Load()/room); stripes != test.stripes || windows != test.windows {
					t.Errorf("it has %d stripes and has filled %d windows, want %d and %d", stripes, windows, test.stripes, test.windows)
				}
				validator.Send(coordinatorA, numbered(protocol.KindSubmit, 1, 5*room))
				coordinator.expect(validatorA, numbered(protocol.KindSubmit, 1, 5*room))
			})
		})
	}
}
