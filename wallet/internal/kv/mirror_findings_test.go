//go:build findings

package kv

import (
	"os"
	"testing"
)

// Bug 199. An older program marked the first mirror and was killed, and the second is lost.
func TestAThirdMirrorFollowsAnOlderProgramsUnfinishedChange(t *testing.T) {
	store, first, second := twoMirrors(t)
	wantError(t, crashAfter(namingNew, func() error { return use(store, second) }), "crash")
	editHead(first, func(h *head) { h.ReplacedBy = second })
	must(0, os.Remove(second))
	if err := use(store, second+".third"); err != nil {
		t.Error(err)
	}
}
