// Package cluster reads and writes the files that define a cluster.
//
// Every node and caller holds a copy of one cluster.toml. Its genesis never
// changes: nodes compare [Genesis.Digest] with each other and with their disks,
// and refuse a mismatch. The rest may be edited, and takes effect at a restart.
// Its nodes are only the way to find the map (package clustermap), which says what
// the cluster is now. The file holds no secret. Those lie beside it, and each host
// gets only its own:
//
//	cluster.toml, ca.pem      public
//	nodes/NAME/               one node's credential, copy of the map and data; a validator's or checker's coin key, a coordinator's tag key
//	credentials/              of providers, auditors and operators
//	offline/                  the certificate authority, the coin key, and any trial issuer keys
package cluster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/clustermap"
	"kestrel.example/kestrel/internal/ops/pki"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// Version is the version of cluster.toml.
const Version = 2

// A Cluster is the content of cluster.toml, and the newest map that its holder has seen.
type Cluster struct {
	Version int `toml:"version"`
	// Shaper is the address of a stand-in for the network between sites. Only
	// a cluster on one machine has one.
	Shaper   string                     `toml:"shaper"`
	Genesis  Genesis                    `toml:"genesis"`
	Leaders  Leaders                    `toml:"leaders"`
	Tunables Tunables                   `toml:"tunables"`
	Nodes    map[protocol.Node]Endpoint `toml:"nodes"`

	path        string
	newest      atomic.Pointer[clustermap.Map]
	saved       atomic.Pointer[clustermap.Map]
	uses        pki.Uses
	generations map[protocol.Node]uint64 // see RunAs
}

// Uses returns the record of callers that all the ports of this process share.
func (c *Cluster) Uses() *pki.Uses { return &c.uses }

// Layout returns the shape that the cluster had at genesis, with the validators and checkers of the file.
func (c *Cluster) Layout() protocol.Layout {
	layout := protocol.Layout{Coordinators: c.Genesis.Coordinators, Shards: c.Genesis.Shards, PartBits: c.Genesis.PartBits}
	for node := range c.Nodes {
		if node.Role == protocol.Validator {
			layout.Validators = max(layout.Validators, int(node.Group)+1)
		} else if node.Role == protocol.Checker {
			layout.Checkers = max(layout.Checkers, int(node.Group)+1)
		}
	}
	return layout
}

// Genesis is all that nodes must agree on for ever.
type Genesis struct {
	Network       money.Network `toml:"network"`
	LayoutVersion int           `toml:"layout_version"`
	Coordinators  int           `toml:"coordinators"`
	Shards        int           `toml:"shards"`
	PartBits      int           `toml:"part_bits"`

	IssuerThreshold    int               `toml:"issuer_threshold"`
	IssuerKeys         []money.PublicKey `toml:"issuer_keys"`
	CoinKeyFingerprint Bytes32           `toml:"coin_key_fingerprint"`
	TagKeyFingerprint  Bytes32           `toml:"tag_key_fingerprint"`
	// AuthorityHash is the hash of the first authority coin. Shards start with
	// it, and could not work it out, as they lack the coin key.
	AuthorityHash Bytes32 `toml:"authority_hash"`
	// Minted is the value of the coins that the shards start with.
	Minted uint64 `toml:"minted"`

	AdmissionWindowSeconds int64 `toml:"admission_window_seconds"`
	OutcomeBucketSeconds   int64 `toml:"outcome_bucket_seconds"`
}

// Digest covers every field of g.
func (g *Genesis) Digest() [32]byte {
	text := []byte("kestrel genesis 1\n")
	for _, n := range []int64{
		int64(g.LayoutVersion), int64(g.Coordinators), int64(g.Shards), int64(g.PartBits),
		int64(g.Minted), g.AdmissionWindowSeconds, g.OutcomeBucketSeconds,
	} {
		text = binary.BigEndian.AppendUint64(text, uint64(n))
	}
	text = slices.Concat(text, g.Network[:], g.CoinKeyFingerprint[:], g.TagKeyFingerprint[:], g.AuthorityHash[:])
	return sha256.Sum256(g.Issuer().Append(text))
}

// authorityName is that of the cluster's certificate authority, so that every credential names the genesis.
func (g *Genesis) authorityName() string {
	return fmt.Sprintf("Kestrel network %.16s genesis %.16s", g.Network, Bytes32(g.Digest()))
}

// CheckGenesis returns an error unless the cluster file has the genesis for which a credential was made.
func (c *Cluster) CheckGenesis(credential *pki.Credential) error {
	if credential.Authority != c.Genesis.authorityName() {
		return fmt.Errorf("the genesis in %s is not the one that the node's credential was made for. If it was edited, copy the file "+
			"from another host. If an earlier release made the cluster, run that release", c.Path())
	}
	return nil
}

// Issuer returns the condition for minting and redeeming.
func (g *Genesis) Issuer() money.Owner {
	issuer, _ := money.NewOwner(g.IssuerThreshold, g.IssuerKeys...) // checked on loading
	return issuer
}

// Bytes32 is a hash, written as 64 hexadecimal digits.
type Bytes32 [32]byte

func (b Bytes32) String() string { return hex.EncodeToString(b[:]) }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (b *Bytes32) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(b) {
		return fmt.Errorf("write %d hexadecimal digits", 2*len(b))
	}
	*b = Bytes32(decoded)
	return nil
}

// Tunables are limits that an operator may change. The template of the cluster file explains each one.
// Every host has its own copy, so nothing belongs here that would let one host change what the
// cluster keeps or decides. That belongs in the map. See journal/settings.md.
type Tunables struct {
	// The memory limit makes a shard refuse new coins before the kernel kills it. `kestrel init` sets 8 GiB, so it is off only if the
	// operator asks for that or leaves out the line. Set it on every real host. The gain was not measured under a hard limit. See
	// journal/memory-limit.md.
	ShardMemoryLimitBytes int64 `toml:"shard_memory_limit_bytes"` // 0: none
	// OutcomeRetentionSeconds has no effect, since the map has the retention. Earlier releases wrote it; see [Cluster.Ignored].
	OutcomeRetentionSeconds int64 `toml:"outcome_retention_seconds"`
	AuditEverySeconds       int64 `toml:"audit_every_seconds"` // 0: the default; [NoScheduledAudits]: only on demand
	LogKeptBytes            int64 `toml:"log_kept_bytes"`      // 0: the replica's default
	// The peak lets a group replace a leader that became slow while all was quiet. With it, the longest wait in that case was under 2
	// s, where an earlier design took 2.9 and 3.9 s. The present design was not measured without it. It is off because only the
	// operator knows the figure, and one that was 2.7 times too high cost each group a hand-over. Set it on any cluster that was sized
	// for a peak, as `kestrel init --rate` does. See "The rating" in journal/who-leads.md.
	PeakPaymentsPerSecond  int64 `toml:"peak_payments_per_second"`  // 0: not known
	TransferBytesPerSecond int64 `toml:"transfer_bytes_per_second"` // 0: the replica's default
	DustCoinsPerDay        int64 `toml:"dust_coins_per_day"`        // 0: it follows from the shards' memory
}

// Ignored says what to do about a setting in the file that no longer has any effect. It is empty if there is none.
func (c *Cluster) Ignored() string {
	seconds := c.Tunables.OutcomeRetentionSeconds
	if seconds == 0 {
		return ""
	}
	const daySeconds = int64(clustermap.Day / time.Second)
	return fmt.Sprintf("%s sets outcome_retention_seconds, which no longer deletes anything. To limit how long outcomes are kept, run `kestrel change retention %dd` once. Then remove the line.",
		c.Path(), max((seconds-1)/daySeconds+1, clustermap.LeastRetentionDays))
}

const (
	// DefaultAuditEverySeconds bounds how long money that the issuer never minted can go unnoticed.
	DefaultAuditEverySeconds = 600
	// NoScheduledAudits, as the time between audits, leaves them to auditors.
	NoScheduledAudits = -1
)

// AuditEvery returns the time between scheduled audits, which is negative if there are none.
func (t Tunables) AuditEvery() time.Duration {
	return time.Duration(cmp.Or(t.AuditEverySeconds, DefaultAuditEverySeconds)) * time.Second
}
