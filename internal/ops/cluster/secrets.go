package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"kestrel.example/kestrel/internal/ops/coinkey"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// FoundingMarker is a file in a data directory that has never been used. It lets
// the replica ask to start as an empty voter, so a node removes it for good.
const FoundingMarker = "founding"

// FoundingText returns the content of a replica's [FoundingMarker], which is good for no other replica or cluster.
func (c *Cluster) FoundingText(node protocol.Node) string {
	const text = "The replica %s of the cluster %x founds its group when it first starts. Never copy this file to a cluster that has run.\n"
	return fmt.Sprintf(text, node, c.Genesis.Network[:])
}

// DefaultName is the name of the provider, auditor and operator that a cluster starts with.
const DefaultName = "default"

// Path returns the path of the cluster file.
func (c *Cluster) Path() string { return c.path }

// Dir returns the directory of the cluster file.
func (c *Cluster) Dir() string { return filepath.Dir(c.path) }

// CAPath returns the path of the authority's public certificate.
func (c *Cluster) CAPath() string { return filepath.Join(c.Dir(), trustName) }

const (
	authorityName  = "authority.pem"
	coinKeyName    = "coin.key"
	tagKeyName     = "tag.key"
	credentialName = "credential.pem"
	trustName      = "ca.pem"
)

// OfflineDir returns where [Create] leaves the keys that no running node needs.
func (c *Cluster) OfflineDir() string { return filepath.Join(c.Dir(), "offline") }

// AuthorityPath returns where [Create] leaves the authority's key.
func (c *Cluster) AuthorityPath() string { return filepath.Join(c.OfflineDir(), authorityName) }

// CredentialsDir returns where callers' credentials are issued to by default.
func (c *Cluster) CredentialsDir() string { return filepath.Join(c.Dir(), "credentials") }

// CredentialPath returns where a provider's, auditor's or operator's credential is issued to.
func (c *Cluster) CredentialPath(role protocol.Role, name string) string {
	return filepath.Join(c.CredentialsDir(), fmt.Sprintf("%s-%s.pem", role, name))
}

// TrialIssuerKeyPath returns the path of the i'th generated issuer key, counting from 0.
func (c *Cluster) TrialIssuerKeyPath(i int) string {
	return filepath.Join(c.OfflineDir(), fmt.Sprintf("issuer-%d.key", i+1))
}

// IssuerWalletPath returns where a trial keeps the wallet that knows the latest authority coin.
func (c *Cluster) IssuerWalletPath() string {
	return filepath.Join(c.OfflineDir(), "issuer.wallet")
}

// DataDir returns the default place for a replica's log and checkpoints.
func (c *Cluster) DataDir(node protocol.Node) string { return c.nodeFile(node, "data") }

func (c *Cluster) nodeCredentialPath(node protocol.Node) string {
	return c.nodeFile(node, credentialName)
}

func (c *Cluster) coinKeyPath(node protocol.Node) string { return c.nodeFile(node, coinKeyName) }

func (c *Cluster) tagKeyPath(node protocol.Node) string { return c.nodeFile(node, tagKeyName) }

// NodeCredential reads a node's own credential.
func (c *Cluster) NodeCredential(node protocol.Node) (*pki.Credential, error) {
	return c.loadForNode(node, pki.LoadCredential)
}

// NodeSigner is [Cluster.NodeCredential] for signing files, which an expired one may do.
func (c *Cluster) NodeSigner(node protocol.Node) (*pki.Credential, error) {
	return c.loadForNode(node, pki.LoadSigner)
}

type credentialLoader func(path, authorityPath string) (*pki.Credential, error)

func (c *Cluster) loadForNode(node protocol.Node, load credentialLoader) (*pki.Credential, error) {
	path := c.nodeCredentialPath(node)
	credential, err := load(path, c.CAPath())
	if errors.Is(err, pki.ErrExpired) || errors.Is(err, fs.ErrPermission) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: check the node's name, and that this host has its bundle", err)
	}
	if holder, err := credential.Node(); err != nil || holder != node {
		return nil, fmt.Errorf("%s belongs to %s: replace it with the credential of %s", path, credential.Identity, node)
	}
	return credential, nil
}

// Credential reads a caller's credential, and checks that it has the role. An
// empty path means the one that the cluster started with.
func (c *Cluster) Credential(role protocol.Role, path string) (*pki.Credential, error) {
	return c.loadForCaller(role, path, pki.LoadCredential)
}

// Signer is [Cluster.Credential] for signing files, which an expired one may do.
func (c *Cluster) Signer(role protocol.Role, path string) (*pki.Credential, error) {
	return c.loadForCaller(role, path, pki.LoadSigner)
}

func (c *Cluster) loadForCaller(role protocol.Role, path string, load credentialLoader) (*pki.Credential, error) {
	if path == "" {
		path = c.CredentialPath(role, DefaultName)
	}
	credential, err := load(path, c.CAPath())
	if err != nil {
		return nil, err
	}
	if credential.Role != role {
		return nil, fmt.Errorf("%s belongs to %s: use a credential with the role of %s", path, credential.Identity, role)
	}
	return credential, nil
}

// TagKey reads a coordinator's copy of the tag key, and refuses any but that of genesis.
func (c *Cluster) TagKey(coordinator protocol.Node) (coinkey.TagKey, error) {
	const remedy = "copy the file from another coordinator of this cluster"
	path := c.tagKeyPath(coordinator)
	text, err := pki.ReadSecret(path)
	if err != nil {
		return coinkey.TagKey{}, err
	}
	key, err := coinkey.ParseTagKey(text)
	if err != nil {
		return key, fmt.Errorf("%s: %w: %s", path, err, remedy)
	}
	if key.Fingerprint() != c.Genesis.TagKeyFingerprint {
		return key, fmt.Errorf("%s does not match genesis.tag_key_fingerprint in %s: %s", path, c.path, remedy)
	}
	return key, nil
}

// TrialIssuerKeys reads the issuer's private keys, if [Create] generated them.
func (c *Cluster) TrialIssuerKeys() ([]money.PrivateKey, error) {
	keys := make([]money.PrivateKey, len(c.Genesis.IssuerKeys))
	for i := range keys {
		var err error
		if keys[i], err = pki.ReadSigningKey(c.TrialIssuerKeyPath(i)); err != nil {
			return nil, err
		}
	}
	return keys, nil
}
