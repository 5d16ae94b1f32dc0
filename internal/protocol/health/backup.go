package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

// maxBackupLag is how far a backup may be behind, or how long it may be silent. It is twice what a sound one keeps to.
const maxBackupLag = timing.Recover

// A Backup is what one `kestrel backup run` last told a replica of the map.
type Backup struct {
	// Name and Serial are those of its credential.
	Name   string `json:"name"`
	Serial string `json:"serial"`
	// SilentMS is how long ago it spoke. BehindMS is the age then of the newest moment up to which the store had every log.
	SilentMS int64 `json:"silent_ms"`
	BehindMS int64 `json:"behind_ms"`
	// BaseAt is when its newest base was completed, if it has one.
	BaseAt   time.Time `json:"base_at,omitzero"`
	Troubles []string  `json:"troubles,omitempty"`
	Program  Program   `json:"program,omitzero"`
}

// Behind returns how much of the cluster's work the store may lack now.
func (b Backup) Behind() time.Duration {
	return time.Duration(b.BehindMS+b.SilentMS) * time.Millisecond
}

// backupsIn returns each backup's word from the node that heard it second last, so that no one node can hide its silence.
func backupsIn(reports []Report) (backups []Backup) {
	heard := map[string][]Backup{}
	for _, r := range reports {
		for i, b := range r.Backups {
			if !slices.ContainsFunc(r.Backups[:i], func(other Backup) bool { return other.Serial == b.Serial }) {
				heard[b.Serial] = append(heard[b.Serial], b)
			}
		}
	}
	for _, serial := range slices.Sorted(maps.Keys(heard)) {
		words := heard[serial]
		slices.SortFunc(words, func(a, b Backup) int { return cmp.Compare(a.SilentMS, b.SilentMS) })
		backups = append(backups, words[min(1, len(words)-1)])
	}
	return backups
}

func (s *Status) findBackupTrouble(reports []Report) {
	if s.Backups = backupsIn(reports); len(s.Backups) == 0 {
		s.Notes = append(s.Notes, "No backup has been begun, so the five replicas are the only copies: see docs/backup.md.")
	}
	for _, b := range s.Backups {
		note := func(what, remedy string) {
			s.Problems = append(s.Problems, Problem{Degraded, fmt.Sprintf("The backup %q %s.", b.Name, what), remedy})
		}
		switch {
		case b.SilentMS > maxBackupLag.Milliseconds():
			note("is silent", "Start `kestrel backup run` again. If it has ended for good, revoke its credential.")
			continue
		case b.BehindMS > maxBackupLag.Milliseconds():
			note(fmt.Sprintf("is %s behind", b.Behind().Round(time.Second)), "Check the speed of its store, and its links to the admin ports.")
		case b.BaseAt.IsZero():
			note("has no base yet", "Its store is of no use until it has one. That takes a copy of every group's checkpoint.")
		}
		for _, trouble := range b.Troubles {
			note(fmt.Sprintf("is in trouble: %q", trouble), "Read its log, and follow docs/backup.md.")
		}
	}
}
