package peers

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestHeartbeatsThatHaveWaitedDoNotTellTheTime(t *testing.T) {
	const life, sentAt = 7, time.Minute
	for _, c := range []struct {
		name          string
		echo          Stamp
		held          time.Duration
		waited, slack time.Duration
		tells         bool
	}{
		{name: "fresh", echo: Stamp{Life: life, At: sentAt}, waited: HeartbeatInterval, tells: true},
		{name: "read after a pause", echo: Stamp{Life: life, At: sentAt}, waited: 9 * time.Second},
		{name: "sent to an earlier life", echo: Stamp{Life: life - 1, At: sentAt}},
		{name: "on slow links", echo: Stamp{Life: life, At: sentAt}, waited: 4 * time.Second, slack: 6 * time.Second, tells: true},
		{name: "from peers that no longer hear us", echo: Stamp{Life: life, At: sentAt / 2}, held: sentAt / 2, waited: HeartbeatInterval, tells: true},
	} {
		table := NewTable(FoundingID(0), life)
		table.Now = sentAt + c.waited
		for site := protocol.Site(1); site < protocol.Sites; site++ {
			var h Heartbeat
			h.ID, h.Echo, h.Held, h.Wall = FoundingID(site), c.echo, c.held, int64(sentAt)
			table.Hear(&h, c.slack)
		}
		if _, tells := table.CurrentTime(time.Unix(0, int64(table.Now)), c.slack); tells != c.tells {
			t.Errorf("%s: that the time is known is %v", c.name, tells)
		}
	}
}
