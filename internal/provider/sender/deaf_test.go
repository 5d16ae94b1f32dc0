package sender

import (
	"fmt"
	"testing"
	"time"

	"kestrel.example/kestrel/api"
)

// Each distant validator has four connections. Those numbered 1, 5, 9 and 13 are site b's, and 0 is the one at home.
func TestPaymentsLeaveUnreadConnectionsWithinTwoSeconds(t *testing.T) {
	for name, form := range map[string]struct {
		deaf     []int
		homeLost bool
	}{
		"home":                {[]int{0}, false},
		"home and a site":     {[]int{0, 1, 5, 9, 13}, false},
		"one":                 {[]int{1}, true},
		"one at every site":   {[]int{1, 2, 3, 4}, true},
		"the last everywhere": {[]int{0, 13, 14, 15, 16}, false},
		"a site and two more": {[]int{1, 5, 9, 13, 2, 3}, true},
	} {
		for _, every := range []time.Duration{TickInterval, 100 * time.Millisecond, 3 * time.Second} {
			t.Run(fmt.Sprint(name, " ", every), func(t *testing.T) {
				m := newModel()
				m.uplink = &uplink{bytesPerSecond: 100 << 20, credit: map[*modelSite]int{}}
				for i := range 12 {
					s := newModelSite(m.sites[1+i].site, false)
					s.record, m.sites = m.sites[1+i].record, append(m.sites, s)
					m.Handle(m.clock, Event{Opened: s.Stream})
				}
				pay := func(d time.Duration) {
					for range d / every {
						m.pay(purchase, Never)
						m.run(every, 0)
					}
				}
				m.sites[0].silent = form.homeLost
				pay(3 * time.Second)
				for _, i := range form.deaf {
					m.sites[i].deaf = true
				}
				pay(9 * time.Second)
				m.run(10*time.Second, 0)
				m.expectWithin(t, purchase, 2*time.Second)
			})
		}
	}
}

// The other validators are busy, and so some lag. Site b is heard and reads promptly, but reaches no leader.
func TestAValidatorThatSettlesNothingIsLeftThoughOthersHaveQueues(t *testing.T) {
	m := newModel()
	for _, s := range m.sites[2:] {
		s.delay = 200 * time.Millisecond
	}
	m.sites[0].delay = 500 * time.Millisecond
	m.addValidator("c")
	m.run(6*time.Second, 2000, ordinary)
	cutAt := m.clock
	m.judge = func(site string, _ []byte) api.Reason {
		if site != "b" {
			return settled
		} else if m.clock > cutAt+3*time.Second {
			return unavailable
		}
		return 0
	}
	m.run(3*time.Second, 2000, unlucky)
	m.run(5*time.Second, 0)
	m.expectWithin(t, unlucky, 2*time.Second)
}
