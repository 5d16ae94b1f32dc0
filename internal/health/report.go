// Package health says how a node is, and from that how the cluster is.
package health

import (
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A Report is one node's account of itself. Counters start from zero with the process.
type Report struct {
	Node          protocol.Node `json:"node"`
	Ready         bool          `json:"ready"` // a replica votes; a validator knows every coordinator's leader
	Clock         time.Time     `json:"clock"`
	ResidentBytes int64         `json:"resident_bytes"`
	CPUSeconds    float64       `json:"cpu_seconds"`

	Replica     *Replica     `json:"replica,omitempty"`
	Coordinator *Coordinator `json:"coordinator,omitempty"`
	Shard       *Shard       `json:"shard,omitempty"`
}

// Replica is a coordinator's or shard's standing in its group.
type Replica struct {
	State     string `json:"state"` // loading, joining, recovering, following or leading
	Term      uint64 `json:"term"`
	Committed uint64 `json:"committed"`
	Applied   uint64 `json:"applied"`
	Diverged  bool   `json:"diverged"` // its state has been seen to differ from a peer's
	// BytesToFetch is what is left of a checkpoint in transfer.
	BytesToFetch int64 `json:"bytes_to_fetch"`
}

// Leads reports whether the node is its group's leader.
func (r Report) Leads() bool { return r.Replica != nil && r.Replica.State == "leading" }

// Coordinator is the work of one coordinator replica.
type Coordinator struct {
	InDoubt       int      `json:"in_doubt"` // payments admitted and not yet decided
	OldestDoubtMS int64    `json:"oldest_doubt_ms"`
	OpenBatches   int      `json:"open_batches"`
	LogTime       int64    `json:"log_time"`
	LiveOutcomes  int64    `json:"live_outcomes"`
	SealedBytes   int64    `json:"sealed_bytes"`
	Retries       uint64   `json:"retries"`
	StalledShards []uint16 `json:"stalled_shards,omitempty"`
}

// Shard is the content of one shard replica.
type Shard struct {
	Coins    int64 `json:"coins"`
	Held     int   `json:"held"` // hashes locked or staged
	SetBytes int64 `json:"set_bytes"`
	Full     bool  `json:"full"` // near its memory limit, and refusing payments that add coins
}
