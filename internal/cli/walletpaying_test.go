//go:build long || tooling

package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A counter is a desk with an issuer's wallet, at which each case has a directory of its own.
type counter struct {
	*desk
	issuer, keys string // flags
}

// wallet makes a wallet with the default settings and some money, and returns its address.
func (c counter) wallet(name string, coins ...uint64) string {
	address := c.run("", "wallet create + --no-passphrase --wallet @"+name)["address"].(string)
	c.give(name, coins...)
	return address
}

func (c counter) give(name string, coins ...uint64) {
	for _, value := range coins {
		minted := c.run("", fmt.Sprint("mint + ", value, " --to ", c.run("", "wallet address --wallet @"+name)["address"], c.issuer, c.keys))
		c.run("", "wallet receive + --wallet @"+name+" "+minted["receipt"].(string))
	}
}

func (c counter) wantBalance(name string, want any) {
	c.t.Helper()
	if got := c.run("", "wallet balance --wallet @"+name)["spendable"]; got != want {
		c.t.Errorf("%s has %#v, want %#v", name, got, want)
	}
}

func (c counter) wantExit(want int, command string) map[string]any {
	c.t.Helper()
	result, err := c.try("", command)
	if err == nil || exitCode(err) != want {
		c.t.Errorf("%s: got %v, want exit code %d", command, err, want)
	}
	return result
}

// twice runs a command two times, and wants the second to repeat the first.
func (c counter) twice(command, field string) {
	c.t.Helper()
	if first, again := c.run("", command), c.run("", command); first["repeated"] != nil || again["repeated"] != true || again[field] != first[field] {
		c.t.Errorf("%s gave %v, and then %v", command, first, again)
	}
}

func (c counter) payArgs(args ...string) []string {
	return append([]string{"wallet", "pay", "--cluster", c.Config.Path(), "--wallet", filepath.Join(c.dir, "payer")}, args...)
}

func (c counter) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c counter) move(from, to string) {
	c.must(os.Rename(filepath.Join(c.dir, from), filepath.Join(c.dir, to)))
}

func TestTheWalletsCommandsForgiveTheirUsersSlips(t *testing.T) {
	d := newDesk(t)
	d.create("issuer")
	for name, run := range map[string]func(counter){
		"pasted request":     counter.pastedRequest,
		"retry":              counter.retry,
		"kills":              counter.kills,
		"changed refund":     counter.changedRefund,
		"keys for orders":    counter.keysForOrders,
		"unspendable":        counter.unspendable,
		"settled redeem":     counter.settledRedeem,
		"accents":            counter.accents,
		"large number":       counter.largeNumber,
		"lost file":          counter.lostFile,
		"old file":           func(c counter) { c.oldFile(0) },
		"old file, kept":     func(c counter) { c.oldFile(1) },
		"old file, replaced": func(c counter) { c.oldFile(2) },
	} {
		t.Run(name, func(t *testing.T) {
			keys := " --trial-key " + d.Config.TrialIssuerKeyPath(0) + " --trial-key " + d.Config.TrialIssuerKeyPath(1)
			run(counter{&desk{d.Cluster, t, t.TempDir()}, " --wallet " + filepath.Join(d.dir, "issuer"), keys})
		})
	}
}

func (c counter) pastedRequest() {
	c.wallet("payer", 1000)
	shop := c.wallet("shop")
	checked := c.run("", "wallet request order-17 250 --wallet @shop")["uri"].(string)
	c.twice("wallet pay + --wallet @payer "+checked, "id")
	for uri, refusal := range map[string]int{checked: 1, regexp.MustCompile(`&check=\w+`).ReplaceAllString(checked, ""): exitConflict} {
		c.must(execute(c.t.Context(), "", new(strings.Builder), c.payArgs(" "+uri+" \r\n")...))
		c.wantExit(refusal, "wallet pay + --wallet @payer "+uri+".")
		c.wantExit(refusal, "wallet pay + --wallet @payer "+uri[:len(uri)-1])
	}
	c.must(execute(c.t.Context(), "", new(strings.Builder), c.payArgs(strings.ToUpper(shop)+" ", "50\r")...))
	c.wantBalance("payer", 700.0)
}

func (c counter) retry() {
	c.wallet("payer", 500, 500)
	payee := c.wallet("payee")
	pay := "wallet pay + --wallet @payer " + payee
	c.wantExit(1, pay+" 5000 --idempotency-key a")
	c.wantExit(1, pay+" 100 --idempotency-key=")
	if err := execute(c.t.Context(), "", fullDisk{}, c.payArgs(payee, "100")...); exitCode(err) != exitPaidUnseen {
		c.t.Errorf("with its output on a full disk: %v", err)
	}
	shards := c.Config.NodesOf(protocol.Shard)[:3]
	c.Pause(shards...)
	c.wantExit(exitNotKnown, pay+" 100 --idempotency-key a --timeout 1s")
	c.Resume(shards...)
	c.wantExit(exitNotKnown, pay+" 100 --idempotency-key a --credential @none")
	c.run("", pay+" 100 --idempotency-key a")
	c.twice(pay+" 100 --idempotency-key b", "receipt")
	_, err := c.Kestrel(c.t.Context(), c.payArgs(payee, "101", "--idempotency-key", "b")...)
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != exitConflict {
		c.t.Errorf("with other contents, the process gave %v", err)
	}
	c.wantBalance("payer", 700.0)
}

// Each payment's process is killed a little later than the last one's, and is then run again.
func (c counter) kills() {
	const payments = 20
	c.wallet("payer", 500, 500)
	payee, began := c.wallet("payee"), time.Now()
	pay := func(ctx context.Context, i int) error {
		_, err := c.Kestrel(ctx, c.payArgs(payee, "10", "--idempotency-key", fmt.Sprint(i))...)
		return err
	}
	c.must(pay(c.t.Context(), 0))
	took := time.Since(began)
	for i := 1; i < payments; i++ {
		ctx, cancel := context.WithTimeout(c.t.Context(), took*time.Duration(i)/payments)
		pay(ctx, i)
		cancel()
		c.must(pay(c.t.Context(), i))
	}
	c.wantBalance("payer", 1000.0-10*payments)
}

func (c counter) changedRefund() {
	payer, other := c.wallet("payer", 1000), c.wallet("other")
	c.wallet("shop", 100)
	to := c.run("", "wallet request order-1 100 --wallet @shop")["request"].(map[string]any)["to"].(string)
	c.wantExit(1, "wallet receive + --wallet @shop "+c.run("", "wallet pay + --wallet @payer "+to+" 50")["receipt"].(string))
	refund := "wallet refund + --wallet @shop " + c.run("", "wallet refunds --wallet @shop")["refunds"].([]any)[0].(map[string]any)["coin"].(string) + " "
	c.twice(refund+other+" --idempotency-key r", "id")
	c.wantExit(exitConflict, refund+payer)
	c.wantExit(exitConflict, "wallet pay + --wallet @shop --idempotency-key r "+other+" 50")
	c.wantBalance("shop", 100.0)
}

func (c counter) sign(order string) {
	for holder := range 2 {
		c.run("", "issuer sign --yes "+order+" --key "+c.Config.TrialIssuerKeyPath(holder))
	}
}

func (c counter) keysForOrders() {
	mint := "mint + --to " + c.wallet("bank") + c.issuer
	c.twice(mint+c.keys+" 1000 --idempotency-key monday", "id")
	c.wantExit(exitConflict, mint+c.keys+" 1001 --idempotency-key monday")
	c.twice(mint+" 7 --idempotency-key tuesday --order @order", "digest")
	c.sign("@order")
	if again := c.run("", mint+" 7 --idempotency-key tuesday --order @order"); again["signatures"] != 2.0 {
		c.t.Errorf("preparing a signed order again gave %v", again)
	}
	c.wantExit(exitConflict, "issuer submit @order + --idempotency-key monday"+c.issuer)
	c.twice("issuer submit @order + --idempotency-key tuesday"+c.issuer, "id")
	c.give("bank", 1000)
	c.twice("redeem 400 + --wallet @bank --idempotency-key monday"+c.keys, "id")
	c.wantBalance("bank", 600.0)
}

func (c counter) unspendable() {
	c.wallet("payer", 1000)
	for _, to := range []string{"kes1aebaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaqtne5ca", c.Config.Genesis.Issuer().String()} {
		c.wantExit(1, "wallet pay + --wallet @payer "+to+" 400")
		c.wantExit(1, "mint 400 + --to "+to+c.issuer+c.keys)
	}
	c.wantBalance("payer", 1000.0)
}

func (c counter) settledRedeem() {
	c.wallet("bank", 1000)
	c.run("", "redeem 400 + --wallet @bank --order @order")
	c.sign("@order")
	id := c.run("", "issuer submit @order + --wallet @bank")["id"]
	if told := c.run("", "issuer submit @order + "+c.issuer); told["answer"] != "confirmed" || told["id"] != id {
		c.t.Errorf("the issuer is told %v", told)
	}
}

func (c counter) accents() {
	c.wallet("store")
	c.run("", "wallet add --wallet @store Jos\u00e9")
	c.wantExit(1, "wallet add --wallet @store Jose\u0301")
}

func (c counter) largeNumber() {
	const large = "9007199254740993"
	address := c.wallet("bank", 1<<53+1)
	c.wantBalance("bank", large)
	for _, command := range []string{"owners", "receipts", "request r " + large, "requests", "pay + " + address + " " + large, "status"} {
		if result := c.run("", "wallet "+command+" --wallet @bank"); !strings.Contains(fmt.Sprint(result), large) || strings.Contains(fmt.Sprint(result), "e+15") {
			c.t.Errorf("%s is read as %v", command, result)
		}
	}
}

func (c counter) lostFile() {
	phrase := c.run("", "wallet create + --no-passphrase --wallet @phone")["phrase"].(string)
	c.give("phone", 200_000)
	c.run("", "wallet pay + --wallet @phone "+c.wallet("cafe")+" 350")
	c.must(os.Remove(filepath.Join(c.dir, "phone")))
	if _, err := c.try("", "wallet balance --wallet @phone"); err == nil || !strings.Contains(err.Error(), `"kestrel wallet restore" with the same --wallet`) {
		c.t.Errorf("the owner of a lost file is told: %v", err)
	}
	var said strings.Builder
	root := Root()
	root.SetArgs([]string{"wallet", "restore", "--cluster", c.Config.Path(), "--no-passphrase", "--wallet", filepath.Join(c.dir, "another")})
	root.SetIn(strings.NewReader(phrase))
	root.SetOut(&said)
	root.SetErr(&said)
	if c.must(root.ExecuteContext(c.t.Context())); !strings.Contains(said.String(), "only the keys are restored") {
		c.t.Errorf("a restore that read no mirror said: %s", &said)
	}
	c.run(phrase, "wallet restore + --no-passphrase --wallet @phone")
	c.wantBalance("phone", 199_650.0)
}

// oldFile puts back two wallet files, whose owners have named so many mirrors. The second is named while the first is away.
func (c counter) oldFile(mirrors int) {
	c.wallet("payer", 100_000)
	c.wallet("shop")
	pay := "wallet pay + --wallet @payer " + c.run("", "wallet request order-17 250 --wallet @shop")["uri"].(string)
	for _, name := range []string{"payer", "shop"} {
		if mirrors > 0 {
			c.run("", "wallet mirror @"+name+".second --wallet @"+name)
		}
		content, err := os.ReadFile(filepath.Join(c.dir, name))
		c.must(errors.Join(err, os.WriteFile(filepath.Join(c.dir, name+".backup"), content, 0o600)))
		if mirrors > 1 {
			c.move(name+".second", "away")
			c.run("", "wallet mirror @"+name+".third --wallet @"+name)
			c.move("away", name+".second")
		}
	}
	c.give("payer", 300, 600)
	receipt := c.run("", pay)["receipt"].(string)
	c.run("", "wallet receive + --wallet @shop "+receipt)

	c.move("payer.backup", "payer")
	c.move("shop.backup", "shop")
	c.wantExit(1, "wallet receive + --wallet @shop "+receipt)
	if mirrors > 1 {
		c.wantExit(1, "wallet check + --wallet @payer")
		c.wantExit(exitNotKnown, pay)
	} else if again := c.run("", pay); again["receipt"] != receipt {
		c.t.Errorf("the request is paid again: %v", again)
	}
}
