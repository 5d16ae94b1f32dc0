// Package portable runs tests again with some of the vector unit off. A processor that has
// AVX-512 IFMA would otherwise never test what the others run.
package portable

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/crypto/ed25519x8"
)

const vectorUnitOff, onlyAVX2 = "cpu.avx512dq=off", "cpu.avx512vl=off"

// Run runs the tests that match a pattern in a new process, which verifies signatures with the library alone.
// The pattern may match the calling test.
func Run(t *testing.T, pattern string) {
	t.Helper()
	run(t, pattern, vectorUnitOff, ed25519x8.Supported())
}

// RunWithAVX2 is [Run] for a process that may use AVX2, but no AVX-512.
func RunWithAVX2(t *testing.T, pattern string) {
	t.Helper()
	run(t, pattern, onlyAVX2, ed25519x8.UsesIFMA())
}

func run(t *testing.T, pattern, setting string, on bool) {
	t.Helper()
	if now := os.Getenv("GODEBUG"); now == vectorUnitOff || now == onlyAVX2 {
		if now == setting && on {
			t.Error("the vector unit cannot be turned off")
		}
		return
	}
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run", pattern)
	again.Env = append(os.Environ(), "GODEBUG="+setting)
	if output, err := again.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS") {
		t.Errorf("with GODEBUG=%s: %v\n%s", setting, err, output)
	}
}
