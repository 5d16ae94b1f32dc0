package client_test

import (
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/clustermap"
)

// Site e holds the map of a founding that failed, which lacks the validators that have since moved at the other four sites.
func TestAClientStartsThoughOneSiteHoldsAFailedFounding(t *testing.T) {
	sites, config := startWithThief(t)
	give(signedList(17, sites, mapReplicas(0, 1, 2)), sites[:4]...)
	give(signedList(clustermap.FirstVersion(1), sites[4:], mapReplicas(0, 1, 2)), sites[4])
	sites[0].server.Close() // so that e is sure to be heard
	sites[1].server.Close()
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
}
