package figures

import (
	"bytes"
	"encoding/json"
	"maps"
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

// ReadLogs sets [Record.Leadership] from the replicas' logs. Several replicas log the
// same eviction, so each group's term counts once, at the earliest of them.
func (r *Record) ReadLogs(paths ...string) error {
	type groupTerm struct {
		group protocol.Node
		term  uint64
	}
	times := map[string]map[groupTerm]time.Duration{replica.EvictingMessage: {}, replica.LeadingMessage: {}}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			var entry struct {
				Time time.Time
				Msg  string
				Node protocol.Node
				Term uint64
			}
			if json.Unmarshal(line, &entry) != nil || times[entry.Msg] == nil || entry.Node.Role == protocol.Map {
				continue
			}
			key, at := groupTerm{entry.Node.At(0), entry.Term}, entry.Time.Sub(r.Start)
			if earlier, seen := times[entry.Msg][key]; !seen || at < earlier {
				times[entry.Msg][key] = at
			}
		}
	}
	underLoad := func(message string) []time.Duration {
		end := max(time.Duration(r.Seconds())*time.Second, r.All.sum().LastAnswer)
		return slices.DeleteFunc(slices.Sorted(maps.Values(times[message])), func(at time.Duration) bool { return at < 0 || at > end })
	}
	r.Leadership = &Leadership{Evictions: underLoad(replica.EvictingMessage), Elections: underLoad(replica.LeadingMessage)}
	return nil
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
		changes.Elections = r.Servers.Elections
	}
	return changes
}

// countBetween counts the times from the start of one second to the start of another.
func countBetween(sorted []time.Duration, from, to int) int {
	first, _ := slices.BinarySearch(sorted, time.Duration(from)*time.Second)
	end, _ := slices.BinarySearch(sorted, time.Duration(to)*time.Second)
	return end - first
}
