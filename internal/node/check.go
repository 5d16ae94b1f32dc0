package node

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/node/roles"
	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/replica/storage"
)

// checkTries is how often damage must be seen before it is believed. A running node may remove a file between its listing and its opening.
const checkTries = 3

// Checked is what [Check] has found in a node's files.
type Checked struct {
	Map     *clustermap.Map // the node's own copy
	DataDir string
	Anchors cluster.AnchorPlace
	State   *roles.Replayed // nil for a validator or a checker
}

// Check reads all that a node would start from, and replays its log. It writes nothing, takes no lock and opens no port, so the node may be running.
func Check(options Options) (found Checked, err error) {
	n := &node{Options: options}
	if n.credential, err = n.Cluster.NodeCredential(n.Self); err != nil {
		return found, err
	}
	if found.Map, err = n.Cluster.ReadMap(n.Self); err != nil {
		return found, err
	}
	if err := cmp.Or(n.Cluster.CheckGenesis(n.credential), found.Map.CheckLevel()); err != nil {
		return found, err
	}
	if n.Self.Role.HasCoinKey() {
		_, err := n.Cluster.CoinKeys(n.Self)
		return found, err
	}
	if n.restore, err = n.Cluster.RestoreOf(n.Self); err != nil {
		return found, err
	}
	config, err := n.roleConfig()
	if err != nil {
		return found, err
	}
	found.DataDir, found.State = cmp.Or(n.DataDir, n.Cluster.DataDir(n.Self)), new(roles.Replayed)
	if found.Anchors, err = n.checkAnchorPlace(found.DataDir); err != nil {
		return found, err
	}
	if _, err := n.Cluster.ArchiveFolder(n.Self); err != nil {
		return found, err
	}
	for range checkTries {
		dir := storage.OpenReadOnly(found.DataDir)
		*found.State, err = roles.Replay(dir, config)
		if dir.Close(); !errors.Is(err, storage.ErrDamaged) {
			break
		}
	}
	if err != nil {
		return found, fmt.Errorf("%s: %w", found.DataDir, err)
	}
	if own := found.State.Map; own != nil && !own.Extends(found.Map) && !found.Map.Extends(own) {
		return found, fmt.Errorf("%s: under this program the log leads to another map than the one that the sites have signed", found.DataDir)
	}
	return found, nil
}

// checkAnchorPlace goes by the owner of the node's directory, since another user may be running the check.
func (n *node) checkAnchorPlace(dataDir string) (cluster.AnchorPlace, error) {
	place, err := n.Cluster.AnchorPlace(n.Self)
	home, homeErr := os.Stat(filepath.Dir(n.Cluster.DataDir(n.Self)))
	if err := cmp.Or(err, homeErr); err != nil {
		return place, err
	}
	return place, CheckAnchorPlace(place, dataDir, storage.OwnerOf(home))
}
