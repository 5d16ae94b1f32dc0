//go:build long || tooling

package cluster

import (
	"bytes"
	"os"
	"testing"

	"filippo.io/edwards25519"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

func TestWeakIssuerKeysAreRefused(t *testing.T) {
	layout := protocol.Layout{Validators: 1, Coordinators: 1, Shards: 1}
	var hosts []Host
	for site := range protocol.Site(protocol.Sites) {
		hosts = append(hosts, Host{Site: site, Name: "127.0.0.1"})
	}
	good, other := money.GenerateKey().Public(), money.GenerateKey().Public()
	create := func(key money.PublicKey) (*Cluster, error) {
		return Create(t.TempDir(), Plan{Layout: layout, Nodes: must(Place(layout, hosts, 7000)), IssuerKeys: []money.PublicKey{good, key}})
	}
	text := must(os.ReadFile(must(create(other)).Path()))
	// Whoever holds the good key can also sign for its sum with a point of small order.
	twin := must(new(edwards25519.Point).SetBytes(good[:]))
	twin.Add(twin, must(new(edwards25519.Point).SetBytes(make([]byte, 32))))

	for name, weak := range map[string]money.PublicKey{
		"zero": {}, "the identity": {1}, "the identity, written another way": {1, 31: 0x80}, "off the curve": {2},
		"of mixed order": money.PublicKey(twin.Bytes()),
	} {
		t.Run(name, func(t *testing.T) {
			_, err := create(weak)
			expectError(t, err, "genesis.issuer_keys")
			_, err = parse(bytes.ReplaceAll(text, []byte(other.String()), []byte(weak.String())))
			expectError(t, err, "genesis.issuer_keys")
		})
	}
}
