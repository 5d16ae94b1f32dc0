package cli

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
)

// keepBooks goes on from runAStall: the stall is paid the wrong amount, pays it back, and loses its file and part of its mirror.
func (d *runningDemo) keepBooks(phrase string) {
	const file, stall = " --wallet @market.wallet ", " --wallet @market.wallet --owner stall "
	request := d.run("wallet request =1+1 10" + stall)["request"].(map[string]any)
	paid := d.run("wallet pay" + atDemo + " --wallet @alice.wallet " + request["to"].(string) + " 11")
	d.refuse("wallet receive"+atDemo+stall+paid["receipt"].(string), "owed back")
	refund := func() map[string]any {
		return d.run("wallet refunds" + atDemo + stall)["refunds"].([]any)[0].(map[string]any)
	}
	owed := refund()
	if owed["state"] != "owed" || owed["amount"] != 11.0 {
		d.t.Errorf("the refund is %v", owed)
	}
	payBack := "wallet refund" + atDemo + stall + owed["coin"].(string) + " " + d.address("alice")
	d.expect(payBack, "id", d.expect(payBack, "answer", "confirmed")["id"])
	if after := refund(); after["state"] != "refunded" {
		d.t.Errorf("the refund is %v", after)
	}
	for command, want := range map[string]string{
		"requests --csv": "\n'=1+1,10,unpaid,", "receipts --csv": ",75,order-1,", "refunds": "the coin is worth 11", "requests": "order-1    75      paid",
	} {
		var out strings.Builder
		err := execute(d.t.Context(), "", &out, strings.Fields(strings.ReplaceAll("wallet "+command+stall, "@", d.dir+"/"))...)
		if err != nil || !strings.Contains(out.String(), want) {
			d.t.Errorf("wallet %s: %v: want %q in\n%s", command, err, want, &out)
		}
	}

	d.t.Setenv(newPassphraseVariable, "open oats")
	d.run("wallet passphrase" + file)
	d.refuse("wallet balance"+stall, "passphrase is wrong")
	d.t.Setenv(passphraseVariable, "open oats")
	d.expect("wallet balance"+stall, "spendable", 75.0)

	mirror, err := os.ReadFile(d.path("second.mirror"))
	clear(mirror[:2*os.Getpagesize()])
	if err := errors.Join(err, os.WriteFile(d.path("second.mirror"), mirror, 0o600), os.Remove(d.path("market.wallet"))); err != nil {
		d.t.Fatal(err)
	}
	inLines := strings.ReplaceAll(phrase, " ", "\n")
	if _, err := d.try(inLines, "wallet restore --mirror @second.mirror"+file); err == nil || !strings.Contains(err.Error(), "--salvage") {
		d.t.Errorf("restoring from a damaged mirror: %v", err)
	}
	if _, err := d.try(inLines, "wallet restore --salvage @second.mirror"+atDemo+file); err != nil {
		d.t.Fatal(err)
	}
	pay := "wallet pay" + atDemo + stall + d.address("bob") + " 75"
	d.refuse(pay, "wallet accept")
	d.run("wallet accept" + stall)
	d.expect("wallet check"+atDemo+stall, "spendable", 75.0)
	d.expect(pay, "answer", "confirmed")
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, errors.New("no space left") }

// createsNoWalletUnseen needs only the demo's cluster file.
func (d *runningDemo) createsNoWalletUnseen() {
	err := execute(d.t.Context(), "", fullDisk{}, "wallet", "create", "--cluster", d.path("cluster.toml"), "--wallet", d.path("unseen"), "--mirror", d.path("unseen.mirror"))
	for _, name := range []string{"unseen", "unseen.mirror"} {
		if _, missing := os.Stat(d.path(name)); err == nil || missing == nil {
			d.t.Errorf("%v, and %s is there though nobody saw its phrase", err, name)
		}
	}
}

func TestPayShowsWhatARequestAsksForBeforeItOpensTheWallet(t *testing.T) {
	const uri = "kestrel:kes1aembo6ha74uymemd6q47f5pea3pdxijym2ysxu3hftrh3h4ww53p5k3cmx6a?amount=987654&expiry=1&reference=tea&network="
	var shown strings.Builder
	root := Root()
	root.SetArgs([]string{"wallet", "pay", "--wallet", t.TempDir() + "/none", uri + money.Network{}.String()})
	root.SetIn(strings.NewReader(""))
	root.SetOut(io.Discard)
	root.SetErr(&shown)
	if err := root.Execute(); !errors.Is(err, os.ErrNotExist) || !strings.Contains(shown.String(), `"tea" asks for 987654`) {
		t.Errorf("%v: it showed %q", err, &shown)
	}
}
