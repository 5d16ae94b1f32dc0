//go:build long || tooling

package cluster

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestTheDigestCoversEveryFieldOfGenesis(t *testing.T) {
	genesis := create(t).Genesis
	for i := range reflect.TypeFor[Genesis]().NumField() {
		changed := genesis
		switch field := reflect.ValueOf(&changed).Elem().Field(i); {
		case field.CanInt():
			field.SetInt(field.Int() + 1)
		case field.CanUint():
			field.SetUint(field.Uint() + 1)
		case field.Kind() == reflect.Slice:
			field.Set(field.Slice(1, field.Len()))
		default:
			field.SetZero()
		}
		if changed.Digest() == genesis.Digest() {
			t.Errorf("the digest ignores %s", reflect.TypeFor[Genesis]().Field(i).Name)
		}
	}
}

func TestBadFilesAreRefusedWithFieldAndRemedy(t *testing.T) {
	c := create(t)
	good := must(os.ReadFile(c.Path()))
	for _, test := range []struct{ old, new, field, remedy string }{
		{`(?m)^version = 2`, "version = 3\nfuture = 1", "version", "use the release"},
		{`layout_version = 4`, `layout_version = 5`, "genesis.layout_version", "use the release"},
		{`log_kept_bytes`, `log_kept_byte`, "tunables.log_kept_byte", "correct its spelling"},
		{`log_kept_bytes = 0`, `log_kept_bytes = -1`, "tunables.log_kept_bytes", "use a number from 0"},
		{`log_kept_bytes = 0`, `log_kept_bytes = 4096`, "tunables.log_kept_bytes", "at least 1048576"},
		{`log_kept_bytes = 0`, `log_kept_bytes = "1 GB"`, "tunables.log_kept_bytes", "line "},
		{`authority_hash = "..`, `authority_hash = "`, "genesis.authority_hash", "64 hexadecimal digits"},
		{`(?m)^network = .*`, ``, "genesis.network", "restore the file"},
		{`issuer_threshold = 2`, `issuer_threshold = 4`, "genesis.issuer_keys", "no fewer than issuer_threshold"},
		{`part_bits = 4`, `part_bits = 17`, "genesis.part_bits", "from 0 to 16"},
		{`placement = "gathered"`, `placement = "near"`, "leaders.placement", `use one of ["gathered" "spread"]`},
		{`"a", "e"`, `"a", "a"`, "leaders.ranking", "name each of the sites"},
		{`(?m)^shard-1-c .*`, ``, "nodes.shard-1-c", "add a line"},
		{`(?m)^map-.*`, ``, "there is no map", "add a line"},
		{`shard-1-c `, `shard-1-f `, "shard-1-f", "like shard-0-a"},
		{`peer_port = 7403`, `peer_port = 7400`, "nodes.coordinator-0-a", "choose another port"},
		{`admin_port = 7404`, `admin_port = 7404, api_port = 1`, "nodes.coordinator-0-a.api_port", "remove the field"},
		{`, api_port = 7402`, ``, "nodes.validator-0-a.api_port", "use a number from 1"},
		{`"a.example"`, `"a.example:80"`, "nodes.validator-0-a.host", "without a port"},
	} {
		os.WriteFile(c.Path(), regexp.MustCompile(test.old).ReplaceAll(good, []byte(test.new)), 0o600)
		_, err := Load(c.Path())
		expectError(t, err, c.Path(), test.field, test.remedy)
	}
}

func TestEachNodeGetsOnlyItsOwnSecrets(t *testing.T) {
	c := create(t)
	for _, node := range c.AllNodes() {
		var files []string
		fs.WalkDir(os.DirFS(c.nodeFile(node, "")), ".", func(path string, entry fs.DirEntry, _ error) error {
			if mode := must(entry.Info()).Mode(); mode.Perm()&0o077 != 0 {
				t.Errorf("%s of %s has mode %s", path, node, mode)
			} else if mode.IsRegular() {
				files = append(files, path)
			}
			return nil
		})
		want := "[credential.pem data/founding licence.txt map.json written.txt]"
		if node.Role == protocol.Validator {
			want = "[coin.key credential.pem map.json written.txt]"
		} else if node.Role == protocol.Coordinator {
			want = "[credential.pem data/founding licence.txt map.json tag.key written.txt]"
		}
		if fmt.Sprint(files) != want || must(c.NodeCredential(node)).Name != node.String() {
			t.Errorf("%s has %s, want %s", node, files, want)
		}
	}
	for _, public := range []string{c.Path(), c.CAPath(), c.mapPath(shardA)} {
		if bytes.Contains(must(os.ReadFile(public)), []byte("PRIVATE")) {
			t.Errorf("%s holds a private key", public)
		}
	}
}

func TestGenesisMatchesTheKeys(t *testing.T) {
	c := create(t)
	coin := money.GenesisAuthority(c.Genesis.Network, c.Genesis.Issuer())
	if hash := must(must(c.CoinKeys(validatorA)).NewHasher().Hash(&coin)); Bytes32(hash) != c.Genesis.AuthorityHash || c.Genesis.Minted != 0 {
		t.Errorf("genesis is %+v, want authority hash %x and nothing minted", c.Genesis, hash)
	}
	for i, key := range must(c.TrialIssuerKeys()) {
		if key.Public() != c.Genesis.IssuerKeys[i] {
			t.Errorf("trial key %d is not the one in genesis", i)
		}
	}
}

func TestAnIssuersOwnKeysLeaveNoPrivateKeyHere(t *testing.T) {
	plan := testPlan()
	plan.IssuerKeys = []money.PublicKey{money.GenerateKey().Public(), money.GenerateKey().Public()}
	c := must(Create(t.TempDir(), plan))
	offline := must(os.ReadDir(filepath.Dir(c.AuthorityPath())))
	if c.Genesis.Issuer() != must(money.NewOwner(2, plan.IssuerKeys...)) || len(offline) != 2 { // the authority and the coin key
		t.Errorf("the issuer is %s, and offline/ holds %v", c.Genesis.Issuer(), offline)
	}
}

func TestAnOperatorsSlipsAreRefused(t *testing.T) {
	c, other := create(t), create(t)
	_, err := Create(c.Dir(), testPlan())
	expectError(t, err, "is not empty")

	os.Rename(other.coinKeyPath(validatorA), c.coinKeyPath(validatorA))
	_, err = c.CoinKeys(validatorA)
	expectError(t, err, "coin.key", "genesis.coin_key_fingerprint")

	coordinator := protocol.Node{Role: protocol.Coordinator}
	os.Rename(other.tagKeyPath(coordinator), c.tagKeyPath(coordinator))
	_, err = c.TagKey(coordinator)
	expectError(t, err, "tag.key", "genesis.tag_key_fingerprint")

	os.Chmod(c.coinKeyPath(validatorA.At(1)), 0o644)
	_, err = c.CoinKeys(validatorA.At(1))
	expectError(t, err, "chmod 600")

	os.Rename(c.nodeCredentialPath(shardA.At(1)), c.nodeCredentialPath(shardA))
	_, err = c.NodeCredential(shardA)
	expectError(t, err, "replace it with the credential of shard-0-a")

	_, err = c.Credential(protocol.Auditor, c.CredentialPath(protocol.Provider, DefaultName))
	expectError(t, err, "with the role of auditor")

	_, err = c.Issue(must(pki.LoadAuthority(other.AuthorityPath())), protocol.Provider, "bank", c.CredentialPath(protocol.Provider, "bank"))
	expectError(t, err, "from the same cluster")

	_, err = c.Issue(must(pki.LoadAuthority(c.AuthorityPath())), protocol.Shard, "shard-0-a", filepath.Join(c.Dir(), "x"))
	expectError(t, err, "use provider, auditor or operator")
}

func TestAddingCoordinatorsChangesNoGroupsRanking(t *testing.T) {
	c := create(t)
	c.Leaders.Placement = Spread
	before := map[protocol.Node][protocol.Sites]protocol.Site{}
	for range 7 {
		next := c.Map().Next()
		next.Jobs = nil
		job := must(next.Add(must(c.PlaceMore(next, must(next.NewNodes(protocol.Coordinator, 1)), nil, 0))))
		next.Topology.Coordinators = append(next.Topology.Coordinators, job.Nodes[0].Group)
		c.Adopt(next)
		for _, node := range c.AllNodes() {
			if was, known := before[node]; known && was != c.Ranking(node) {
				t.Fatalf("%s would restart with the ranking %v, and its peers have %v", node, c.Ranking(node), was)
			}
			before[node] = c.Ranking(node)
		}
	}
}
