//go:build tooling

package cli

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Bug 215. This test needs Node.
func TestTheJavaScriptExampleMayBeRunAgain(t *testing.T) {
	d := startDemo(t, t.TempDir())
	pay := func(args ...string) (printed, said string, exitCode int) {
		var complaints strings.Builder
		cmd := exec.CommandContext(t.Context(), "node", append([]string{"../../examples/javascript/pay.mjs", d.path("js.key")}, args...)...)
		cmd.Stderr = &complaints
		out, _ := cmd.Output()
		return strings.TrimSpace(string(out)), complaints.String(), cmd.ProcessState.ExitCode()
	}
	address, _, _ := pay()
	coin := d.run("wallet pay" + atDemo + " --wallet @alice.wallet " + address + " 40")["receipt"].(string)

	first, said, exitCode := pay(d.dir, coin, d.address("bob"))
	if exitCode != 0 {
		t.Fatalf("the first run exited with %d: %s", exitCode, said)
	}
	time.Sleep(time.Second) // a payment that was signed anew would now have another expiry
	if again, said, exitCode := pay(d.dir, coin+"\r\n", " "+strings.ToUpper(d.address("bob"))); again != first || exitCode != 0 || !strings.HasPrefix(said, "ANSWER_CONFIRMED") {
		t.Errorf("the second run printed %q after %q, and exited with %d: %s", again, first, exitCode, said)
	}
	if printed, said, exitCode := pay(d.dir, coin, d.address("alice")); printed != "" || exitCode != 1 || !strings.Contains(said, d.address("bob")) {
		t.Errorf("a run for another payee printed %q, and exited with %d: %s", printed, exitCode, said)
	}
	for range 2 {
		if printed, said, exitCode := pay(d.dir, first, address); printed != "" || exitCode != 1 || !strings.HasPrefix(said, "ANSWER_INVALID") {
			t.Errorf("a run with another's coin printed %q, and exited with %d: %s", printed, exitCode, said)
		}
	}
	d.expect("wallet receive"+atDemo+" --wallet @bob.wallet "+first, "received", 40.0)
}

// This test needs Node.
func TestTheJavaScriptExampleDoesNotCallItsOwnFailureUnpaid(t *testing.T) {
	d := startDemo(t, t.TempDir())
	pay := func(args ...string) (said string, exitCode int) {
		cmd := exec.CommandContext(t.Context(), "node", append([]string{"../../examples/javascript/pay.mjs"}, args...)...)
		out, _ := cmd.CombinedOutput()
		return strings.TrimSpace(string(out)), cmd.ProcessState.ExitCode()
	}
	key, bob := d.path("js.key"), d.address("bob")
	address, _ := pay(key)
	paid := d.run("wallet pay" + atDemo + " --wallet @alice.wallet " + address + " 40")
	coin := paid["receipt"].(string)
	if said, exitCode := pay(key, d.dir, coin, bob); exitCode != 0 {
		t.Fatalf("the first run exited with %d: %s", exitCode, said)
	}
	for cause, args := range map[string][]string{
		"provider-default.pem": {key, d.path("elsewhere"), coin, bob},
		"no key":               {key + "x", d.dir, coin, bob},
		"short receipt":        {key, d.dir, paid["full_receipt"].(string), bob},
	} {
		if said, exitCode := pay(args...); exitCode != 3 || !strings.Contains(said, cause) {
			t.Errorf("a repeat that should fail for %q exited with %d: %s", cause, exitCode, said)
		}
	}
}

// This test needs Node and OpenSSL.
func TestTheJavaScriptExamplePaysWithAP256KeyThroughWebCrypto(t *testing.T) {
	d := startDemo(t, t.TempDir())
	output := func(program string, args ...string) string {
		var complaints strings.Builder
		cmd := exec.CommandContext(t.Context(), program, args...)
		cmd.Stderr = &complaints
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%s: %v: %s", program, err, &complaints)
		}
		return strings.TrimSpace(string(out))
	}
	const script = "../../examples/javascript/pay.mjs"
	output("openssl", "ecparam", "-name", "prime256v1", "-genkey", "-out", d.path("js.key"))
	output("openssl", "ec", "-in", d.path("js.key"), "-pubout", "-out", d.path("js.pem"))
	address := output("node", script, d.path("js.key"))
	d.expect("wallet add phone --device-key @js.pem --wallet @bob.wallet", "address", address)
	coin := d.run("wallet pay" + atDemo + " --wallet @alice.wallet " + address + " 40")["receipt"].(string)
	d.expect("wallet receive"+atDemo+" --wallet @bob.wallet "+output("node", script, d.path("js.key"), d.dir, coin, d.address("bob")), "received", 40.0)
}
