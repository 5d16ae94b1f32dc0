package main

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// A node is one line of the cluster file's [nodes], or one entry of the map's.
type node struct {
	name, group string
	site        byte
	Host        string
	PeerPort    int `json:"peer_port"`
	AdminPort   int `json:"admin_port"`
	APIPort     int `json:"api_port"`
	Generation  int
}

func (n node) named(name string) node {
	n.name, n.group, n.site = name, name[:len(name)-2], name[len(name)-1]
	return n
}

func (n node) address(port int) string { return net.JoinHostPort(n.Host, strconv.Itoa(port)) }

func (n node) line() string {
	return fmt.Sprintf("%s = { host = %q, peer_port = %d, admin_port = %d, api_port = %d, generation = %d }\n",
		n.name, n.Host, n.PeerPort, n.AdminPort, n.APIPort, n.Generation)
}

// A clusterFile is what a tester needs of cluster.toml, as `kestrel init` writes it.
type clusterFile struct {
	dir, text       string
	nodes           []node
	issuerThreshold int
}

var nodeLine = regexp.MustCompile(`(?m)^(\w+-\d+-[a-e]) *= *\{.*\}`)

func setting(text, key string) string {
	if m := regexp.MustCompile(`\b` + key + ` *= *"?([^", }\n]+)`).FindStringSubmatch(text); m != nil {
		return m[1]
	}
	return ""
}

func readClusterFile(path string) (*clusterFile, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &clusterFile{dir: filepath.Dir(path), text: string(text)}
	for _, m := range nodeLine.FindAllStringSubmatch(c.text, -1) {
		number := func(key string) int {
			n, _ := strconv.Atoi(setting(m[0], key)) // a field that is left out is 0
			return n
		}
		c.nodes = append(c.nodes, node{
			Host: setting(m[0], "host"), PeerPort: number("peer_port"), AdminPort: number("admin_port"),
			APIPort: number("api_port"), Generation: number("generation"),
		}.named(m[1]))
	}
	c.issuerThreshold, err = strconv.Atoi(setting(c.text, "issuer_threshold"))
	if err != nil || len(c.nodes) == 0 {
		return nil, fmt.Errorf("%s names no nodes, or no issuer threshold", path)
	}
	return c, nil
}

// credential returns the TLS settings of a provider, auditor or operator.
func (c *clusterFile) credential(role, name string) (*tls.Config, error) {
	authority, err := os.ReadFile(filepath.Join(c.dir, "ca.pem"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	path := filepath.Join(c.dir, "credentials", role+"-"+name+".pem")
	pair, err := tls.LoadX509KeyPair(path, path)
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, Certificates: []tls.Certificate{pair}}, err
}

// issuer loads the keys that `kestrel init --trial-issuer-keys` left in offline/.
func (c *clusterFile) issuer() (*owner, error) {
	pattern := filepath.Join(c.dir, "offline", "issuer-*.key")
	paths, _ := filepath.Glob(pattern)
	if len(paths) < c.issuerThreshold {
		return nil, fmt.Errorf("too few trial issuer keys match %s", pattern)
	}
	var keys []ed25519.PrivateKey
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		block, _ := pem.Decode(text)
		if block == nil {
			return nil, fmt.Errorf("%s is not PEM", path)
		}
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		key, ok := parsed.(ed25519.PrivateKey)
		if !ok {
			return nil, fmt.Errorf("%s is not an Ed25519 key", path)
		}
		keys = append(keys, key)
	}
	return newOwner(c.issuerThreshold, keys...), nil
}

// isReplica reports whether the node is neither a validator nor a checker.
func (n node) isReplica() bool { return n.APIPort == 0 && !strings.HasPrefix(n.group, "checker") }
