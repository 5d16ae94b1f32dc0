package pki

import (
	"crypto/tls"
	"fmt"

	"kestrel.example/kestrel/internal/protocol"
)

// Providers call each other with the credentials that they have for the cluster, and take up any that replace them.
// Those name no host, so it is the provider's name that is checked. Whether one has been revoked is for the directory to say.

// ServerConfigForProviders is [Credential.ServerConfig] for a provider's own port, which speaks HTTP.
func (c *Credential) ServerConfigForProviders() *tls.Config {
	config := c.ServerConfig()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		latest := c.Latest().ServerConfig()
		latest.NextProtos = []string{"h2", "http/1.1"}
		return latest, nil
	}
	return config
}

// ClientConfigForProvider accepts one provider only, and only with a serial that passes a check.
func (c *Credential) ClientConfigForProvider(name string, checkSerial func(string) error) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.Latest().pair, nil },
		InsecureSkipVerify:   true, // the library would want a server's certificate, for the host
		VerifyConnection: func(state tls.ConnectionState) error {
			if _, err := c.Latest().verify(state.PeerCertificates[0]); err != nil {
				return err
			}
			id, err := identityOf(state.PeerCertificates[0])
			if err != nil {
				return err
			} else if id.Role != protocol.Provider || id.Name != name {
				return fmt.Errorf("reached %s in place of provider %q: have the operator check its address in the directory", id, name)
			}
			return checkSerial(id.Serial)
		},
	}
}
