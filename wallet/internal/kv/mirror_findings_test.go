//go:build findings

package kv

import (
	"os"
	"testing"
)

// Bug 1014. TestOldMirrorThatCannotBeLookedAtIsNotTakenForGone requires this refusal, of a disk that then comes back.
func TestANewMirrorIsStartedThoughTheOldOnesFailedDiskIsMounted(t *testing.T) {
	store, first, second := twoMirrors(t)
	must(0, os.Remove(first))
	must(0, os.Symlink(first, first))
	if err := use(store, second); err != nil {
		t.Error(err)
	}
}
