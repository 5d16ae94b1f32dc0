//go:build tooling

package cli

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

// This test needs curl. It does what the shop's README says, but for the directory and the port.
func TestShopSellsOneCoffeeForEachPayment(t *testing.T) {
	d := startDemo(t, t.TempDir())
	program := filepath.Join(t.TempDir(), "shop")
	if out, err := exec.Command("go", "build", "-o", program, "../../examples/shop").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	shop := exec.CommandContext(t.Context(), program, "-dir", d.dir, "-listen", "127.0.0.1:0")
	shop.Stderr = os.Stderr
	said, err := shop.StdoutPipe()
	readme, readErr := os.ReadFile("../../examples/shop/README.md")
	if err := errors.Join(err, readErr, shop.Start()); err != nil {
		t.Fatal(err)
	}
	greeting, _ := bufio.NewReader(said).ReadString('\n')
	url := strings.TrimSpace(strings.TrimPrefix(greeting, "The shop is at "))

	script := regexp.MustCompile("(?s)```sh\n(request=.*?)```").FindSubmatch(readme)[1]
	shell := exec.Command("sh", "-ec", strings.NewReplacer("http://127.0.0.1:8080", url, "kestrel-demo", d.dir).Replace(
		string(script)+"curl -sS http://127.0.0.1:8080/orders/$order/qr.png"))
	shell.Dir = "../.."
	out, err := shell.CombinedOutput()
	for _, words := range []string{"Here is your coffee", "received already", "paid: true", "\x89PNG"} {
		if err != nil || strings.Count(string(out), words) != 1 {
			t.Fatalf("%v: want %q once in:\n%s", err, words, out)
		}
	}
	const asShop = " --wallet @shop.wallet "
	d.expect("wallet balance"+asShop, "spendable", 350.0)
	d.expect("wallet pay"+asShop+d.address("bob")+" 100", "answer", "confirmed")
	if receipts := d.run("wallet receipts" + asShop)["receipts"].([]any); len(receipts) != 1 {
		t.Errorf("the running shop lists %v", receipts)
	}
	if err := errors.Join(shop.Process.Signal(os.Interrupt), shop.Wait()); err != nil {
		t.Fatal(err)
	}
	d.expect("wallet balance --wallet @shop.wallet", "spendable", 250.0)
}
