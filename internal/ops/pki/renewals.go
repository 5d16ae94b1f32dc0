package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"time"
)

// All of a node's certificates have one serial, and their authority's first date. So a renewed one says when it was issued, lest a kept bundle put an earlier one back.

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

// renewalOf returns a certificate's, and a name for all the certificates among which that orders it.
func renewalOf(certificate *x509.Certificate) (series string, r Renewal) {
	for _, name := range certificate.Subject.Names {
		if text, isText := name.Value.(string); isText && name.Type.Equal(generationQualifier) {
			r = Renewal(text)
		}
	}
	return fmt.Sprintf("%s/%x", idOf(certificate.AuthorityKeyId), certificate.SerialNumber), r
}

// Renewing returns the same authority, whose certificates take the places of all before a renewal.
func (a *Authority) Renewing(r Renewal) *Authority { return &Authority{a.pair, a.until, r} }

// Supersedes reports whether the credential takes the place of another.
func (c *Credential) Supersedes(other *Credential) bool {
	series, r := renewalOf(c.pair.Leaf)
	othersSeries, others := renewalOf(other.pair.Leaf)
	return series == othersSeries && r > others
}
