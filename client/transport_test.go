//go:build long || tooling

package client_test

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/internal/lab/memnet"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

func TestLoadTLSReadsTheFilesThatAnOperatorHandsOver(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority("test")
	check(err)
	validator, err := authority.Issue(protocol.Validator, "validator-0-a", "a.example")
	check(err)
	provider, err := authority.Issue(protocol.Provider, "first-bank")
	check(err)
	credentialPath, authorityPath := filepath.Join(t.TempDir(), "provider.pem"), filepath.Join(t.TempDir(), "ca.pem")
	check(provider.Save(credentialPath))
	check(os.WriteFile(authorityPath, authority.CertificatePEM(), 0o600))

	config, err := client.LoadTLS(credentialPath, authorityPath)
	check(err)
	config.ServerName = "a.example"
	near, far := net.Pipe()
	defer near.Close()
	greeted := make(chan error, 1)
	go func() { greeted <- tls.Server(far, validator.ServerConfig()).Handshake() }()
	check(tls.Client(near, config).Handshake())
	check(<-greeted)
}

func TestNoOtherNodePassesForAValidator(t *testing.T) {
	memnet.Run(t, func(t *testing.T) {
		for _, role := range []protocol.Role{protocol.Validator, protocol.Coordinator, protocol.Shard, protocol.Checker} {
			sites, config := startFakeClusterFor(t, role)
			c, err := client.Dial(t.Context(), config)
			if err == nil {
				c.Close()
			}
			if refused := err != nil && strings.Contains(err.Error(), "not a validator's"); refused == (role == protocol.Validator) {
				t.Errorf("with the certificate of a %s: %v", role, err)
			}
			for _, site := range sites {
				site.server.Close()
			}
		}
	})
}
