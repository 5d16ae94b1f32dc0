//go:build findings

package peers

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// The slack of slow links takes a minute to fade, and a pause that is shorter than the slack passes for a slow link.
func TestAPauseSoonAfterSlowLinksHidesNoTime(t *testing.T) {
	const life, slack = 7, 6 * time.Second
	table := NewTable(FoundingID(0), life)
	for _, waited := range []time.Duration{HeartbeatInterval, 4500 * time.Millisecond} {
		sentAt := table.Now
		table.Now += waited
		for site := protocol.Site(1); site < protocol.Sites; site++ {
			var h Heartbeat
			h.ID, h.Echo, h.Wall = FoundingID(site), Stamp{Life: life, At: sentAt}, int64(sentAt)
			table.Hear(&h, slack)
		}
	}
	if _, tells := table.CurrentTime(time.Unix(0, int64(table.Now)), slack); tells {
		t.Error("heartbeats from before the pause tell the time")
	}
}
