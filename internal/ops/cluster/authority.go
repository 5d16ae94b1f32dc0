package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/durable"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Each step of a rotation takes effect with one write of ca.pem. A new key is on disk before that, and all that
// comes afterwards follows from ca.pem and can be done again. So a step may be interrupted anywhere.

// nextAuthorityName is the file in offline/ of an authority that does not issue yet.
const nextAuthorityName = "authority-next.pem"

// Trust reads ca.pem.
func (c *Cluster) Trust() (pki.Trust, error) { return pki.LoadTrust(c.CAPath()) }

// SaveTrust replaces ca.pem.
func (c *Cluster) SaveTrust(trust pki.Trust) error {
	return ReplaceFile(c.CAPath(), trust.PEM(), 0o644)
}

// NextAuthority makes the successor of the authorities in a trust, and saves it in a directory like offline/.
// It never takes up a key that an earlier run has left there, since a thief of the directory has that too.
func NextAuthority(offline string, trust pki.Trust, lifetime time.Duration) (*pki.Authority, error) {
	if !exists(offline) {
		return nil, fmt.Errorf("there is no directory %s: name it with --offline. If it is lost, make it, and copy %s into it from any validator", offline, coinKeyName)
	}
	for _, name := range []string{authorityName, nextAuthorityName} {
		if other, err := pki.LoadAuthority(filepath.Join(offline, name)); err == nil && other.Trust().Label() != trust.Label() {
			return nil, fmt.Errorf("%s has another cluster's keys: name this one's with --offline", offline)
		} else if err == nil && name == authorityName && trust.Reissue().Precedes(other.Trust()) {
			return nil, fmt.Errorf("%s has a later authority than ca.pem does: take ca.pem from a node's host", offline)
		}
	}
	next, err := trust.Successor(lifetime)
	if err != nil {
		return nil, err
	}
	if err := PromoteAuthority(offline, trust); err != nil { // in a copy from before `reissue`, the key in service is still the next one
		return nil, err
	}
	path := filepath.Join(offline, nextAuthorityName)
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	return next, next.Save(path)
}

// IssuingAuthority reads the key of the authority that issues in a trust.
func IssuingAuthority(offline string, trust pki.Trust) (*pki.Authority, error) {
	if next, err := pki.LoadAuthority(filepath.Join(offline, nextAuthorityName)); err == nil && next.ID() == trust.Issuing() {
		return next, nil
	}
	authority, err := pki.LoadAuthority(filepath.Join(offline, authorityName))
	if err == nil && authority.ID() != trust.Issuing() {
		err = fmt.Errorf("%s has the key of authority %s, and not that of %s: use the latest copies of offline/ and ca.pem", offline, authority.ID(), trust.Issuing())
	}
	return authority, err
}

// PromoteAuthority puts the next authority's key in the place of the old one, if a trust has it issue.
func PromoteAuthority(offline string, trust pki.Trust) error {
	path := filepath.Join(offline, nextAuthorityName)
	if next, err := pki.LoadAuthority(path); err != nil || next.ID() != trust.Issuing() {
		return nil
	}
	return durable.Rename(path, filepath.Join(offline, authorityName))
}

// RunsHere reports whether a node's directory is beside the cluster file, as in a trial.
func (c *Cluster) RunsHere(node protocol.Node) bool {
	_, err := os.Stat(c.nodeFile(node, ""))
	return !errors.Is(err, fs.ErrNotExist)
}

// A Delivery gives nodes the present ca.pem, new credentials and new coin keys. For a node that [Cluster.RunsHere]
// it writes them in place, and for any other into its host's bundle.
type Delivery struct {
	Cluster *Cluster
	Trust   pki.Trust
	Bundles []string // the directories that have been written to
}

// Send gives a node ca.pem, and returns where its credential goes.
func (d *Delivery) Send(node protocol.Node) (credentialPath string, _ error) {
	c := d.Cluster
	if c.RunsHere(node) {
		return c.nodeCredentialPath(node), nil
	}
	dir := c.BundleDir(c.Endpoint(node).Host)
	if !slices.Contains(d.Bundles, dir) {
		if err := os.MkdirAll(dir, 0o755); err != nil {
			return "", err
		}
		if err := ReplaceFile(filepath.Join(dir, trustName), d.Trust.PEM(), 0o644); err != nil {
			return "", err
		}
		d.Bundles = append(d.Bundles, dir)
	}
	return filepath.Join(dir, "nodes", NodeDir(node, c.generation(node)), credentialName), nil
}

// Renew gives a node a new key and certificate. Its serial, generation and ports stay as they are.
func (d *Delivery) Renew(node protocol.Node, authority *pki.Authority) error {
	path, err := d.Send(node)
	if err != nil {
		return err
	}
	at := d.Cluster.Endpoint(node)
	credential, err := authority.IssueNode(node, at.Generation, at.Host)
	if err != nil {
		return err
	}
	text, err := credential.PEM()
	if err := errors.Join(err, os.MkdirAll(filepath.Dir(filepath.Dir(path)), 0o755), os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return err
	}
	return ReplaceFile(path, text, 0o600)
}

// Reissue is [Delivery.Renew], unless an earlier run has left the node a credential from that authority.
func (d *Delivery) Reissue(node protocol.Node, authority *pki.Authority) error {
	path, err := d.Send(node)
	if err != nil {
		return err
	}
	if left, err := pki.LoadCredential(path, d.Cluster.CAPath()); err == nil && left.Issuer == authority.ID() {
		return nil
	}
	return d.Renew(node, authority)
}

// ReissueToAwaited is [Delivery.Reissue] for each process that a job awaits. A move's new host may hold its replica's vote.
// Or it may never have been installed, so the bundle lists it as one that its host may lack.
func (d *Delivery) ReissueToAwaited(authority *pki.Authority) error {
	m := d.Cluster.Map()
	moved := m.Next() // as the map will be once the moves are done
	maps.Copy(moved.Nodes, m.Arriving())
	there := Delivery{Cluster: d.Cluster.At(d.Cluster.Dir()), Trust: d.Trust, Bundles: d.Bundles}
	there.Cluster.Adopt(moved)
	lists := map[string]string{}
	for node, at := range m.Arriving() {
		if !m.Knows(node, at.Generation) {
			continue
		}
		if err := there.Reissue(node, authority); err != nil {
			return err
		}
		if !there.Cluster.RunsHere(node) {
			lists[d.Cluster.BundleDir(there.Cluster.Endpoint(node).Host)] += NodeDir(node, at.Generation) + "\n"
		}
	}
	d.Bundles = there.Bundles
	for dir, list := range lists {
		if err := ReplaceFile(filepath.Join(dir, awaitedName), []byte(list), 0o644); err != nil {
			return err
		}
	}
	return nil
}
