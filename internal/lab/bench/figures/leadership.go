package figures

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica"
)

// Leadership is when the leaders of coordinators and shards changed, from the start of the load.
type Leadership struct {
	Evictions []time.Duration `json:"evictions_ns"`
	Elections []time.Duration `json:"elections_ns"` // that were won, hand-overs too
}

// LeaderChanges counts the changes of leader under the load, over all coordinators and shards.
type LeaderChanges struct {
	// Elections is how many Raft terms began. A hand-over begins one too. A run that
	// knows only the logs misses the terms that nobody won.
	Elections int64 `json:"elections"`
	// Evictions is how many leaders their followers deposed for being slow.
	Evictions int `json:"evictions"`
}

// An Event is a line of a replica's log about a change of leader.
type Event struct {
	At      time.Duration `json:"at_ns"` // from the start of the load
	Message string        `json:"msg"`
	Node    protocol.Node `json:"node"`
	Term    uint64        `json:"term,omitzero"`
	Why     string        `json:"why,omitempty"`
}

type groupTerm struct {
	group protocol.Node
	term  uint64
}

func (e Event) groupTerm() groupTerm { return groupTerm{e.Node.At(0), e.Term} }

// ReadLogs sets [Record.Events] and [Record.Leadership] from the replicas' logs. Several replicas log
// the same step, such as an eviction, so it counts once in each group's term, at the earliest of them.
func (r *Record) ReadLogs(paths ...string) error {
	var events []Event
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			var entry struct {
				Time time.Time
				Event
			}
			if json.Unmarshal(line, &entry) == nil && stepNames[entry.Message] != "" && entry.Node.Role != protocol.Map {
				entry.At = entry.Time.Sub(r.Start)
				events = append(events, entry.Event)
			}
		}
	}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	type step struct {
		groupTerm
		message string
	}
	end := max(time.Duration(r.Seconds())*time.Second, r.All.sum().LastAnswer)
	seen, latestTerm := map[step]bool{}, map[protocol.Node]uint64{}
	r.Events, r.Leadership = nil, new(Leadership)
	for _, e := range events {
		e.Term = cmp.Or(e.Term, latestTerm[e.Node]) // a coordinator's own lines name none
		latestTerm[e.Node] = e.Term
		if key := (step{e.groupTerm(), e.Message}); !seen[key] && e.At <= end {
			seen[key], r.Events = true, append(r.Events, e)
			r.Leadership.count(e)
		}
	}
	return nil
}

func (l *Leadership) count(e Event) {
	switch {
	case e.At < 0:
	case e.Message == replica.EvictingMessage:
		l.Evictions = append(l.Evictions, e.At)
	case e.Message == replica.LeadingMessage:
		l.Elections = append(l.Elections, e.At)
	}
}

func (r *Record) leaderChanges() *LeaderChanges {
	if r.Leadership == nil && r.Servers == nil {
		return nil
	}
	changes := new(LeaderChanges)
	if r.Leadership != nil {
		changes.Elections, changes.Evictions = int64(len(r.Leadership.Elections)), len(r.Leadership.Evictions)
	}
	if r.Servers != nil {
		changes.Elections = max(changes.Elections, r.Servers.Elections)
	}
	return changes
}

// countBetween counts the times from the start of one second to the start of another.
func countBetween(sorted []time.Duration, from, to int) int {
	first, _ := slices.BinarySearch(sorted, time.Duration(from)*time.Second)
	end, _ := slices.BinarySearch(sorted, time.Duration(to)*time.Second)
	return end - first
}
