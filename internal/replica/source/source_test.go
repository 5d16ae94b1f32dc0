package source

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const megabyte = 1 << 20

var three = []Candidate{{Host: 0}, {Host: 1}, {Host: 2}}

// fetchWith returns the sources of a checkpoint in turn, and the time that it took. A change of source loses all the work.
func fetchWith(c *Chooser, bytes int64, candidates []Candidate, awaited bool, bytesPerSecond func(protocol.Host, time.Duration) int) (sources []protocol.Host, took time.Duration) {
	const steps = 20
	for done := int64(0); done < bytes; took += time.Second / steps {
		if c.Choose(took, candidates, Work{LeftBytes: bytes - done, StakeBytes: done + 1, HopedBytesPerSecond: 256 * megabyte, Awaited: awaited}) {
			sources, done = append(sources, c.Source()), 0
		}
		piece := bytesPerSecond(c.Source(), took) / steps
		c.Received(c.Source(), piece)
		done += int64(piece)
	}
	return sources, took
}

func TestASourceIsLeftOnlyIfAnotherWouldEndTheWorkFarSooner(t *testing.T) {
	steady := func(speeds ...int) func(protocol.Host, time.Duration) int {
		return func(host protocol.Host, _ time.Duration) int { return speeds[host] * megabyte }
	}
	for name, c := range map[string]struct {
		megabytes  int64
		candidates []Candidate
		speed      func(protocol.Host, time.Duration) int
		want       []protocol.Host
	}{
		"fast enough":           {5000, three, steady(100, 250, 250), []protocol.Host{0}},
		"thin, for little work": {4, three, steady(1, 100, 100), []protocol.Host{0}},
		"two are thin":          {500, three, steady(1, 1, 100), []protocol.Host{0, 1, 2}},
		"our own link is thin":  {500, three, steady(1, 1, 1), []protocol.Host{0, 1, 2}},
		"the first was best":    {500, three, steady(20, 1, 1), []protocol.Host{0, 1, 2, 0}},
		"the rest are reserves": {500, []Candidate{{Host: 0}, {Host: 1, Reserve: true}}, steady(1, 100), []protocol.Host{0}},
		"the first is lossy":    {500, []Candidate{{Host: 0, Lossy: true}, {Host: 1}}, steady(100, 1), []protocol.Host{1}},
		"it starts slowly": {5000, three, func(_ protocol.Host, at time.Duration) int {
			return megabyte << min(at/(400*time.Millisecond), 7)
		}, []protocol.Host{0}},
		"a short dip late on": {20_000, three, func(_ protocol.Host, at time.Duration) int {
			if at > 100*time.Second && at < 105*time.Second {
				return megabyte
			}
			return 100 * megabyte
		}, []protocol.Host{0}},
	} {
		if got, took := fetchWith(new(Chooser), c.megabytes*megabyte, c.candidates, false, c.speed); !slices.Equal(got, c.want) {
			t.Errorf("%s: the sources were %v, and it took %v", name, got, took)
		}
	}
}

func TestEachSourceFailsOnceBeforeAnyHasASecondTurn(t *testing.T) {
	var c Chooser
	var sources []protocol.Host
	var waits []time.Duration
	candidates := []Candidate{{Host: 0, Reserve: true}, {Host: 1}, {Host: 2}}
	for range 4 {
		c.Choose(0, candidates, Work{})
		sources, waits = append(sources, c.Source()), append(waits, c.Patience(candidates))
		c.Fail()
	}
	if !slices.Equal(sources, []protocol.Host{1, 2, 0, 1}) || !slices.Equal(waits, []time.Duration{Silence, Silence, 4 * Silence, Silence}) {
		t.Errorf("the sources were %v, and were waited for %v", sources, waits)
	}
}

func TestAFastSourceThatFailedOnceGetsAnotherChance(t *testing.T) {
	var c Chooser
	c.Choose(0, three[:2], Work{})
	c.Fail()
	sources, took := fetchWith(&c, 500*megabyte, three[:2], false, func(host protocol.Host, _ time.Duration) int { return []int{100, 1}[host] * megabyte })
	if !slices.Equal(sources, []protocol.Host{1, 0}) || took > 8*time.Second {
		t.Errorf("the sources were %v, and it took %v", sources, took)
	}
}

func TestAReserveIsBetterThanAThinSourceIfTheGroupWaits(t *testing.T) {
	candidates := []Candidate{{Host: 0}, {Host: 1, Reserve: true}}
	sources, took := fetchWith(new(Chooser), 500*megabyte, candidates, true, func(host protocol.Host, _ time.Duration) int { return []int{1, 100}[host] * megabyte })
	if !slices.Equal(sources, []protocol.Host{0, 1}) || took > 8*time.Second {
		t.Errorf("the sources were %v, and it took %v", sources, took)
	}
}

func TestSecondChancesAddLittleToTheWork(t *testing.T) {
	const megabytes, megabytesPerSecond = 5000, 10
	sources, took := fetchWith(new(Chooser), megabytes*megabyte, three, true, func(host protocol.Host, _ time.Duration) int {
		return []int{megabytesPerSecond, 1, 1}[host] * megabyte
	})
	if t.Log("it took", took); sources[len(sources)-1] != 0 || took > megabytes/megabytesPerSecond*time.Second*4/3 {
		t.Errorf("the sources were %v, and it took %v", sources, took)
	}
}
