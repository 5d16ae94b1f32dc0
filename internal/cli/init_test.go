//go:build long || tooling

package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestInitFoundsACluster(t *testing.T) {
	t.Chdir(t.TempDir())
	kestrel := func(line string) error {
		root := Root()
		root.SetArgs(strings.Fields(line))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		return root.Execute()
	}
	const found = "init --dir . --shards 1 --site a=a1/validator,a2/coordinator+shard --site b=b1 --site c=c1 --site d=d1 --site e=e1"
	issuer := money.GenerateKey().Public()
	for _, step := range []struct{ line, complaint string }{
		{found, "issuer-key"},
		{found + " --issuer-key 12", "--issuer-key"},
		{found + " --anchors data --retention 90d --issuer-key " + issuer.String(), "issuer_threshold"},
		{found + " --trial-issuer-keys 3 --leaders near", "leaders.placement"},
		{found + " --issuer-threshold 1 --anchors data --retention 90d --systemd --issuer-key " + issuer.String(), ""},
		{found + " --trial-issuer-keys 3", "is not empty"},
	} {
		if err := kestrel(step.line); (err == nil) != (step.complaint == "") || err != nil && !strings.Contains(err.Error(), step.complaint) {
			t.Fatalf("kestrel %s: got %v, want %q", step.line, err, step.complaint)
		}
	}

	c, err := cluster.Load(cluster.FileName)
	if err != nil {
		t.Fatal(err)
	}
	if c.Genesis.Issuer() != issuer.Owner() || c.Nodes[protocol.Node{Role: protocol.Shard}].Host != "a2" {
		t.Errorf("the cluster is %+v", c)
	}
	unit, err := os.ReadFile("systemd/a2/kestrel-shard-0-a.service")
	if want := `ExecStart="kestrel" node --cluster "/var/lib/kestrel/cluster.toml" --name shard-0-a`; !strings.Contains(string(unit), want) {
		t.Errorf("the unit is %q, with error %v; want it to have %s", unit, err, want)
	}
}

func TestInitWritesEachHostABundleWithOnlyItsOwnNodes(t *testing.T) {
	t.Chdir(t.TempDir())
	const hosts = "# two hosts at a\na = a1/validator\na = a2/coordinator+shard\nb=b1\nc=c1\nd=d1\ne=e1\n"
	if err := os.WriteFile("hosts.txt", []byte(hosts), 0o600); err != nil {
		t.Fatal(err)
	}
	line := "init --dir c --hosts hosts.txt --systemd --validators 1 --coordinators 1 --shards 1 --trial-issuer-keys 2"
	if err := execute(t.Context(), "", io.Discard, strings.Fields(line)...); err != nil {
		t.Fatal(err)
	}
	for pattern, want := range map[string]string{
		"c/*":                       "bundles ca.pem cluster.toml credentials offline",
		"c/bundles/a2/*":            "ca.pem cluster.toml nodes systemd",
		"c/bundles/a2/nodes/*":      "checker-0-a checker-1-a coordinator-0-a map-0-a shard-0-a",
		"c/bundles/a1/nodes/*/*":    "coin.key credential.pem map.json written.txt",
		"c/bundles/a1/systemd/a1/*": "kestrel-validator-0-a.service",
	} {
		names, _ := filepath.Glob(pattern)
		for i := range names {
			names[i] = filepath.Base(names[i])
		}
		if got := strings.Join(names, " "); got != want {
			t.Errorf("%s is %s, want %s", pattern, got, want)
		}
	}
}

func TestInitChoosesALayoutForARate(t *testing.T) {
	t.Chdir(t.TempDir())
	line := "init --dir c --trial-issuer-keys 2 --coins 800000000 --host-cores 8 --host-memory-gib 32 --coordinators 4 --shard-memory-gib 8"
	for _, site := range "abcde" {
		line += strings.ReplaceAll(" --site ?=?1,?2,?3", "?", string(site))
	}
	err := execute(t.Context(), "", io.Discard, strings.Fields(line+" --rate 350000 --host-cores 2")...)
	if _, statErr := os.Stat("c"); err == nil || !strings.Contains(err.Error(), "the hosts are too few") || statErr == nil {
		t.Fatalf("small hosts got the error %v, and the directory %v", err, statErr)
	}
	if err := execute(t.Context(), "", io.Discard, strings.Fields(line+" --rate 170000")...); err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Load("c/" + cluster.FileName)
	if err != nil {
		t.Fatal(err)
	}
	if got := c.Layout(); got.Validators != 3 || got.Coordinators != 4 || got.Shards != 6 || c.Tunables.PeakPaymentsPerSecond != 170_000 {
		t.Errorf("the layout is %+v, for %d payments a second", got, c.Tunables.PeakPaymentsPerSecond)
	}
}

func TestInitChoosesLargeShardsWhereEachHasAHost(t *testing.T) {
	t.Chdir(t.TempDir())
	line := "init --dir c --trial-issuer-keys 2 --rate 170000 --coins 800000000 --host-cores 8 --host-memory-gib 32"
	for _, site := range "abcde" {
		line += strings.ReplaceAll(" --site ?=?1,?2,?3", "?", string(site))
	}
	if err := execute(t.Context(), "", io.Discard, strings.Fields(line)...); err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Load("c/" + cluster.FileName)
	if err != nil {
		t.Fatal(err)
	}
	if got := c.Layout(); got.Coordinators != 2 || got.Shards != 3 || c.Tunables.ShardMemoryLimitBytes != 16<<30 {
		t.Errorf("the layout is %+v, with %d bytes for a shard", got, c.Tunables.ShardMemoryLimitBytes)
	}
}

func TestInitSpreadsLeadersOverThinLinksAndSaysWhatASiteNeeds(t *testing.T) {
	t.Chdir(t.TempDir())
	line := "init --dir c --trial-issuer-keys 2 --site-mbit 600"
	for _, site := range "abcde" {
		line += strings.ReplaceAll(" --site ?=?1,?2,?3", "?", string(site))
	}
	const sized = " --rate 170000 --coins 800000000 --host-cores 8 --host-memory-gib 32 --host-ifma --shard-memory-gib 8"
	for more, complaint := range map[string]string{
		"":                            "give --rate too",
		sized + " --leaders gathered": "need 1322 Mbit/s from a site with gathered leaders, or 506 with spread ones, and a site can send 600",
		sized + " --site-mbit 400":    "a site can send 400",
		sized + " --site-mbit -1":     "above zero",
	} {
		if err := execute(t.Context(), "", io.Discard, strings.Fields(line+more)...); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("with%s: got %v, want %q", more, err, complaint)
		}
	}
	var out strings.Builder
	if err := execute(t.Context(), "", &out, strings.Fields(line+sized)...); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"coordinators 5, shards 6. Leaders are spread.", "needs 19 cores, 57 GiB of memory and 506 Mbit/s", "up to 529 GB"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("init did not say %q, but:\n%s", want, &out)
		}
	}
}

// node.TestFourFreshBundlesOfInitFoundNothing shows the rule.
func TestInitSaysThatAClusterNeedsAllFiveSites(t *testing.T) {
	root, said := Root(), new(strings.Builder)
	root.SetArgs(append(strings.Fields("init --trial-issuer-keys 3 --anchors memory --site a=a1 --site b=b1 --site c=c1 --site d=d1 --site e=e1 --dir"), t.TempDir()))
	root.SetOut(said)
	if err := root.Execute(); err != nil || !strings.Contains(said.String(), "starts once all five sites run") {
		t.Errorf("it gives %v, and says %s", err, said)
	}
}
