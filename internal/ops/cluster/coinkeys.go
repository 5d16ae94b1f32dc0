package cluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

const coinKeyRemedy = "copy the file from another validator of this cluster"

// CoinKeys reads a validator's or a checker's copy of the coin keys. It refuses any but those of genesis,
// with which the validator would reject good payments for ever. Later versions are used once c's map lists them.
func (c *Cluster) CoinKeys(validator protocol.Node) (*coinkey.Keys, error) {
	keys, err := c.readCoinKeys(c.coinKeyPath(validator))
	if err != nil {
		return nil, err
	}
	return keys.Following(func() protocol.CoinKeys { return c.Map().Topology.CoinKeys }), nil
}

// OfflineCoinKeys reads the coin keys from a directory like offline/, and leaves the authority alone.
func (c *Cluster) OfflineCoinKeys(dir string) (*coinkey.Keys, error) {
	keys, err := c.readCoinKeys(filepath.Join(dir, coinKeyName))
	if err != nil {
		return nil, err
	}
	return keys, CheckOfflineCoinKeys(dir, keys, c.Map().Topology.CoinKeys)
}

// CheckOfflineCoinKeys refuses a directory's keys if they lack a version that is in use.
func CheckOfflineCoinKeys(dir string, keys *coinkey.Keys, inUse protocol.CoinKeys) error {
	if has := keys.Later().Shared(inUse); has < len(inUse) {
		return fmt.Errorf("%s lacks the key that the cluster uses as version %d: %s", filepath.Join(dir, coinKeyName), has+1, coinKeyRemedy)
	}
	return nil
}

func (c *Cluster) readCoinKeys(path string) (*coinkey.Keys, error) {
	text, err := pki.ReadSecret(path)
	if err != nil {
		return nil, err
	}
	return c.parseCoinKeys(path, text)
}

func (c *Cluster) parseCoinKeys(path string, text []byte) (*coinkey.Keys, error) {
	keys, err := coinkey.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", path, err, coinKeyRemedy)
	}
	if keys.Fingerprint() != c.Genesis.CoinKeyFingerprint {
		return nil, fmt.Errorf("%s does not match genesis.coin_key_fingerprint in %s: %s", path, c.path, coinKeyRemedy)
	}
	return keys, nil
}

// AddCoinKey makes a version in a directory like offline/, unless that has it already. It returns all the directory's keys.
func (c *Cluster) AddCoinKey(dir string, version uint8) (keys *coinkey.Keys, made bool, err error) {
	if inUse := len(c.Map().Topology.CoinKeys); int(version) > inUse+1 {
		return nil, false, fmt.Errorf("version %d of the coin key is in use, so the next is %d", inUse, inUse+1)
	}
	if keys, err = c.OfflineCoinKeys(dir); err != nil || version <= keys.Latest() {
		return keys, false, err
	}
	if keys, err = keys.Add(rand.Reader); err != nil {
		return nil, false, err
	}
	return keys, true, c.extendCoinKeys(filepath.Join(dir, coinKeyName), keys)
}

// mayExtendCoinKeys reports whether a file should give way to some keys. A version may have coins, so none is ever overwritten.
func (c *Cluster) mayExtendCoinKeys(path string, keys *coinkey.Keys) (bool, error) {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	held, err := c.parseCoinKeys(path, text)
	switch {
	case len(text) == 0:
		return true, nil
	case err == nil && held.Covers(keys):
		return false, nil
	case err == nil && keys.Covers(held):
		return true, nil
	}
	return false, fmt.Errorf("%s has a key that the new file lacks, so it was left alone. If it is damaged, move it away. "+
		"If not, `kestrel coin-key add` has been run on two copies of offline/: put this file in both, and destroy the bundles", path)
}

func (c *Cluster) extendCoinKeys(path string, keys *coinkey.Keys) error {
	if may, err := c.mayExtendCoinKeys(path, keys); !may {
		return err
	}
	return ReplaceFile(path, keys.Marshal(), 0o600)
}

// SendCoinKeys gives a validator or a checker the versions that it lacks.
func (d *Delivery) SendCoinKeys(node protocol.Node, keys *coinkey.Keys) error {
	credentialPath, err := d.Send(node)
	if err != nil {
		return err
	}
	home := filepath.Dir(credentialPath)
	if err := cmp.Or(os.MkdirAll(filepath.Dir(home), 0o755), os.MkdirAll(home, 0o700)); err != nil {
		return err
	}
	return d.Cluster.extendCoinKeys(filepath.Join(home, coinKeyName), keys)
}

// bringsCoinKey reports whether a bundle has a version that one of the host's nodes lacks.
func (u *Unpacking) bringsCoinKey(nodeDir string) (bool, error) {
	name := filepath.Join("nodes", nodeDir, coinKeyName)
	text, err := os.ReadFile(filepath.Join(u.from, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || !exists(filepath.Join(u.dir, FileName)) {
		return true, err
	}
	c, err := Load(filepath.Join(u.dir, FileName))
	if err != nil {
		return false, err
	}
	keys, err := c.parseCoinKeys(filepath.Join(u.from, name), text)
	if err != nil {
		return false, err
	}
	return c.mayExtendCoinKeys(filepath.Join(u.dir, name), keys)
}
