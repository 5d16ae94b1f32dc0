//go:build long

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

// Bug 2062. One site vanishes, and another loses frames of one size. Any change to the cluster may alter what this seed does.
func TestLeadsDoNotKeepReturningToASiteThatLosesOneSizeOfFrame(t *testing.T) {
	requirePass(t, Run(82445550, Options{Level: release.Guards}))
}

// Bug 2560. Hosts stop for a quarter of a second now and then, and the links are two thirds full. Any change to the cluster may alter what this seed does.
func TestNoisyHostsBuildNoLongBacklog(t *testing.T) {
	requirePass(t, Run(2540002649, Options{}))
}
