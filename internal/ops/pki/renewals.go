package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"time"
)

// All of a node's certificates have one serial, so the map cannot revoke one alone. A renewed one says when it was issued instead, and
// whoever has seen it refuses the earlier ones. That rests on the authority's signature, so no stolen node can shut another out.

// A Renewal orders the certificates that one authority has given one generation of a node. That of the first is empty.
type Renewal string

// RenewalAt returns that of a certificate which is issued at some version of the map. Only within one version does the clock decide.
func RenewalAt(mapVersion uint64, now time.Time) Renewal {
	return Renewal(fmt.Sprintf("%020d.%020d", mapVersion, now.UnixNano()))
}

// generationQualifier is the part of an X.509 name that holds a [Renewal].
var generationQualifier = asn1.ObjectIdentifier{2, 5, 4, 44}

func (r Renewal) names() []pkix.AttributeTypeAndValue {
	if r == "" {
		return nil
	}
	return []pkix.AttributeTypeAndValue{{Type: generationQualifier, Value: string(r)}}
}

// RenewalOf returns a certificate's, and a name for all the certificates among which that orders it.
func RenewalOf(certificate *x509.Certificate) (series string, r Renewal) {
	for _, name := range certificate.Subject.Names {
		if text, isText := name.Value.(string); isText && name.Type.Equal(generationQualifier) {
			r = Renewal(text)
		}
	}
	return fmt.Sprintf("%s/%x", idOf(certificate.AuthorityKeyId), certificate.SerialNumber), r
}

// Renewing returns the same authority, whose certificates take the places of all before a renewal.
func (a *Authority) Renewing(r Renewal) *Authority { return &Authority{a.pair, a.until, r} }

// IsRenewed reports whether the credential takes the place of any other.
func (c *Credential) IsRenewed() bool {
	_, r := RenewalOf(c.pair.Leaf)
	return r != ""
}

// Supersedes reports whether it takes the place of one other.
func (c *Credential) Supersedes(other *Credential) bool {
	series, r := RenewalOf(c.pair.Leaf)
	othersSeries, others := RenewalOf(other.pair.Leaf)
	return series == othersSeries && r > others
}
