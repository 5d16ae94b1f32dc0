//go:build long || race

package cli

import (
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// wantListed requires a line in `kestrel credential list`.
func (c changing) wantListed(columns ...string) {
	c.t.Helper()
	if list := c.run("credential list"); !regexp.MustCompile("(?m)^" + strings.Join(columns, " +") + "$").MatchString(list) {
		c.t.Errorf("%q is not in the list:\n%s", columns, list)
	}
}

// awaitShutOut waits until an operator's credential no longer works.
func (c changing) awaitShutOut(path string) {
	c.t.Helper()
	c.check(c.AwaitMap(c.ctx))
	c.refused("credential limit default 0 --credential "+path, "revoked")
}

func TestAMistypedNameOrNumberChangesNothingAndSaysWhy(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest, ProviderLimit: 1000})
	var operator, auditor struct{ Path, Serial string }
	c.check(json.Unmarshal([]byte(c.run("credential issue operator leaver --json")), &operator))
	c.check(json.Unmarshal([]byte(c.run("credential issue auditor left --json --out "+filepath.Join(t.TempDir(), "left.pem"))), &auditor))
	before := c.run("map")
	for line, reason := range map[string]string{
		"credential revoke --serial " + operator.Serial[:len(operator.Serial)-1]: "nothing was revoked",
		"credential revoke --serial " + auditor.Serial[:len(auditor.Serial)-1]:   "nothing was revoked",
		"credential revoke --serial " + nodeNamed("shard-7-a").Serial(0):         "nothing was revoked",
		"credential revoke --serial " + nodeNamed("shard-0-a").Serial(1):         "nothing was revoked",

		"credential revoke leaver":                   "nothing was revoked",
		"credential revoke shard-7-a":                "nothing was revoked",
		"credential revoke default --serial=":        "is not a serial",
		"credential limit defualt 5":                 "no provider",
		"credential issue provider Bank --dry-run":   "is not a name",
		"credential issue shard shard-0-a --dry-run": "is a node",
		"bundle --host 127.0.0.11":                   "no node runs or is awaited",
		"change drain-shard 7":                       "shard",
		"change remove-validator 7":                  "validator",
		"change move-replica shard-7-a 127.0.0.1":    "shard-7-a",
		"change call-off 77":                         "no job",
		"change watch 77":                            "no job",
	} {
		c.refused(line, reason)
	}
	if after := c.run("map"); after != before {
		t.Errorf("the map has changed from %s to %s", before, after)
	}

	c.wantListed("operator", "default", `\w+`, "accepted")
	c.wantListed("auditor", "left", auditor.Serial, "accepted")
	c.run("credential revoke --serial serial=" + strings.ToUpper(auditor.Serial))
	c.wantListed("auditor", "left", auditor.Serial, "revoked")
	c.run("credential limit default 0 --credential " + operator.Path)
	if said := c.run("credential revoke --serial " + operator.Serial); !strings.Contains(said, `of operator "leaver"`) {
		t.Errorf("the command says %q", said)
	}
	c.awaitShutOut(operator.Path)
	c.refused("audit --credential "+auditor.Path, "revoked")
	if limit := c.Config.Map().Providers[cluster.DefaultName].PaymentsPerSecond; limit != 0 {
		t.Errorf("the first provider's limit is still %d", limit)
	}
}

// An earlier release listed no operator, and issued these with the authority alone.
func TestACredentialThatTheMapDoesNotListWorksAndCanBeRevoked(t *testing.T) {
	c, _ := startQuiet(t, cluster.Plan{Layout: smallest})
	authority, err := pki.LoadAuthority(c.Config.AuthorityPath())
	c.check(err)
	issue := func(name, dir string) (path, serial string) {
		path = filepath.Join(dir, name+".pem")
		id, err := c.Config.Issue(authority, protocol.Operator, name, path)
		c.check(err)
		c.run("credential limit default 0 --credential " + path)
		return path, id.Serial
	}

	path, serial := issue("kept", c.Config.CredentialsDir())
	c.wantListed("operator", "kept", serial, "accepted, and not in the map")
	c.run("credential revoke --serial " + serial)
	c.awaitShutOut(path)

	path, serial = issue("handed-over", t.TempDir())
	c.refused("credential revoke --serial "+serial, "--certificate")
	text, err := os.ReadFile(path)
	c.check(err)
	certificate, _ := pem.Decode(text)
	c.check(os.WriteFile(path+".crt", []byte("\ufeff"+strings.ReplaceAll(string(pem.EncodeToMemory(certificate)), "\n", "\r\n")), 0o644))
	c.run("credential revoke --certificate " + path + ".crt")
	c.awaitShutOut(path)

	path, serial = issue("added", t.TempDir())
	c.run("credential add " + path)
	if text := c.run("credential add " + path); !strings.Contains(text, "already lists") {
		t.Errorf("a repeat says %s", text)
	}
	c.wantListed("operator", "added", serial, "accepted")

	path, serial = issue("lost", t.TempDir())
	if said := c.run("credential revoke --unlisted --serial " + serial); strings.Contains(said, "Revoked") {
		t.Errorf("of a serial that it cannot check, the command says %q", said)
	}
	c.awaitShutOut(path)

	c.refused("credential revoke --certificate "+filepath.Join(initTrial(t), "credentials", "operator-default.pem"), "another cluster")
	c.refused("credential revoke --certificate "+c.Config.Path(), "holds no certificate")
}

// Bug 296.
func TestAProvidersCredentialWorksAsSoonAsItIsIssued(t *testing.T) {
	c := startChanging(t, smallest)
	for _, name := range []string{"first", "second", "third"} {
		c.run("credential issue provider " + name)
		if sites := c.admitting(name); sites != "abcde" {
			t.Errorf("the %s provider is let in at %q", name, sites)
		}
	}
}
