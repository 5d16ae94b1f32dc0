// Package portable runs tests again with the vector unit off. A processor that has
// AVX-512 IFMA would otherwise never test what the others run.
package portable

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

const vectorUnitOff = "cpu.avx512dq=off"

// Run runs the tests that match a pattern in a new process, which verifies signatures with the library alone.
// The pattern may match the calling test.
func Run(t *testing.T, pattern string) {
	t.Helper()
	if os.Getenv("GODEBUG") == vectorUnitOff {
		if ed25519x8.Supported() {
			t.Error("the vector unit cannot be turned off")
		}
		return
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", pattern)
	again.Env = append(os.Environ(), "GODEBUG="+vectorUnitOff)
	if output, err := again.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") {
		t.Errorf("with GODEBUG=%s: %v\n%s", vectorUnitOff, err, output)
	}
}
