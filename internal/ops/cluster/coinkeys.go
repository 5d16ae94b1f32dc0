package cluster

import (
	"path/filepath"

	"kestrel.example/kestrel/internal/ops/coinkey"
)

// OfflineCoinKeys reads the coin keys from a directory like offline/, and leaves the authority alone.
func (c *Cluster) OfflineCoinKeys(dir string) (*coinkey.Keys, error) {
	return c.readCoinKeys(filepath.Join(dir, coinKeyName))
}
