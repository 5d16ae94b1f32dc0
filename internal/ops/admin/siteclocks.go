package admin

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// siteClocks has the date of each site's latest answer. Every release's answers have one, in whole seconds.
type siteClocks struct {
	mu     sync.Mutex
	bySite [protocol.Sites]struct{ said, heardAt time.Time }
}

func (s *siteClocks) note(site protocol.Site, answer http.Header) {
	if said, err := http.ParseTime(answer.Get("Date")); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.bySite[site].said, s.bySite[site].heardAt = said, time.Now()
	}
}

// SitesLead returns by how many whole seconds the middle one of the sites' clocks is ahead of this machine's. It is not known until three have answered.
func (c *Client) SitesLead() (lead time.Duration, known bool) {
	c.clocks.mu.Lock()
	defer c.clocks.mu.Unlock()
	var leads []time.Duration
	for _, site := range c.clocks.bySite {
		if !site.said.IsZero() { // the time since then is measured, so it does not matter if our clock has been set
			leads = append(leads, time.Until(site.said.Add(time.Since(site.heardAt))))
		}
	}
	if slices.Sort(leads); len(leads) < protocol.Majority {
		return 0, false
	}
	low, high := leads[(len(leads)-1)/2], leads[len(leads)/2]
	return min(max(low, 0), high).Truncate(time.Second), true // our own breaks a tie
}
