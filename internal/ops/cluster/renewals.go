package cluster

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"hash/crc32"
	"maps"
	"os"
	"sync"

	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
)

// renewalsName is a file in a node's directory, with the renewals that it has seen.
const renewalsName = "renewals.json"

// renewals has the latest that has been seen of each series of certificates. Only the authority can add a series.
type renewals struct {
	mu     sync.Mutex
	latest map[string]pki.Renewal
	saved  map[string]pki.Renewal // belongs to the goroutine that saves
}

// ErrSuperseded says that a node has shown a certificate which a renewal has replaced.
var ErrSuperseded = errors.New("a renewal has replaced that certificate: give the node its latest credential, or run `kestrel credential renew` again")

// CheckRenewal returns [ErrSuperseded] if a [pki.Peer] has had a later certificate on any other connection.
func (c *Cluster) CheckRenewal(peer *tls.ConnectionState) error {
	return c.renewals.note(pki.RenewalOf(peer.PeerCertificates[0]))
}

func (r *renewals) note(series string, renewal pki.Renewal) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case renewal < r.latest[series]:
		return ErrSuperseded
	case renewal == r.latest[series]:
	case r.latest == nil:
		r.latest = map[string]pki.Renewal{series: renewal}
	default:
		r.latest[series] = renewal
	}
	return nil
}

// ReadRenewals takes up those that a node has saved. If its file is lost or damaged, it learns of each again when it next meets that node.
func (c *Cluster) ReadRenewals(node protocol.Node) {
	text, _ := os.ReadFile(c.nodeFile(node, renewalsName))
	var file renewalsFile
	if json.Unmarshal(text, &file) != nil || file.Sum != sumOf(file.Latest) {
		return
	}
	for series, renewal := range file.Latest {
		_ = c.renewals.note(series, renewal) // a later one may have been seen already
	}
	c.renewals.saved = file.Latest
}

// SaveRenewals writes a node's file, if any is new.
func (c *Cluster) SaveRenewals(node protocol.Node) error {
	r := &c.renewals
	r.mu.Lock()
	latest := maps.Clone(r.latest)
	r.mu.Unlock()
	if maps.Equal(latest, r.saved) {
		return nil
	}
	text, _ := json.Marshal(renewalsFile{latest, sumOf(latest)}) // strings always encode
	err := ReplaceFile(c.nodeFile(node, renewalsName), text, 0o600)
	if err == nil {
		r.saved = latest
	}
	return err
}

// A renewalsFile has a checksum, since a digit that rots could shut a sound node out.
type renewalsFile struct {
	Latest map[string]pki.Renewal `json:"latest"`
	Sum    uint32                 `json:"sum"`
}

func sumOf(latest map[string]pki.Renewal) uint32 {
	text, _ := json.Marshal(latest) // strings always encode
	return crc32.ChecksumIEEE(text)
}
