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
	lifetime = 10 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid at a site whose clock is behind.
	backdating = 30 * 24 * time.Hour
)

// An Authority signs a cluster's certificates. No node needs it.
type Authority struct{ pair tls.Certificate }

// NewAuthority makes an authority with a fresh key. The label is only for people to read.
func NewAuthority(label string) (*Authority, error) {
	pair, err := newPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: label},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{pair}, nil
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
	return &Authority{pair}, nil
}

// Save writes the authority's certificate and key to a new secret file.
func (a *Authority) Save(path string) error { return savePair(path, a.pair) }

// CertificatePEM returns the public certificate against which all others are checked.
func (a *Authority) CertificatePEM() []byte { return certificatePEM(a.pair) }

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
	template := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{role.String()}, CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if node, err := protocol.ParseNode(name); err == nil && node.Role == role {
		template.SerialNumber, _ = new(big.Int).SetString(node.Serial(generation), 16)
	}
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
	trust, err := newTrust(a.CertificatePEM())
	if err != nil {
		return nil, err
	}
	return newCredential(pair, trust)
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
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func certificatePEM(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}

func savePair(path string, pair tls.Certificate) error {
	key, err := keyPEM(pair.PrivateKey)
	if err != nil {
		return err
	}
	return WriteSecret(path, slices.Concat(certificatePEM(pair), key))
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
