//go:build long && findings

package sim

import (
	"testing"

	"kestrel.example/kestrel/internal/lab/fault"
)

// Bug 3300.
func TestAProviderThatFloodsDelaysNoOther(t *testing.T) { requireBounds(t, fault.Flood, 2) }
