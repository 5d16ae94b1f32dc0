package gateway

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestTheNextAuditIsInTheFutureHoweverRareAuditsAre(t *testing.T) {
	now := time.Date(2027, 1, 6, 0, 0, 1, 0, time.UTC)
	for years := range time.Duration(100) {
		for site := range protocol.Site(protocol.Sites) {
			if turn := nextTurn(now, site, (years+1)*365*24*time.Hour); !turn.After(now) {
				t.Fatalf("with an audit every %d years, the next at site %s is at %v", years+1, site, turn)
			}
		}
	}
}
