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
	for _, wrongBy := range []time.Duration{0, time.Hour, -time.Hour} { // our clock, and one peer's
		table.Peers[1].Wall = table.Peers[2].Wall + int64(wrongBy)
		if got := table.LikelyTime(time.Unix(0, int64(table.Now+wrongBy)), slack).UnixNano(); got != int64(table.Now) {
			t.Errorf("with two clocks wrong by %v, the time is taken for %v at %v", wrongBy, time.Duration(got), table.Now)
		}
	}
}

func TestASitesClockComesFromEitherOfItsHostsOnce(t *testing.T) {
	const life = 7
	table := NewTable(FoundingID(0), life)
	table.Now = time.Minute
	for _, c := range []struct {
		site               protocol.Site
		byOtherHost, tells bool
	}{{1, false, false}, {1, true, false}, {4, true, true}} {
		var h Heartbeat
		h.ID, h.ByOtherHost, h.Echo = FoundingID(c.site), c.byOtherHost, Stamp{Life: life, At: table.Now}
		table.Hear(&h, 0)
		if _, tells := table.CurrentTime(time.Unix(0, 0), 0); tells != c.tells {
			t.Errorf("after %+v, that the time is known is %v", c, tells)
		}
	}
}
