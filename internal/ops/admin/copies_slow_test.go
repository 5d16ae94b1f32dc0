//go:build long || tooling

package admin

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/protocol"
)

// The reader has adopted what a failed founding left at site e. Site a has gone on, in the old epoch or in a rival.
func TestAFoundingFindsTheCopyThatHasGoneFurthestWhicheverItReadFirst(t *testing.T) {
	for _, rival := range []bool{false, true} {
		b := newBed(t)
		for _, l := range b.listeners {
			l.Close()
		}
		loser, line := b.refounded(b.cluster.Map(), 1), b.cluster.Map()
		if rival {
			line = b.refounded(line, 2)
		}
		line = b.revoking(line, "abc")
		reader := b.client(b.credential(mapAt(0), clustermap.FirstVersion(2)))
		reader.cluster.Adopt(loser)
		for site, m := range map[protocol.Site]*clustermap.Map{0: line, 4: loser} {
			c := b.client(b.credential(protocol.Node{Role: protocol.Validator, Site: site}, 0))
			c.cluster.Adopt(m)
			b.serveAs(c, reader)
		}
		copies, sites := reader.AllCopies(t.Context())
		for tries := 0; sites.Len() < 2 && tries < 15; tries++ { // on a busy machine an answer may come too late
			copies, sites = reader.AllCopies(t.Context())
		}
		from := clustermap.Furthest(copies.Maps)
		if next := must(from.Refound(from.Nodes, time.Unix(3, 0), copies.Maps...)); next.Epoch() != 2 || next.Admits(protocol.Operator, "thief", "abc") {
			t.Errorf("with a rival %t, %d sites answer, and version %d revokes %v", rival, sites.Len(), next.Version, next.Revoked)
		}
	}
}
