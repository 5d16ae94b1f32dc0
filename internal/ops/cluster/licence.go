package cluster

import (
	"os"
	"path/filepath"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// licenceName is a file in a founding replica's directory, which says whether it needs a licence. An earlier release, which would
// ask for none, refuses to unpack a bundle that has it.
const licenceName = "licence.txt"

const (
	licenceNeeded = "This replica founds its group only with a licence, which `kestrel licence` gives once.\n"
	licenceWaived = "This replica is a trial's, so it needs no licence.\n"
)

// NeedsLicence reports whether a replica's first bundle founds a ledger only with one. That of an earlier release does.
func (c *Cluster) NeedsLicence(node protocol.Node) bool {
	text, _ := os.ReadFile(c.nodeFile(node, licenceName)) // without which nothing waives it
	return string(text) != licenceWaived
}

func (o Offline) writeLicenceTerms(bundle *Cluster, node protocol.Node) error {
	terms := licenceNeeded
	if o.trial {
		terms = licenceWaived
	}
	return ReplaceFile(bundle.nodeFile(node, licenceName), []byte(terms), 0o600)
}

// IsTrial reports whether the cluster can hold no real money: a directory of offline keys has all the issuer's.
func (c *Cluster) IsTrial(offline string) bool {
	for i, public := range c.Genesis.IssuerKeys {
		if key, err := pki.ReadSigningKey(filepath.Join(offline, filepath.Base(c.TrialIssuerKeyPath(i)))); err != nil || key.Public() != public {
			return false
		}
	}
	return true
}
