package admin

import (
	"net/http"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/protocol"
)

func TestOnlyThreeSitesShowThatAClockIsBehind(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		b := newBed(t)
		b.start(0, 1, 2, 3, 4)
		c := b.operator()
		c.Gather(t.Context())
		for site, want := range []time.Duration{0, 0, time.Hour} {
			c.clocks.note(protocol.Site(site), http.Header{"Date": {time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)}})
			if got, known := c.SitesLead(); got.Round(time.Minute) != want || !known {
				t.Errorf("with %d sites an hour ahead, the lead is %s", site+1, got)
			}
		}
	})
}

func TestTheSitesLeadIsNotKnownUntilThreeHaveAnswered(t *testing.T) {
	var c Client
	for site, want := range []bool{false, false, true} {
		c.clocks.note(protocol.Site(site), http.Header{"Date": {time.Now().UTC().Format(http.TimeFormat)}})
		if _, known := c.SitesLead(); known != want {
			t.Errorf("after %d sites have answered, it is known: %t", site+1, known)
		}
	}
}
