package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
)

// connectTimeout bounds each step of opening a connection, and the wait for a ping.
const connectTimeout = 3 * time.Second

// LoadTLS reads a credential, which is a certificate and its key in one PEM
// file, and the certificate of the cluster's authority.
func LoadTLS(credentialPath, authorityPath string) (*tls.Config, error) {
	credential, err := tls.LoadX509KeyPair(credentialPath, credentialPath)
	if err != nil {
		return nil, fmt.Errorf("reading the credential %s: %w", credentialPath, err)
	}
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate: use the cluster's ca.pem", authorityPath)
	}
	return &tls.Config{Certificates: []tls.Certificate{credential}, RootCAs: roots, MinVersion: tls.VersionTLS13}, nil
}

func newTransport(config Config) *http.Transport {
	t := &http.Transport{
		DialContext:         config.Dial,
		TLSClientConfig:     config.TLS.Clone(),
		TLSHandshakeTimeout: connectTimeout,
		DisableCompression:  true,
		Protocols:           new(http.Protocols),
		HTTP2:               &http.HTTP2Config{SendPingTimeout: connectTimeout, PingTimeout: connectTimeout},
	}
	if t.DialContext == nil {
		t.DialContext = (&net.Dialer{Timeout: connectTimeout}).DialContext
	}
	t.Protocols.SetHTTP2(true)
	return t
}

// A validator is the services at one address.
type validator struct {
	site, address string
	provider      apiconnect.ProviderServiceClient
	audit         apiconnect.AuditServiceClient
}

func newValidator(transport http.RoundTripper, site, address string) validator {
	httpClient, url := &http.Client{Transport: transport}, "https://"+address
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil), // hashes and signatures do not compress
		connect.WithReadMaxBytes(api.MaxRequestBytes),
	)
	return validator{
		site:     site,
		address:  address,
		provider: apiconnect.NewProviderServiceClient(httpClient, url, options),
		audit:    apiconnect.NewAuditServiceClient(httpClient, url, options),
	}
}
