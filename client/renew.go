package client

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"time"

	"kestrel.example/kestrel/internal/provider/roll"
)

// FollowTLS lets a client carry on while its credential or the cluster's authority is replaced. It calls load every few
// seconds until Close, and uses the result in place of [Config.TLS]. After an error it keeps what it has.
// Connections that the new settings would not have made are opened again, one site at a time. Call it at most once.
//
//	c.FollowTLS(func() (*tls.Config, error) { return client.LoadTLS("bank.pem", "ca.pem") })
func (c *Client) FollowTLS(load func() (*tls.Config, error)) {
	c.running.Go(func() {
		ticker := time.NewTicker(followInterval / 2)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				if config, err := load(); err == nil && config != nil {
					c.roster.renew(config)
				}
			case <-c.ctx.Done():
				return
			}
		}
	})
}

// renewed returns the client's settings with the latest credential and authorities.
func (c *Client) renewed() Config {
	config := c.config
	if latest := c.roster.latestTLS.Load(); latest != nil {
		config.TLS = latest
	}
	return config
}

// tlsFor returns the settings for a new connection of a transport.
func (r *roster) tlsFor(t *tls.Config) *tls.Config {
	latest := r.latestTLS.Load()
	if latest == nil {
		return t.Clone()
	}
	config := validatorsOnly(latest)
	config.NextProtos = t.NextProtos
	offerTicket(config)
	return config
}

// renew takes new settings, and closes one site's connections that do not fit them.
func (r *roster) renew(config *tls.Config) {
	earlier := r.latestTLS.Swap(config)
	r.mu.Lock()
	defer r.mu.Unlock()
	otherRoots, site := earlier == nil || !earlier.RootCAs.Equal(config.RootCAs), ""
	for conn, certificate := range r.conns {
		conn.outdated = conn.outdated || !bytes.Equal(conn.shown, ownCertificate(config)) || otherRoots && !issuedBy(config, certificate)
		if conn.outdated && (site == "" || site == siteOf(certificate)) {
			site = siteOf(certificate)
			conn.Conn.Close()
			delete(r.conns, conn)
		}
	}
}

func issuedBy(config *tls.Config, certificate *x509.Certificate) bool {
	return roll.CheckIssued(config.RootCAs, certificate) == nil
}

func ownCertificate(config *tls.Config) []byte {
	if len(config.Certificates) == 0 || len(config.Certificates[0].Certificate) == 0 {
		return nil
	}
	return config.Certificates[0].Certificate[0]
}
