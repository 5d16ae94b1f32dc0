// Package nextlevel builds a release of the level after this one, so that tests can upgrade to it.
//
// That release is never in the source tree. It is the edits in next.edits, which the go command applies with -overlay.
// They bring in one of each sort of format, and so also show how to add one. Tests with the build tag nextlevel run inside that release.
package nextlevel

import (
	_ "embed"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/lab/planted"
)

// A Release is the edits that make it.
type Release string

// This is the source tree as it is.
const This Release = ""

// Next works at this level and the next.
//
//go:embed next.edits
var Next Release

// AfterNext works at the two levels after this one.
var AfterNext = Next + `
in internal/protocol/release/release.go
- levelCount )
+ AfterNext
+ levelCount )`

// Go runs the go command at the root of the release, and returns its output.
func (r Release) Go(t *testing.T, verb string, args ...string) string {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	if r != This {
		overlay, err := planted.Overlay(root, string(r), t.TempDir())
		if err != nil {
			t.Fatalf("internal/lab/nextlevel/next.edits no longer fits the code: %v", err)
		}
		args = slices.Concat([]string{"-overlay", overlay}, args)
	}
	cmd := exec.CommandContext(t.Context(), "go", slices.Concat([]string{"-C", root, verb}, args)...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("go %s: %v\n%s", verb, err, output)
	}
	return string(output)
}

// Build returns the path of the release's kestrel.
func (r Release) Build(t *testing.T) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "kestrel")
	r.Go(t, "build", "-buildvcs=false", "-ldflags=-w", "-o", program, "./cmd/kestrel")
	return program
}
