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

func initReal(t *testing.T, flags string) (dir string, _ error) {
	dir = filepath.Join(t.TempDir(), "cluster")
	line := "init --validators 1 --coordinators 1 --shards 1 --anchors data --issuer-threshold 1 --issuer-key " + money.GenerateKey().Public().String()
	return dir, execute(t.Context(), "", io.Discard, strings.Fields(line+" --dir "+dir+" "+flags)...)
}

const fiveSites = "--site a=a1 --site b=b1 --site c=c1 --site d=d1 --site e=e1 "

func TestOutcomesDoNotGrowWithoutABoundByDefault(t *testing.T) {
	for flags, complaint := range map[string]string{
		"":                                "--archive DIR",
		"--retention forever":             "--archive DIR",
		"--archive a=/mnt/archive":        "every site",
		"--retention 6d":                  "at least 7 days",
		"--retention 90":                  "not a period",
		"--archive archive":               "not an absolute path",
		"--archive s3://":                 "not an absolute path",
		"--archive s3://history/../other": "not an absolute path",
		"--archive /one --archive /other": "the same sites",
	} {
		dir, err := initReal(t, fiveSites+flags)
		if _, absent := os.Stat(dir); err == nil || !strings.Contains(err.Error(), complaint) || absent == nil {
			t.Errorf("with %q the error is %v, and of the directory %v", flags, err, absent)
		}
	}
}

func TestInitGivesEachSiteItsArchiveAndTheMapItsRetention(t *testing.T) {
	dir, err := initReal(t, fiveSites+"--systemd --retention 90d --archive b=/mnt/archive --archive s3://history/kestrel/")
	if err != nil {
		t.Fatal(err)
	}
	c, err := cluster.Load(filepath.Join(dir, cluster.FileName))
	if err != nil {
		t.Fatal(err)
	}
	for site, want := range []string{"s3://history/kestrel/", "/mnt/archive/"} {
		node := protocol.Node{Role: protocol.Coordinator, Site: protocol.Site(site)}
		folder, err := c.ArchiveFolder(node)
		unit, _ := os.ReadFile(filepath.Join(dir, "systemd", c.Nodes[node].Host, "kestrel-"+node.String()+".service"))
		if err != nil || folder != want+c.AnchorPrefix()+node.String() || strings.Contains(string(unit), cluster.ArchiveEnvironment) != (site == 0) {
			t.Errorf("%s has the archive %q (%v), and the unit\n%s", node, folder, err, unit)
		}
	}
	if m, err := c.ReadMap(protocol.Node{Role: protocol.Validator}); err != nil || m.Topology.Retention.Seconds != 90*24*3600 {
		t.Errorf("the first map lacks the retention: %v", err)
	}
}

func TestUnpackMakesTheFolderInAnArchiveThatIsMounted(t *testing.T) {
	t.Chdir(t.TempDir())
	archive := filepath.Join(t.TempDir(), "archive")
	if err := os.WriteFile("hosts", []byte("a=a1\nb=b1\nc=c1\nd=d1\ne=e1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	dir, err := initReal(t, "--hosts hosts --archive "+archive)
	if err != nil {
		t.Fatal(err)
	}
	unpack := "unpack --into host " + filepath.Join(dir, "bundles", "a1")
	wantComplaint(t, unpack, "mount the archive")
	if err := os.Mkdir(archive, 0o700); err != nil {
		t.Fatal(err)
	}
	wantComplaint(t, unpack, "")
	if folders, _ := os.ReadDir(archive); len(folders) != 1 {
		t.Errorf("the archive has %v", folders)
	}
}
