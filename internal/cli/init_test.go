package cli

import (
	"io"
	"os"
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
		{found + " --issuer-key " + issuer.String(), "issuer_threshold"},
		{found + " --trial-issuer-keys 3 --leaders near", "leaders.placement"},
		{found + " --issuer-threshold 1 --systemd --issuer-key " + issuer.String(), ""},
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
	if want := `ExecStart="/usr/local/bin/kestrel" node --cluster "/var/lib/kestrel/cluster.toml" --name shard-0-a`; !strings.Contains(string(unit), want) {
		t.Errorf("the unit is %q, with error %v; want it to have %s", unit, err, want)
	}
}
