//go:build long || tooling

package gateway

import (
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

func TestProofsAreAwaitedOnSlowLinks(t *testing.T) {
	r := newRig(t).at(release.Stamps)
	r.config.Replicas = distantReplicas{}
	r.wantProofs()
}
