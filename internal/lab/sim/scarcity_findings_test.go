//go:build long && findings

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
)

// These are bug 3300.

func TestTwoSitesAreLostBesideARobbedMachineInUnderTwoSeconds(t *testing.T) {
	requireBounds(t, fault.RobbedTwoSites, 3)
}

func TestAProviderThatFloodsDelaysNoOther(t *testing.T) { requireBounds(t, fault.Flood, 2) }
