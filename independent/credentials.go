package main

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// A caller has the default credential of a role, and ca.pem, as they were when it last took them.
type caller struct {
	cluster *clusterFile
	role    string

	mu     sync.Mutex
	config *tls.Config
	open   []net.Conn // some may have been closed
}

func (c *clusterFile) caller(role string) (*caller, error) {
	k := &caller{cluster: c, role: role}
	return k, k.takeFiles()
}

// takeFiles also ends the connections that were made with the old ones.
func (k *caller) takeFiles() error {
	config, err := k.cluster.credential(k.role, "default")
	if err != nil {
		return err
	}
	config.NextProtos = []string{"h2", "http/1.1"}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range k.open {
		c.Close()
	}
	k.config, k.open = config, nil
	return nil
}

// connect returns a client with connections of its own.
func (k *caller) connect() *http.Client {
	client := newHTTPClient(nil)
	client.Transport.(*http.Transport).DialTLSContext = k.dial
	return client
}

func (k *caller) dial(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, reconnectAfter)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	config := k.config.Clone()
	k.open = append(k.open, plain)
	k.mu.Unlock()
	config.ServerName, _, _ = net.SplitHostPort(address)
	secure := tls.Client(plain, config)
	if err := secure.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return secure, nil
}
