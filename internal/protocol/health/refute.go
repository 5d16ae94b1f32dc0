package health

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// A replica bars itself only on what it hears. Whoever gathers the reports may also reach a peer that it cannot,
// and so may know that the operator's word for it would be false.

// The kinds of such evidence, as the operator is told them.
const (
	// RememberedAhead is also what a replica says that has heard that peer.
	RememberedAhead = "a peer remembers it further along than its data directory is"
	lacksACommit    = "it and two proven replicas lack an entry that a third site has seen committed"
)

// A Memory is what one replica knows of its own disk, and of its peers'.
type Memory struct {
	// LastTerm and LastIndex are those of the last entry in its log.
	LastTerm  uint64 `json:"last_term"`
	LastIndex uint64 `json:"last_index"`
	// AtStart is how far its disk was when its process started. It is zero once a nonce has made that irrelevant.
	AtStart Progress `json:"at_start,omitzero"`
	// Peers is the furthest that it has seen each of them.
	Peers []Progress `json:"peers,omitempty"`
}

// Progress is how far a replica's disk was in one life of its process.
type Progress struct {
	Identity uint64 `json:"identity,string"`
	Life     uint64 `json:"life,string"`
	Term     uint64 `json:"term"`
	Index    uint64 `json:"index"`
}

// Refutation returns why the operator's word cannot prove a replica, by its own report and its peers' among some others. It is "" if nothing says so.
func Refutation(of Report, others []Report) string {
	own := of.Replica
	if own.Barred != "" || !own.Unproven || own.Memory == nil {
		return own.Barred
	}
	peers := slices.DeleteFunc(slices.Clone(others), func(r Report) bool {
		return r.Replica == nil || r.Node == of.Node || r.Node.At(of.Node.Site) != of.Node
	})
	start := own.Memory.AtStart
	ahead := func(seen Progress) bool {
		return seen.Identity == start.Identity && seen.Life != start.Life && (seen.Term > start.Term || seen.Index > start.Index)
	}
	// Under a leader the log grows between one report and the next.
	leaderless := !of.hearsALeader() && !slices.ContainsFunc(peers, Report.hearsALeader)
	for _, witness := range peers {
		if memory := witness.Replica.Memory; memory != nil && slices.ContainsFunc(memory.Peers, ahead) {
			return RememberedAhead
		}
		if leaderless && own.lacksCommitOf(witness.Replica) && 1+provenWithoutCommitOf(witness.Replica, peers) >= protocol.Majority {
			return lacksACommit // which three had saved, so one of any three must have it
		}
	}
	return ""
}

func provenWithoutCommitOf(witness *Replica, peers []Report) (count int) {
	for _, r := range peers {
		if r.Replica.Proven() && r.Replica.lacksCommitOf(witness) {
			count++
		}
	}
	return count
}

func (r *Replica) lacksCommitOf(witness *Replica) bool {
	return r.Memory != nil && (r.Memory.LastIndex < witness.Committed || r.Memory.LastTerm < witness.CommittedTerm)
}

func (r Report) hearsALeader() bool { return r.Leads() || r.Links.Leader != 0 }
