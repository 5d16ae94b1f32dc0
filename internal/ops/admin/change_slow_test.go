//go:build long || tooling

package admin

import (
	"testing"

	"kestrel.example/kestrel/internal/clustermap"
)

func TestAMapThatHasGoneBackTakesNoCommandAndSignsNothing(t *testing.T) {
	b := newBed(t)
	keepers := b.start(0, 1, 2, 3, 4)
	first := b.cluster.Map()
	must(b.operator().Change(t.Context(), acceptBank))
	for _, keeper := range keepers {
		keeper.certify(t.Context())
	}
	b.mu.Lock()
	b.machine = must(clustermap.Open(first.Next().Next().Checkpoint())) // another line, which has already passed the first
	b.mu.Unlock()
	_, err := b.operator().Change(t.Context(), clustermap.Command{Verb: clustermap.Revoke, Serial: "a"})
	if !IsFinal(err) || !keepers[0].GoneBack() {
		t.Errorf("a command got %v", err)
	}
	if body, _, _ := keepers[0].Client.do(t.Context(), call{node: mapAt(1), path: "/map/signature?version=3"}); len(body) > 0 {
		t.Error("a replica signed a version of the other line")
	}
}
