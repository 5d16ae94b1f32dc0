//go:build tooling

package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/provider/paylist"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// serve serves one of the demo's wallets until the test ends, and returns its URL.
func (d *runningDemo) serve(name string) string {
	ctx, stop := context.WithCancel(context.Background())
	reader, writer := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- execute(ctx, "", writer, "wallet", "serve", "--cluster", d.path("cluster.toml"), "--wallet", d.path(name), "--listen", "127.0.0.1:0")
		writer.Close()
	}()
	d.t.Cleanup(func() {
		if stop(); <-ended != nil {
			d.t.Error("the service failed")
		}
	})
	line, _ := bufio.NewReader(reader).ReadString('\n')
	return strings.TrimSpace(line[strings.LastIndex(line, " ")+1:])
}

// This test needs Python and Node.
func TestABanksDayAgainstTheDemo(t *testing.T) {
	d := startDemo(t, t.TempDir())
	t.Setenv("KESTREL_TOKEN", d.run("wallet grant examples pay --wallet @alice.wallet")["token"].(string))
	url := d.serve("alice.wallet")
	for _, run := range [][4]string{
		{"python3", "bank.py", "monday", "(new)\nann 750\nbob 1000\nshop 250\n"}, {"node", "bank.mjs", "monday", "(a repeat)\nann 750\nbob 1000\nshop 250\n"},
		{"node", "bank.mjs", "tuesday", "(new)\nann 1500\nbob 2000\nshop 500\n"}, {"python3", "bank.py", "tuesday", "(a repeat)\nann 1500\nbob 2000\nshop 500\n"},
	} {
		if said, err := exec.CommandContext(t.Context(), run[0], "../../examples/bank/"+run[1], url, run[2]).CombinedOutput(); string(said) != "sale: VERDICT_ACCEPTED "+run[3] {
			t.Fatalf("%s gave %v: %s", run[:3], err, said)
		}
	}
	d.payAList()
	d.runTheIssuersDay()
}

func (d *runningDemo) write(name, text string) {
	if err := os.WriteFile(d.path(name), []byte(text), 0o700); err != nil {
		d.t.Fatal(err)
	}
}

// payAList uses the commands while the service has the wallet.
func (d *runningDemo) payAList() {
	const pay = "wallet pay-list @list.csv --wallet @alice.wallet"
	list := fmt.Sprintf("\ufeffAddress;Amount;Reference\r\n%s;5;007\r\n%[1]s;6;=1+1\r\n", d.address("bob"))
	d.write("list.csv", list)
	d.expect(pay+" --dry-run", "paid", 0.0)
	d.expect(pay, "paid_earlier", 0.0)
	d.expect(pay, "paid_earlier", 2.0)
	d.write("list.csv", strings.Replace(list, ";5;", ";7;", 1))
	d.refuse(pay, "nothing more was paid")
	d.refuse("wallet pay-list @list.csv.paid.csv --wallet @alice.wallet", "file of outcomes")
	d.write("bonus.csv", strings.Replace(list, ";5;", ";8;", 1))
	bonus := strings.Replace(pay, "list.csv", "bonus.csv", 1)
	d.refuse(bonus+" --idempotency-key bonus", "--after")
	first, _ := paylist.Parse(list, paylist.Format{}, money.Owner{})
	if err := execute(d.t.Context(), "", new(strings.Builder), "wallet", "pay-list", d.path("bonus.csv"), "--wallet", d.path("alice.wallet"), "--idempotency-key", "bonus", "--after", wallet.ContentsKey(first.Payees)); err != nil {
		d.t.Error(err)
	}
	d.expect(bonus+" --idempotency-key bonus", "paid", 2.0)
	d.refuse(bonus, `under the key "bonus"`)
	d.expect("wallet pay-list --give-up --idempotency-key bonus --wallet @alice.wallet", "given_up", "bonus")
	d.write("bonus.csv", strings.NewReplacer(";5;", ";1;", ";6;", ";2;").Replace(list))
	d.refuse(bonus, "nothing more was paid")
	d.write("new\u00a0name.csv", strings.Replace(list, ";5;", ";9;", 1))
	if err := execute(d.t.Context(), "", new(strings.Builder), "wallet", "pay-list", d.path("new\u00a0name.csv"), "--wallet", d.path("alice.wallet")); !strings.Contains(fmt.Sprint(err), "1 of these lines have been paid") {
		d.t.Errorf("a list that is edited and renamed gives %v", err)
	}
	var statement strings.Builder
	outcomes, err := os.ReadFile(d.path("list.csv.paid.csv"))
	err = errors.Join(err, execute(d.t.Context(), "", &statement, "wallet", "statement", "--csv", "--from", "2000-01-01", "--wallet", d.path("alice.wallet")))
	if err != nil || !strings.Contains(statement.String(), ",paid,'007,kes1") || !strings.Contains(statement.String(), ",paid,'=1+1,kes1") {
		d.t.Errorf("%v: the statement is\n%s", err, &statement)
	}
	d.expect("wallet receive"+atDemo+" --wallet @bob.wallet kesr1"+strings.Fields(strings.Split(string(outcomes), "kesr1")[1])[0], "received", 5.0)
}

func (d *runningDemo) runTheIssuersDay() {
	d.write("banks.csv", fmt.Sprintf("address,amount\n%s,700\n%s,300\n", d.address("alice"), d.address("bob")))
	d.run("mint --list @banks.csv --valid-for 0.01d --order @mint.json" + asIssuer)
	d.t.Setenv(keyPassphraseVariable, "open sesame")
	d.expect("issuer public-key @offline/issuer-1.key", "public_key", d.run("issuer keygen @locked.key --encrypt --from @offline/issuer-1.key")["public_key"])
	d.write("signer", fmt.Sprintf(`#!/usr/bin/env node
const fs = require("fs"), key = fs.readFileSync(%q);
for (const line of fs.readFileSync(0, "utf8").trim().split("\n")) console.log(require("crypto").sign(null, Buffer.from(line, "hex"), key).toString("hex"));
`, d.path("offline/issuer-2.key")))
	outside := " --yes --signer @signer --public-key "
	d.refuse("issuer sign @mint.json"+outside+d.run("issuer public-key @offline/issuer-3.key")["public_key"].(string), "not what key")
	settle := func(order, wallet string) map[string]any {
		d.run("issuer sign --yes --key @locked.key " + order)
		d.run("issuer sign " + order + outside + d.run("issuer public-key @offline/issuer-2.key")["public_key"].(string))
		return d.expect("issuer submit "+order+wallet, "answer", "confirmed")
	}
	bobs := settle("@mint.json", asIssuer)["payees"].([]any)[1].(map[string]any)
	d.expect("wallet receive"+atDemo+" --wallet @bob.wallet "+bobs["receipt"].(string), "received", 300.0)
	d.run("redeem 200 --valid-for 10m --order @redeem.json --wallet @alice.wallet")
	settle("@redeem.json", " --wallet @alice.wallet")
	d.refuse("issuer report"+asIssuer, "do not add up")
	if orders := d.run("issuer orders @redeem.json" + asIssuer)["orders"].([]any); len(orders) != 3 || strings.Count(fmt.Sprint(orders), "state:settled") != 3 {
		d.t.Errorf("the orders are %v", orders)
	}
	d.expect("issuer report"+asIssuer, "all_redeemed", 200.0)
}
