//go:build tooling

package cli

import (
	"os/exec"
	"strings"
	"testing"
)

// This test needs curl and Node.
func TestClientsInOtherLanguages(t *testing.T) {
	output := func(program string, args ...string) string {
		t.Helper()
		var complaints strings.Builder
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Dir, cmd.Stderr = "../../examples/javascript", &complaints
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s %s: %v\n%s", program, args, err, &complaints)
		}
		return strings.TrimSpace(string(out))
	}
	output("node", "vectors.mjs")

	d := startDemo(t, t.TempDir())
	if reply := output("sh", "-c", "curl "+d.suggested("curl")[0]); !strings.Contains(reply, "ANSWER_CONFIRMED") {
		t.Errorf("the demo's curl command printed %s", reply)
	}

	address := output("node", "pay.mjs", d.path("js.key"))
	funding := d.run("wallet pay" + atDemo + " --wallet @alice.wallet " + address + " 40")
	receipt := output("node", "pay.mjs", d.path("js.key"), d.dir, funding["receipt"].(string), d.address("bob"))
	d.expect("wallet receive"+atDemo+" --wallet @bob.wallet "+receipt, "received", 40.0)
}
