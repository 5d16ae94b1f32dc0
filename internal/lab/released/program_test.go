package released

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
)

// commandVariable makes the test's own program act as kestrel.
const commandVariable = "KESTREL_TEST_COMMAND"

// A program is a kestrel of some release, run in a cluster's directory.
type program struct {
	t         *testing.T
	path, dir string
}

func todays(t *testing.T, dir string) program {
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return program{t, path, dir}
}

// A reply has the fields that the tests read of any command's output.
type reply struct {
	Address, Answer, Receipt, URI, Level string
	ID, Token                            string
	Reserved                             uint64
	Repeated                             bool
	Spendable, Minted, Redeemed          uint64
	Unspent                              uint64 `json:"unspent_value"`
	Balanced                             bool
	Paid                                 any // whether a request is, or how many of a list's lines are
	Payments                             []reply
}

// try runs a command. Only Alice's wallets have a passphrase.
func (p program) try(input string, args ...string) (r reply, err error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(p.t.Context(), p.path, append(args, "--json")...)
	cmd.Dir, cmd.Env, cmd.Stdin, cmd.Stderr = p.dir, append(os.Environ(), commandVariable+"=1"), strings.NewReader(input), &complaint
	// With the last run's cache directory, the stored wallets would know that they are old copies.
	cmd.Env = append(cmd.Env, "XDG_CACHE_HOME="+p.dir, "HOME="+p.dir)
	if slices.ContainsFunc(args, func(arg string) bool { return strings.HasPrefix(arg, "alice") }) {
		cmd.Env = append(cmd.Env, "KESTREL_WALLET_PASSPHRASE=correct horse")
	}
	output, err := cmd.Output()
	if err != nil {
		json.Unmarshal(output, &r)
		return r, fmt.Errorf("kestrel %s: %w: %s%s", args, err, output, &complaint)
	}
	return r, json.Unmarshal(output, &r)
}

func (p program) run(args ...string) reply {
	p.t.Helper()
	r, err := p.try("", args...)
	if err != nil {
		p.t.Fatal(err)
	}
	return r
}

func (p program) wallet(name string, args ...string) reply {
	p.t.Helper()
	return p.run(slices.Concat([]string{"wallet"}, args, []string{"--wallet", name + ".wallet"})...)
}

// firstIssuer returns the address that genesis gave the authority coin.
func (p program) firstIssuer() string {
	p.t.Helper()
	c, err := cluster.Load(p.dir + "/" + cluster.FileName)
	if err != nil {
		p.t.Fatal(err)
	}
	return c.Genesis.Issuer().String()
}

// issue mints or redeems.
func (p program) issue(args ...string) reply {
	p.t.Helper()
	return p.run(append(args, "--wallet", "issuer.wallet", "--trial-key", "offline/issuer-1.key", "--trial-key", "offline/issuer-2.key")...)
}

func (p program) wantBalance(name, owner string, want uint64) {
	p.t.Helper()
	if got := p.wallet(name, "balance", "--owner", owner).Spendable; got != want {
		p.t.Errorf("%s in %s.wallet can spend %d, want %d", owner, name, got, want)
	}
}

func (p program) wantAudit(minted, redeemed uint64) {
	p.t.Helper()
	if a := p.run("audit"); !a.Balanced || a.Minted != minted || a.Redeemed != redeemed || a.Unspent != minted-redeemed {
		p.t.Errorf("the audit is %+v, want %d minted and %d redeemed", a, minted, redeemed)
	}
}
