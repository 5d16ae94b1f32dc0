package cluster

import (
	"errors"
	"path/filepath"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Offline holds the keys that no running node has, which are needed to give a node its directory.
type Offline struct {
	authority *pki.Authority
	coinKeys  *coinkey.Keys
	trial     bool
}

// ReadOffline reads a cluster's offline keys from a directory. It refuses a copy from before a rotation.
func ReadOffline(dir string, c *Cluster) (Offline, error) {
	trust, err := c.Trust()
	if err != nil {
		return Offline{}, err
	}
	authority, err := IssuingAuthority(dir, trust)
	if err != nil {
		return Offline{}, err
	}
	keys, err := c.OfflineCoinKeys(dir)
	return Offline{authority, keys, c.IsTrial(dir)}, err
}

// Issued reports whether a serial is of the authority that issues now.
func (o Offline) Issued(serial string) bool { return o.authority.ID().Issued(serial) }

// Successor returns a credential of a replica of the map in the next epoch, with which to fence the present one.
func (o Offline) Successor(m *clustermap.Map) (*pki.Credential, error) {
	node := protocol.Node{Role: protocol.Map}
	return o.authority.IssueNode(node, clustermap.FirstVersion(m.Epoch()+1), m.Nodes[node].Host)
}

// SignFirst signs the first version of an epoch in the name of its five replicas, which have yet to run.
func (o Offline) SignFirst(c *Cluster, first *clustermap.Map) error {
	for _, node := range first.Topology.Nodes(protocol.Map) {
		credential, err := o.authority.IssueNode(node, first.Nodes[node].Generation, first.Nodes[node].Host)
		if err != nil {
			return err
		}
		signature, err := Notary{Network: c.Genesis.Network}.Sign(credential, first.HashOf(first.Version))
		if err != nil {
			return err
		}
		first.Signatures = append(first.Signatures, signature)
	}
	return nil
}

// WriteFounder writes into dir the bundle for a replica of a map that c has just founded again.
func (o Offline) WriteFounder(c *Cluster, node protocol.Node, dir string) (*Cluster, error) {
	bundle, err := c.startBundle(dir)
	if err != nil {
		return nil, err
	}
	return bundle, o.writeFounder(bundle, node)
}

// writeFounder is writeNode for a node whose group is founded from its first bundles.
func (o Offline) writeFounder(bundle *Cluster, node protocol.Node) error {
	err := errors.Join(o.writeNode(bundle, node, bundle.Endpoint(node), mapName), o.writeTerms(bundle, node))
	if !node.Role.HasLog() {
		return err
	}
	return errors.Join(err, pki.WriteSecret(filepath.Join(bundle.DataDir(node), FoundingMarker), []byte(bundle.FoundingText(node))))
}

// writeNode gives a node what its role needs, and no more.
func (o Offline) writeNode(bundle *Cluster, node protocol.Node, at Endpoint, copyName string) error {
	credential, err := o.authority.IssueNode(node, at.Generation, at.Host)
	if err != nil {
		return err
	}
	if err := credential.Save(bundle.nodeCredentialPath(node)); err != nil {
		return err
	}
	if err := bundle.WriteRestore(node); err != nil {
		return err
	}
	switch node.Role {
	case protocol.Validator, protocol.Checker:
		err = pki.WriteSecret(bundle.coinKeyPath(node), o.coinKeys.Marshal())
	case protocol.Coordinator:
		err = pki.WriteSecret(bundle.tagKeyPath(node), o.coinKeys.TagKey().Marshal())
	}
	if err != nil {
		return err
	}
	return ReplaceFile(bundle.nodeFile(node, copyName), EncodeCopy(bundle.Map()), 0o600)
}
