package pki

import (
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error %v, want one that says %q", err, want)
	}
}

// handshake returns who the server took the client for, or the client's error.
func handshake(t *testing.T, server *Credential, client *tls.Config) (Identity, error) {
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server.ServerConfig()))
	defer listener.Close()
	seen := make(chan Identity, 1)
	go func() {
		conn := must(listener.Accept()).(*tls.Conn)
		defer conn.Close()
		conn.Handshake()
		state := conn.ConnectionState()
		id, _ := Peer(&state)
		seen <- id
	}()
	raw := must(net.Dial("tcp", listener.Addr().String()))
	defer raw.Close()
	err := tls.Client(raw, client).HandshakeContext(t.Context())
	return <-seen, err
}

func TestEachEndLearnsTheOthersRoleAndName(t *testing.T) {
	authority := must(NewAuthority("test"))
	validator := must(authority.Issue(protocol.Validator, "validator-0-a", "one.example", "10.0.0.1"))
	bank := must(authority.Issue(protocol.Provider, "bank"))
	for host, certified := range map[string]bool{"one.example": true, "10.0.0.1": true, "validator-0-a": true, "two.example": false} {
		config := bank.ClientConfig()
		config.ServerName = host
		id, err := handshake(t, validator, config)
		if certified != (err == nil) || certified && id != (Identity{Role: protocol.Provider, Name: "bank", Serial: bank.Serial}) {
			t.Errorf("at %s the server saw %v, and the client got %v", host, id, err)
		}
	}
}

func TestNobodyCanServeAsAnotherNode(t *testing.T) {
	authority := must(NewAuthority("test"))
	want := protocol.Node{Role: protocol.Shard}
	config := must(authority.Issue(protocol.Coordinator, "coordinator-0-a")).ClientConfigFor(want)
	for complaint, server := range map[string]*Credential{
		"in place of shard-0-a": must(authority.Issue(protocol.Shard, "shard-1-a", want.String())),
		"failed to verify":      must(authority.Issue(protocol.Provider, want.String(), want.String())),
		"unknown authority":     must(must(NewAuthority("test")).Issue(protocol.Shard, want.String())),
	} {
		_, err := handshake(t, server, config)
		expectError(t, err, complaint)
	}
}

func TestSecretsArePrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys", "issuer.key")
	key := money.GenerateKey()
	if err := WriteSigningKey(path, key); err != nil {
		t.Fatal(err)
	}
	expectError(t, WriteSigningKey(path, money.GenerateKey()), "exists")
	if got := must(ReadSigningKey(path)); got.Public() != key.Public() {
		t.Errorf("read back key %s, want %s", got.Public(), key.Public())
	}
	os.Chmod(path, 0o604)
	_, err := ReadSigningKey(path)
	expectError(t, err, "chmod 600 "+path)
}

func TestTheWrongFileIsExplained(t *testing.T) {
	t.Chdir(t.TempDir())
	authority := must(NewAuthority("test"))
	must(authority.Issue(protocol.Auditor, "auditor")).Save("auditor.pem")
	os.WriteFile("other.pem", must(NewAuthority("other")).CertificatePEM(), 0o600)

	_, err := LoadCredential("auditor.pem", "other.pem")
	expectError(t, err, "take both from the same cluster")
	_, err = LoadCredential("other.pem", "other.pem")
	expectError(t, err, "does not hold a certificate and its key")
	_, err = LoadAuthority("auditor.pem")
	expectError(t, err, "is an ordinary credential")
	_, err = ReadSigningKey("auditor.pem")
	expectError(t, err, "is not a signing key")
}
