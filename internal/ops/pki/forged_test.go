package pki_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"path/filepath"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// Each certificate claims to be an operator's. Some are even signed with the authority's own key.
func TestAServerNamesNoHolderOfAFaultyCertificate(t *testing.T) {
	authority, _ := pki.NewAuthority("test") // these fail only if the system has no randomness
	server, _ := authority.IssueNode(protocol.Node{Role: protocol.Validator}, 0, "127.0.0.1")
	provider, _ := authority.Issue(protocol.Provider, "bank")
	operator, _ := authority.Issue(protocol.Operator, "default")
	path := filepath.Join(t.TempDir(), "authority.pem")
	if err := authority.Save(path); err != nil {
		t.Fatal(err)
	}
	root, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		t.Fatal(err)
	}
	leaf, genuine := provider.ClientConfig().Certificates[0], operator.ClientConfig().Certificates[0]

	// sign returns a chain that ends with its signer's. With no signer, the certificate signs itself.
	sign := func(signer *tls.Certificate, change func(*x509.Certificate)) *tls.Certificate {
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		template := &x509.Certificate{
			Subject:   pkix.Name{OrganizationalUnit: []string{protocol.Operator.String()}, CommonName: "default"},
			NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		}
		if change(template); signer == nil {
			signer = &tls.Certificate{Leaf: template, PrivateKey: key}
		}
		der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
		if err != nil {
			t.Fatal(err)
		}
		parsed, _ := x509.ParseCertificate(der)
		return &tls.Certificate{Certificate: append([][]byte{der}, signer.Certificate...), PrivateKey: key, Leaf: parsed}
	}
	same := func(*x509.Certificate) {}
	asAuthority := func(c *x509.Certificate) {
		c.Subject, c.SubjectKeyId, c.IsCA, c.BasicConstraintsValid = root.Leaf.Subject, root.Leaf.SubjectKeyId, true, true
	}
	beforeGenuine := sign(nil, same)
	beforeGenuine.Certificate = append(beforeGenuine.Certificate, genuine.Certificate...)

	for name, c := range map[string]struct {
		offered *tls.Certificate
		want    string
	}{
		"sound":                        {sign(&root, same), operator.Identity.String()},
		"a provider's, then another":   {&tls.Certificate{Certificate: [][]byte{leaf.Certificate[0], genuine.Certificate[0]}, PrivateKey: leaf.PrivateKey}, provider.Identity.String()},
		"with the second one's key":    {&tls.Certificate{Certificate: [][]byte{genuine.Certificate[0], leaf.Certificate[0]}, PrivateKey: leaf.PrivateKey}, ""},
		"expired":                      {sign(&root, func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }), ""},
		"not yet valid":                {sign(&root, func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Hour / 2) }), ""},
		"for servers only":             {sign(&root, func(c *x509.Certificate) { c.ExtKeyUsage[0] = x509.ExtKeyUsageServerAuth }), ""},
		"two roles":                    {sign(&root, func(c *x509.Certificate) { c.Subject.OrganizationalUnit = []string{"operator", "provider"} }), ""},
		"an unknown role":              {sign(&root, func(c *x509.Certificate) { c.Subject.OrganizationalUnit[0] = "root" }), ""},
		"self-signed":                  {sign(nil, same), ""},
		"self-signed, then a genuine":  {beforeGenuine, ""},
		"signed by a provider":         {sign(&leaf, same), ""},
		"by a double of the authority": {sign(sign(nil, asAuthority), same), ""},
		"by an intermediate":           {sign(sign(&root, asAuthority), same), ""},
		"the authority's own":          {&root, ""},
	} {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			offer := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.offered, nil }
			tls.Client(far, &tls.Config{InsecureSkipVerify: true, GetClientCertificate: offer}).Read(make([]byte, 1))
		}()
		conn := tls.Server(near, server.ServerConfig())
		conn.Handshake() // a server that overlooks its error must still learn no name
		got, state := "", conn.ConnectionState()
		if id, err := pki.Peer(&state); err == nil {
			got = id.String()
		}
		if got != c.want {
			t.Errorf("%s: the caller is taken for %q, want %q", name, got, c.want)
		}
		near.Close()
	}
}
