package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// KeepOldCredentials has the present authority issue a credential that no map will ever list or revoke.
// It returns a check, for after a rotation, that every port of every node refuses that.
func (c *Cluster) KeepOldCredentials() (refused func(context.Context) error, _ error) {
	authority, err := pki.LoadAuthority(c.Config.AuthorityPath())
	if err != nil {
		return nil, err
	}
	old, err := authority.Issue(protocol.Operator, "old")
	return func(ctx context.Context) error {
		current, err := c.Config.Credential(protocol.Operator, "")
		if err != nil {
			return err
		}
		for _, node := range c.Config.AllNodes() {
			config, at := current.ClientConfigFor(node), c.Config.Endpoint(node)
			config.Certificates = old.ClientConfig().Certificates
			for _, port := range at.Ports() {
				if err := wantAlert(ctx, config, at.Address(port)); err != nil {
					return fmt.Errorf("%s did not refuse the old authority's credential at port %d: %w", node, port, err)
				}
			}
		}
		return nil
	}, err
}

// wantAlert returns nil if the server ends a handshake. In TLS 1.3 its verdict comes with the first read.
func wantAlert(ctx context.Context, config *tls.Config, address string) error {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(timing.Recover))
	_, err = conn.Read(make([]byte, 1))
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		return nil
	}
	return errors.Join(errors.New("it sent no alert"), err)
}
