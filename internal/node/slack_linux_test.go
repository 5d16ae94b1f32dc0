package node

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// A start once hung before its first line, and executing the program a second time was the suspect.
func TestRelaxingTimersDoesNotStartTheProgramAgain(t *testing.T) {
	const childVariable, started = "KESTREL_TEST_RELAXES", "the test has started\n"
	if os.Getenv(childVariable) != "" {
		os.Stdout.WriteString(started)
		RelaxTimers()
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if said, err := child.Output(); err != nil || strings.Count(string(said), started) != 1 {
		t.Errorf("it said %q, and ended with %v", said, err)
	}
}
