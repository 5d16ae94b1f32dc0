package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	// DefaultLifetime is how long an authority lasts, and so the certificates that it issues.
	DefaultLifetime = 10 * 365 * 24 * time.Hour
	// UnusedSerial is one that no certificate has.
	UnusedSerial = "1"
	// serialBytes is the random part of a caller's serial.
	serialBytes = 14
	// backdating keeps a new authority valid at a site whose clock is behind.
	backdating = 30 * 24 * time.Hour
)

// knownPast is a date from before this program was written.
var knownPast = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)

// An Authority signs a cluster's certificates. No node needs it.
//
// Those have its own dates, so none outlives it, and none depends on the clock of the machine that issued it.
type Authority struct {
	pair    tls.Certificate
	until   time.Time // when the certificates that it issues expire
	renewal Renewal   // that those name
}

// NewAuthority makes an authority with a fresh key. The label is only for people to read.
func NewAuthority(label string) (*Authority, error) { return NewAuthorityFor(label, DefaultLifetime) }

// NewAuthorityFor is [NewAuthority] with another lifetime.
func NewAuthorityFor(label string, lifetime time.Duration) (*Authority, error) {
	return newAuthority(label, firstDate(), lifetime)
}

// Successor makes an authority to follow those of a trust. It has their name, which names the genesis, and begins just after they do,
// since that orders them. So the clock decides only its end. It passes over one that an earlier release dated ahead, which [Trust.Begin] retires.
func (t Trust) Successor(lifetime time.Duration) (*Authority, error) {
	from, now := firstDate(), time.Now()
	for _, other := range t.active {
		switch {
		case other.NotBefore.After(now) && now.Before(knownPast):
			return nil, fmt.Errorf("this machine's clock says %s, which is before the present authority was made: set it", now.Format(time.RFC3339))
		case !other.NotBefore.After(now) && !other.NotBefore.Before(from):
			from = other.NotBefore.Add(time.Second)
		}
	}
	return newAuthority(t.Label(), from, lifetime)
}

// firstDate is when an authority begins that follows no other. It has passed, however far ahead the clock is.
func firstDate() time.Time {
	return slices.MinFunc([]time.Time{time.Now().Add(-backdating).Truncate(time.Second), knownPast}, time.Time.Compare)
}

func newAuthority(label string, from time.Time, lifetime time.Duration) (*Authority, error) {
	pair, err := newPair(&x509.Certificate{
		NotBefore:             from,
		NotAfter:              time.Now().Add(lifetime),
		Subject:               pkix.Name{CommonName: label},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{pair: pair, until: pair.Leaf.NotAfter}, nil
}

// LoadAuthority reads what [Authority.Save] wrote.
func LoadAuthority(path string) (*Authority, error) {
	pair, err := loadPair(path)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is an ordinary credential: use the authority's file that `kestrel init` wrote", path)
	}
	return &Authority{pair: pair, until: pair.Leaf.NotAfter}, nil
}

// Save writes the authority's certificate and key to a new secret file.
func (a *Authority) Save(path string) error { return savePair(path, a.pair) }

// CertificatePEM returns the public certificate against which all others are checked.
func (a *Authority) CertificatePEM() []byte { return a.Trust().PEM() }

// Trust returns the trust of this authority alone.
func (a *Authority) Trust() Trust { return newTrust([]*x509.Certificate{a.pair.Leaf}, nil) }

// ID tells the authority from the cluster's others.
func (a *Authority) ID() AuthorityID { return idOf(a.pair.Leaf.SubjectKeyId) }

// Begins returns from when it and its certificates are valid.
func (a *Authority) Begins() time.Time { return a.pair.Leaf.NotBefore }

// Expires returns when the certificates that it issues do.
func (a *Authority) Expires() time.Time { return a.until }

// IssuingFor returns the same authority, whose certificates last no longer than some time from now.
func (a *Authority) IssuingFor(lifetime time.Duration) *Authority {
	return &Authority{a.pair, slices.MinFunc([]time.Time{a.until, time.Now().Add(lifetime).UTC().Truncate(time.Second)}, time.Time.Compare), a.renewal}
}

// Issue makes a credential with a fresh key. Only a node's can serve, and then
// under the node's name and under hosts.
func (a *Authority) Issue(role protocol.Role, name string, hosts ...string) (*Credential, error) {
	return a.issue(role, name, 0, hosts)
}

// IssueNode is [Authority.Issue] for one generation of a node.
func (a *Authority) IssueNode(node protocol.Node, generation uint64, host string) (*Credential, error) {
	return a.issue(node.Role, node.String(), generation, []string{host})
}

func (a *Authority) issue(role protocol.Role, name string, generation uint64, hosts []string) (*Credential, error) {
	random := make([]byte, serialBytes)
	rand.Read(random)
	serial := fmt.Sprintf("%s%x", a.ID().serialPrefix(), random)
	template := &x509.Certificate{
		NotBefore:   a.pair.Leaf.NotBefore,
		NotAfter:    a.until,
		Subject:     pkix.Name{OrganizationalUnit: []string{role.String()}, CommonName: name, ExtraNames: a.renewal.names()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if node, err := protocol.ParseNode(name); err == nil && node.Role == role {
		serial = node.Serial(generation)
	}
	template.SerialNumber, _ = new(big.Int).SetString(serial, 16)
	if generation > 0 {
		template.Subject.SerialNumber = fmt.Sprint(generation)
	}
	if role.IsNode() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{name}
		for _, host := range hosts {
			if ip := net.ParseIP(host); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, host)
			}
		}
	}
	pair, err := newPair(template, &a.pair)
	if err != nil {
		return nil, fmt.Errorf("issuing a certificate to %s: %w", name, err)
	}
	return newCredential(pair, a.Trust())
}

// newPair makes a key and a certificate for it, which signs itself if signer is nil.
func newPair(template *x509.Certificate, signer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func certificatePEM(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

func pairPEM(pair tls.Certificate) ([]byte, error) {
	key, err := keyPEM(pair.PrivateKey)
	return slices.Concat(certificatePEM(pair.Leaf), key), err
}

func savePair(path string, pair tls.Certificate) error {
	text, err := pairPEM(pair)
	if err != nil {
		return err
	}
	return WriteSecret(path, text)
}

func loadPair(path string) (tls.Certificate, error) {
	text, err := ReadSecret(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return pair, fmt.Errorf("%s does not hold a certificate and its key (%w): copy it again from where it was issued", path, err)
	}
	return pair, nil
}
