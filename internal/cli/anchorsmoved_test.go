package cli

import (
	"errors"
	"os"
	"testing"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Its directory has only its credential, and the cluster file has the generation from before the move.
func TestAMovedReplicaOnANewDiskTakesItsAnchorsAndArchive(t *testing.T) {
	t.Chdir(t.TempDir())
	wantComplaint(t, initSmall+"--trial-issuer-keys 2", "")
	authority, err := pki.LoadAuthority(loadHere(t).AuthorityPath())
	if err != nil {
		t.Fatal(err)
	}
	credential, err := authority.IssueNode(protocol.Node{Role: protocol.Coordinator}, 7, "a2")
	if err != nil {
		t.Fatal(err)
	}
	const home = "nodes/coordinator-0-a.7/"
	if err := errors.Join(os.RemoveAll("nodes"), credential.Save(home+"credential.pem"), os.Mkdir("nodes/shard-5-a", 0o700)); err != nil {
		t.Fatal(err)
	}
	wantComplaint(t, "anchors data --systemd", "")
	wantComplaint(t, "archive "+t.TempDir(), "")
	for _, path := range []string{home + "anchors.toml", home + "archive.toml", "systemd/a2/kestrel-coordinator-0-a.7.service"} {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
	wantComplaint(t, "anchors data --name shard-5-a", "no longer has")
}
