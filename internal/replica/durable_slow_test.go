//go:build long

package replica

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A durable anchor bars a disk that has gone back, so a test that has them no longer meets one that leaves no trace.
// So each such test runs again with anchors in memory, which are the default. Its limits are the same.
func TestATrueWordDoesWhatDurableAnchorsDo(t *testing.T) {
	asks := regexp.MustCompile(`(?m)^func (Test\w+)\(.*\n\twithDurableAnchors\(t\)`)
	files, _ := filepath.Glob("*_test.go") // the pattern is valid
	count := 0
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range asks.FindAllStringSubmatch(string(source), -1) {
			name := match[1]
			count++
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				output, err := exec.CommandContext(t.Context(), os.Args[0], "-word", "-test.v", "-test.run", "^"+name+"$").CombinedOutput()
				if err != nil || !strings.Contains(string(output), "--- PASS: "+name+" ") {
					t.Errorf("with -word: %v\n%s", err, output)
				}
			})
		}
	}
	if count == 0 {
		t.Error("no test asks for durable anchors")
	}
}
