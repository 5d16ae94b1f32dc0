//go:build long || tooling

package released

import "testing"

func TestTheStoredDataOfTheReleaseOpensWhole(t *testing.T) {
	ctx, c := startUnpacked(t, unpack(t))
	wantWhole(ctx, t, c)
}
