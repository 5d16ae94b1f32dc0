package clustermap

import (
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxBackups is how many backups are watched at once.
	MaxBackups = 8
	// maxBackupBytes bounds one, when it is encoded.
	maxBackupBytes = 32 << 10
)

// A Backup is one that has begun a store, and is missed while it is silent.
type Backup struct {
	Name   string `json:"name"`   // of its credential
	Serial string `json:"serial"` // likewise
	Store  string `json:"store"`
	Place  string `json:"place,omitempty"` // where it last had a store that was not empty
}

// watch replaces the list of backups with one that the leader drew up from the version before.
func (m *Map) watch(backups []Backup, after uint64) error {
	switch {
	case after+1 != m.Version:
		return errors.New("the backups were listed for another version")
	case len(backups) > MaxBackups || slices.ContainsFunc(backups, func(b Backup) bool { return b.Store == "" || len(encode(b)) > maxBackupBytes }):
		return fmt.Errorf("list at most %d backups, each with its store", MaxBackups)
	}
	m.Backups = backups
	return nil
}
