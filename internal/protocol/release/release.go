// Package release says which release this program is, and at which levels it works.
//
// A level is one set of formats: of messages, log entries, checkpoints, payments, and the map and its commands.
// The map holds the cluster's level, which only `kestrel upgrade finalise` raises. The invariants:
//
//   - A program reads every stored format up to [Newest]. A later one stops it, and never counts as damage.
//   - It writes and sends nothing above the cluster's level, so until that rises the release before can take its place.
//   - The level at which something was written decides what it means. The map, the release and the clock do not.
//
// CONTRIBUTING.md says how to add a format.
package release

import (
	"fmt"
	"runtime/debug"
)

// A Level is one set of formats.
type Level uint8

// The levels. A release adds one at most, named for what it brings.
const (
	// Base is the level of a map that names none.
	Base Level = iota
	// Stamps brings checkers and the need for their stamps, payments in format 3, and proofs.
	Stamps

	levelCount
)

// This program works in a cluster at its own level, and at the one before.
const (
	Newest = levelCount - 1
	Oldest = max(Newest, Base+1) - 1
)

// Levels is the range of levels at which some program works.
type Levels struct {
	Oldest Level `json:"oldest"`
	Newest Level `json:"newest"`
}

// Own returns the levels at which this program works.
func Own() Levels { return Levels{Oldest, Newest} }

// Has reports whether a level is in the range.
func (r Levels) Has(level Level) bool { return r.Oldest <= level && level <= r.Newest }

// Overlaps reports whether two programs have a level in common.
func (r Levels) Overlaps(other Levels) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

// String is like "level 0" or "levels 0 and 1".
func (r Levels) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprint("level ", r.Newest)
	}
	return fmt.Sprintf("levels %d and %d", r.Oldest, r.Newest)
}

// Name returns the release as Go recorded it: a tag, a name made from the commit, or "(devel)".
func Name() string { return name }

var name = func() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}()
