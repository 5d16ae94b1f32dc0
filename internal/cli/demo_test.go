package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"kestrel.example/kestrel/internal/local"
	"kestrel.example/kestrel/internal/ops/cluster"
)

func TestMain(m *testing.M) {
	local.Main(Kestrel)
	m.Run()
}

func execute(ctx context.Context, in string, out io.Writer, args ...string) error {
	root := Root()
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetArgs(args)
	root.SetIn(strings.NewReader(in))
	root.SetOut(out)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

// A runningDemo is `kestrel demo` after its tour.
type runningDemo struct {
	t         *testing.T
	dir, told string
	stop      func()
}

func startDemo(t *testing.T, dir string) *runningDemo {
	ctx, interrupt := context.WithCancel(context.Background())
	reader, writer := io.Pipe()
	ended := make(chan error, 1)
	go func() {
		ended <- execute(ctx, "", writer, "demo", "--dir", dir)
		writer.Close()
	}()
	d := &runningDemo{t: t, dir: dir}
	d.stop = sync.OnceFunc(func() {
		interrupt()
		if err := <-ended; err != nil {
			t.Errorf("the demo failed: %v", err)
		}
	})
	t.Cleanup(d.stop)
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		if d.told += lines.Text() + "\n"; strings.HasPrefix(lines.Text(), "The demo stays up") {
			go io.Copy(io.Discard, reader)
			return d
		}
	}
	t.Fatalf("the demo ended early:\n%s", d.told)
	return nil
}

func (d *runningDemo) path(name string) string { return filepath.Join(d.dir, name) }

// suggested returns what follows a program's name in each command that the demo suggests.
func (d *runningDemo) suggested(program string) (rests []string) {
	for line := range strings.Lines(d.told) {
		if rest, ok := strings.CutPrefix(line, "  "+program+" "); ok {
			rests = append(rests, rest)
		}
	}
	return rests
}

// The demo's own wallets have no passphrase, so they are refused if one is given.
var demosOwnWallet = regexp.MustCompile(`@(alice|bob|offline/issuer)\.wallet`)

// try runs a command with --json, in which each @ stands for the demo's directory.
func (d *runningDemo) try(in, command string) (map[string]any, error) {
	var out strings.Builder
	if demosOwnWallet.MatchString(command) {
		defer d.t.Setenv(passphraseVariable, os.Getenv(passphraseVariable))
		d.t.Setenv(passphraseVariable, "")
	}
	args := strings.Fields(strings.ReplaceAll(command, "@", d.dir+"/") + " --json")
	if err := execute(d.t.Context(), in, &out, args...); err != nil {
		return nil, err
	}
	var object map[string]any
	return object, json.Unmarshal([]byte(out.String()), &object)
}

func (d *runningDemo) run(command string) map[string]any {
	d.t.Helper()
	object, err := d.try("", command)
	if err != nil {
		d.t.Fatalf("kestrel %s: %v", command, err)
	}
	return object
}

func (d *runningDemo) refuse(command, words string) {
	d.t.Helper()
	if _, err := d.try("", command); err == nil || !strings.Contains(err.Error(), words) {
		d.t.Errorf("kestrel %s: got %v, want an error about %q", command, err, words)
	}
}

func (d *runningDemo) expect(command, field string, want any) map[string]any {
	d.t.Helper()
	object := d.run(command)
	if object[field] != want {
		d.t.Errorf("kestrel %s: got %v, want %s = %v", command, object, field, want)
	}
	return object
}

const (
	atDemo   = " --cluster @cluster.toml"
	asIssuer = atDemo + " --wallet @offline/issuer.wallet"
)

func (d *runningDemo) checkTour(origin string) {
	for _, words := range []string{origin, "Alice pays Bob 2500: confirmed", "rejected (input absent)", "The audit balances"} {
		if !strings.Contains(d.told, words) {
			d.t.Errorf("the demo does not say %q:\n%s", words, d.told)
		}
	}
	page, err := http.Get(regexp.MustCompile(`http://\S+`).FindString(d.told))
	if err != nil || page.StatusCode != http.StatusOK {
		d.t.Fatalf("the console: %v, %v", page, err)
	}
	page.Body.Close()
}

func (d *runningDemo) address(name string) string {
	return d.run("wallet address --wallet @" + name + ".wallet")["address"].(string)
}

func (d *runningDemo) useWallets() {
	const asAlice, asNew = atDemo + " --wallet @alice.wallet ", atDemo + " --wallet @new.wallet "
	address := d.run("wallet create" + asNew)["address"].(string)
	d.refuse("wallet create"+asNew, "may hold money")
	d.refuse("wallet pay"+asNew+address+" 1", "cannot spend 1")
	d.refuse("wallet pay"+asAlice+address[:20]+" 1", "not an address")
	d.refuse("wallet pay"+asAlice+address+" 1.5", "not an amount")

	paid := d.expect("wallet pay"+asAlice+address+" 120", "answer", "confirmed")
	d.expect("wallet status"+asAlice+paid["id"].(string), "receipt", paid["receipt"])
	d.expect("wallet receive"+asNew+paid["receipt"].(string), "received", 120.0)
	d.refuse("wallet receive"+asNew+paid["receipt"].(string), "received already")
	d.expect("wallet balance --wallet @new.wallet", "spendable", 120.0)
	d.refuse("audit"+atDemo+" --credential @credentials/provider-default.pem", "role of auditor")
}

// runAStall is a merchant who takes a payment, loses its wallet file, and gets it back.
func (d *runningDemo) runAStall() {
	const file, asStall = " --wallet @market.wallet ", atDemo + " --wallet @market.wallet --owner stall "
	phrase := d.run("wallet create --mirror @market.mirror" + atDemo + file)["phrase"].(string)
	d.run("wallet add stall" + file)
	uri := d.expect("wallet request order-1 75 --qr @order-1.png --owner stall"+file, "paid", false)["uri"].(string)
	paid := d.expect("wallet pay"+atDemo+" --wallet @alice.wallet "+uri, "answer", "confirmed")
	d.expect("wallet pay"+atDemo+" --wallet @alice.wallet "+uri, "id", paid["id"])
	d.expect("wallet receive"+asStall+paid["receipt"].(string), "reference", "order-1")

	if err := os.Remove(d.path("market.wallet")); err != nil {
		d.t.Fatal(err)
	}
	if _, err := d.try(phrase, "wallet restore --mirror @market.mirror"+file); err != nil {
		d.t.Fatal(err)
	}
	d.run("wallet mirror @second.mirror" + file)
	d.expect("wallet request order-1 --owner stall"+file, "paid", true)
	d.expect("wallet check"+asStall, "spendable", 75.0)
	d.expect("wallet merge"+asStall, "coins", 1.0)
	if owners := d.run("wallet owners" + file)["owners"].(map[string]any); len(owners) != 2 {
		d.t.Errorf("the owners are %v", owners)
	}
	d.keepBooks(phrase)
	d.refuse("wallet balance --wallet @./alice.wallet", "the file has none")
	d.t.Setenv(passphraseVariable, "open barley")
	d.refuse("wallet balance"+file, "passphrase is wrong")
	d.t.Setenv(passphraseVariable, "")
	d.refuse("wallet create --wallet @bare.wallet"+atDemo, "--no-passphrase")
	d.t.Setenv(passphraseVariable, "open sesame")
}

// holdCeremony mints 700 with a file for each holder, and redeems 200 with one file for both.
func (d *runningDemo) holdCeremony() {
	d.expect("mint 700 --order @one.json"+asIssuer, "signatures", 0.0)
	d.refuse("mint 1 --order @one.json"+asIssuer, "exists")
	order, err := os.ReadFile(d.path("one.json"))
	if err == nil {
		err = os.WriteFile(d.path("two.json"), order, 0o600)
	}
	if err != nil {
		d.t.Fatal(err)
	}
	d.refuse("issuer sign @one.json --key @offline/issuer-1.key", "nothing was signed")
	d.run("issuer keygen @stranger.key")
	d.refuse("issuer sign @one.json --yes --key @stranger.key", "not one of the issuer's")
	if _, err := d.try("yes\n", "issuer sign @one.json --key @offline/issuer-1.key"); err != nil {
		d.t.Fatal(err)
	}
	d.refuse("issuer submit @one.json"+asIssuer, "1 of the 2 signatures")
	d.run("issuer sign @two.json --yes --key @offline/issuer-3.key")
	minted := d.expect("issuer submit @one.json @two.json"+asIssuer, "answer", "confirmed")
	d.expect("issuer submit @one.json @two.json"+asIssuer, "id", minted["id"])

	d.run("redeem 200 --order @redeem.json" + asIssuer)
	d.run("issuer sign @redeem.json --yes --key @offline/issuer-2.key")
	d.expect("issuer sign @redeem.json --yes --key @offline/issuer-3.key", "signatures", 2.0)
	d.expect("issuer submit @redeem.json"+asIssuer, "answer", "confirmed")
}

func (d *runningDemo) checkNothingListens() {
	c, err := cluster.Load(d.path(cluster.FileName))
	if err != nil {
		d.t.Fatal(err)
	}
	for node, endpoint := range c.Nodes {
		if conn, err := net.Dial("tcp", endpoint.Address(endpoint.AdminPort)); err == nil {
			conn.Close()
			d.t.Errorf("%s outlived the demo", node)
		}
	}
}
