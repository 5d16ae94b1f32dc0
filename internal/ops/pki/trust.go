package pki

import (
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// retiredMark begins a line of ca.pem that holds a retired authority. It is no PEM block, so no library trusts it for TLS.
const retiredMark = "# Retired, and good only for reading old backups:"

// A Trust is the public half of a cluster's authority, or of both while one replaces another.
type Trust struct {
	roots   *x509.CertPool
	active  []*x509.Certificate // the one that issues comes first
	retired []*x509.Certificate
}

// An AuthorityID tells a cluster's authorities apart, since they all have one name. It is the start of the identifier of the key.
type AuthorityID string

func idOf(keyID []byte) AuthorityID { return AuthorityID(fmt.Sprintf("%.4x", keyID)) }

// IssuerOf returns the authority that a certificate names, and does not check that.
func IssuerOf(certificate []byte) AuthorityID {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return ""
	}
	return idOf(leaf.AuthorityKeyId)
}

// serialPrefix begins the serial of each credential that an authority gives a caller.
func (id AuthorityID) serialPrefix() string { return "ca" + string(id) }

// Issued reports whether a caller's serial is one of this authority's. It knows none that bccdaaf2 issued.
func (id AuthorityID) Issued(serial string) bool { return strings.HasPrefix(serial, id.serialPrefix()) }

// LoadTrust reads ca.pem.
func LoadTrust(path string) (Trust, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Trust{}, fmt.Errorf("%w: copy the authority's certificate from where `kestrel init` wrote it", err)
	}
	trust, err := parseTrust(text)
	if err != nil {
		return trust, fmt.Errorf("%s: %w: copy it again", path, err)
	}
	return trust, nil
}

func parseTrust(text []byte) (Trust, error) {
	var active, retired []*x509.Certificate
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && block.Type == "CERTIFICATE" {
			active = append(active, certificate)
		}
	}
	if len(active) == 0 {
		return Trust{}, errors.New("the authority's file holds no certificate")
	}
	for line := range strings.Lines(string(text)) {
		if encoded, marked := strings.CutPrefix(line, retiredMark); marked {
			der, _ := base64.StdEncoding.DecodeString(strings.TrimSpace(encoded)) // a part of one does not parse
			certificate, err := x509.ParseCertificate(der)
			if err != nil {
				return Trust{}, fmt.Errorf("the line of a retired authority is damaged (%w)", err)
			}
			retired = append(retired, certificate)
		}
	}
	return newTrust(active, retired), nil
}

func newTrust(active, retired []*x509.Certificate) Trust {
	t := Trust{x509.NewCertPool(), active, retired}
	for _, certificate := range active {
		t.roots.AddCert(certificate)
	}
	return t
}

// PEM returns the content of ca.pem.
func (t Trust) PEM() (text []byte) {
	for _, certificate := range t.retired {
		text = fmt.Appendln(text, retiredMark, base64.StdEncoding.EncodeToString(certificate.Raw))
	}
	for _, certificate := range t.active {
		text = append(text, certificatePEM(certificate)...)
	}
	return text
}

// WithRetired returns a trust for what was signed and stored before a rotation. Never use it for a connection, or for what comes over one.
func (t Trust) WithRetired() Trust { return newTrust(slices.Concat(t.active, t.retired), nil) }

func idsOf(authorities []*x509.Certificate) (ids []AuthorityID) {
	for _, certificate := range authorities {
		ids = append(ids, idOf(certificate.SubjectKeyId))
	}
	return ids
}

// Active lists the authorities that are trusted, and Retired those that once were.
func (t Trust) Active() []AuthorityID  { return idsOf(t.active) }
func (t Trust) Retired() []AuthorityID { return idsOf(t.retired) }

// Issuing returns the authority from which new credentials come.
func (t Trust) Issuing() AuthorityID { return t.Active()[0] }

// Label returns the name that all of the cluster's authorities have.
func (t Trust) Label() string { return t.active[0].Subject.CommonName }

// IssuingExpires returns when the [Trust.Issuing] authority does.
func (t Trust) IssuingExpires() time.Time { return t.active[0].NotAfter }

func (t Trust) newest() *x509.Certificate {
	return slices.MaxFunc(t.active, func(a, b *x509.Certificate) int { return a.NotBefore.Compare(b.NotBefore) })
}

// A Step is how far a rotation has come. It is recorded nowhere but in ca.pem.
type Step string

// The steps.
const (
	Steady   Step = "steady"   // there is one authority
	Begun    Step = "begun"    // the new one is trusted too
	Reissued Step = "reissued" // the new one issues, and the old one is still trusted
)

// Step returns how far a rotation has come.
func (t Trust) Step() Step {
	switch {
	case len(t.active) == 1:
		return Steady
	case t.active[0] == t.newest():
		return Reissued
	}
	return Begun
}

// Begin returns the trust that also has a new authority. That must be the newest, so any that is dated ahead of it is retired.
func (t Trust) Begin(next *Authority) Trust {
	var active, ahead []*x509.Certificate
	for _, other := range t.active {
		if other.NotBefore.Before(next.Begins()) {
			active = append(active, other)
		} else {
			ahead = append(ahead, other)
		}
	}
	return newTrust(append(active, next.pair.Leaf), slices.Concat(t.retired, ahead))
}

// Reissue returns the trust in which the newest authority issues.
func (t Trust) Reissue() Trust {
	newestFirst := func(a, b *x509.Certificate) int { return b.NotBefore.Compare(a.NotBefore) }
	return newTrust(slices.SortedFunc(slices.Values(t.active), newestFirst), t.retired)
}

// Finish returns the trust in which all but the issuing authority are retired.
func (t Trust) Finish() Trust { return newTrust(t.active[:1], slices.Concat(t.retired, t.active[1:])) }

// Precedes reports whether a trust is from an earlier step than another of the same cluster.
func (t Trust) Precedes(other Trust) bool {
	if slices.ContainsFunc(t.retired, other.newest().Equal) { // whatever its date, which may have been ahead
		return false
	}
	if ours, theirs := t.newest(), other.newest(); len(t.retired) == len(other.retired) && ours.NotBefore.Equal(theirs.NotBefore) && ours.NotAfter.Before(theirs.NotAfter) {
		return true // both follow copies of one ca.pem, so only their ends tell which was made first
	}
	return len(t.retired) < len(other.retired) || t.active[0].NotBefore.Before(other.active[0].NotBefore) || t.newest().NotBefore.Before(other.newest().NotBefore)
}
