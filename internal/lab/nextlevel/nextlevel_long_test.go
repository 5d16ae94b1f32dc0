//go:build long

package nextlevel

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

func TestTheNextReleasePassesItsOwnTests(t *testing.T) {
	output := Next.Go(t, "test", "-vet=off", "-count=1", "-v", "-tags=nextlevel", "-run=^TestNextLevel",
		"./internal/lab/story", "./internal/clustermap", "./internal/coordinator", "./internal/protocol/env")
	if t.Log(output); strings.Contains(output, "no tests to run") {
		t.Error("a package has no such tests")
	}
}

func TestANewClusterIsFoundedAtItsProgramsOwnLevel(t *testing.T) {
	const script = `"$0" init --dir "$1" --trial-issuer-keys 2 $(printf -- "--site %s=127.0.0.1 " a b c d e) >/dev/null &&
		"$0" node --check --cluster "$1/cluster.toml" --name validator-0-a`
	if output, err := exec.Command("sh", "-c", script, Next.Build(t), t.TempDir()+"/cluster").CombinedOutput(); err != nil || !strings.Contains(string(output), fmt.Sprint("at level ", release.Newest+1)) {
		t.Errorf("%v: %s", err, output)
	}
}
