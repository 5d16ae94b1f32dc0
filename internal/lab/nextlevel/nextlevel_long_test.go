//go:build long

package nextlevel

import (
	"strings"
	"testing"
)

func TestTheNextReleasePassesItsOwnTests(t *testing.T) {
	output := Next.Go(t, "test", "-vet=off", "-count=1", "-v", "-tags=nextlevel", "-run=^TestNextLevel", "./internal/lab/story", "./internal/clustermap")
	if t.Log(output); strings.Contains(output, "no tests to run") {
		t.Error("a package has no such tests")
	}
}
