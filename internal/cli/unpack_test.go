//go:build long || tooling

package cli

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestUnpackTakesOnlyABundleThatFitsTheHost(t *testing.T) {
	t.Chdir(t.TempDir())
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(line, want string) {
		t.Helper()
		var said bytes.Buffer
		root := Root()
		root.SetOut(&said)
		root.SetErr(&said)
		root.SetArgs(strings.Fields(line))
		if root.Execute(); !strings.Contains(said.String(), want) {
			t.Fatalf("kestrel %s says %s, and not %q", line, &said, want)
		}
	}
	check(os.WriteFile("hosts", []byte("a=127.0.0.1\nb=127.0.0.2\nc=127.0.0.3\nd=127.0.0.4\ne=127.0.0.5"), 0o600))
	for _, dir := range []string{"ours", "theirs"} {
		expect("init --hosts hosts --trial-issuer-keys 3 --shards 1 --coordinators 1 --validators 1 --checkers 1 --dir "+dir, "Founded")
	}
	const bundle = "unpack --into host ours/bundles/127.0.0.1"
	expect(bundle, "shard-0-a            is new")
	expect(bundle, "there is no bundle")
	expect("unpack --into host theirs/bundles/127.0.0.1", "of another cluster")
	expect("unpack --into host host", "the cluster directory itself")
	expect("unpack --into host ours", "is no bundle")

	first, err := pki.LoadTrust("host/ca.pem")
	check(err)
	marker := filepath.Join("host/nodes/shard-0-a/data", cluster.FoundingMarker)
	check(os.Remove(marker))
	check(os.RemoveAll("ours/bundles"))
	expect("authority replace --cluster ours/cluster.toml --offline theirs/offline "+string(first.Issuing()), "another cluster's keys")
	replace := "authority replace --cluster ours/cluster.toml " + string(first.Issuing())
	expect(replace, "ours/bundles/127.0.0.5")
	expect("unpack --into host ours/bundles/127.0.0.2", "take it to that node's host")
	check(os.RemoveAll("ours/bundles/127.0.0.1/nodes/map-0-a"))
	expect(bundle, "map-0-a could not start")
	expect(replace, "had been replaced already")
	check(os.WriteFile("host/nodes/shard-0-a/retired.json", nil, 0o600))
	expect(bundle, "shard-0-a has been retired")
	check(os.Remove("host/nodes/shard-0-a/retired.json"))
	check(exec.Command("cp", "-Rp", "ours/bundles/127.0.0.1", "again").Run())
	expect(bundle, "shard-0-a            has its new credential")
	expect("unpack --into host again", "shard-0-a            had that credential already")

	host, err := cluster.Load("host/cluster.toml")
	check(err)
	credential, err := host.NodeCredential(protocol.Node{Role: protocol.Shard})
	check(err)
	if _, err := os.Stat(marker); err == nil || credential.Issuer == first.Issuing() || host.CheckGenesis(credential) != nil {
		t.Errorf("the shard has a credential of %s, and of its marker we learn %v", credential.Issuer, err)
	}
	check(os.Mkdir("stale", 0o700))
	check(os.WriteFile("stale/ca.pem", first.PEM(), 0o600))
	expect("unpack --into host stale", "from before a step")
}
