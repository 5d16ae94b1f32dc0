// Package release says which release this program is, and at which levels it works.
//
// A level is one set of formats: of messages, log entries, checkpoints, payments, and the map and its commands.
// The map holds the cluster's level, which only `kestrel upgrade finalise` raises. The invariants:
//
//   - A program reads every stored format up to [Newest]. A later one stops it, and never counts as damage.
//   - It writes and sends nothing above the cluster's level, so until that rises the release before can take its place.
//   - The level at which something was written decides what it means. The map, the release and the clock do not.
//
// # Adding a format
//
// Add a constant for a new level, unless there is one that has not been released. Below it is [Stamps], which is 1.
//
//   - Code a new field of a log entry, a checkpoint or a message inside `if c.Since(release.Stamps)`, and let its zero value
//     mean what the old bytes did. Checkpoints and digests follow by themselves.
//   - For a message that has such a field, also add a Kind, with a row in laterKinds that revises the message's first kind.
//     Without that row the field is never sent. Senders and receivers need no change.
//   - For a new message, add its Kind as usual, and a row in laterKinds. Send it by env.Sender, which loses it until the level allows it.
//   - To change what an entry does, even to mend a bug, test `record.Level() >= release.Stamps`, and keep the old code for good.
//     Never test the map, the release or the clock.
//   - Write a new version of the files of a table or the log only once record.Level() allows it. Read both versions, and return
//     wire.ErrVersion for any other.
//   - Tag a new field of the map or a command `json:"name,omitzero" level:"1"`. A verb goes in laterVerbs. Any other type that
//     gains a value needs a method Level, as Verb has.
//   - To change what a command or a job does, or its words of progress, test m.Topology.Level.
//   - To change a payment's encoding, or a rule of validity, take a new first byte, and list it in paymentFormats.
//
// Never raise LayoutVersion, protocol.Version or Info.protocolVersion, and add no key to cluster.toml.
//
// internal/lab/nextlevel/next.edits is a small example, from which the tests build a next release to upgrade to. Make it use
// the level after yours, and run `go test -tags long ./internal/lab/nextlevel`. At each release, store a log of its map with
// `go test ./internal/clustermap -run KeepTheirMeaning -write-log testdata/NAME.log.gz`.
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
	// Guards has the groups keep in their logs some facts that they took from the map, and enforce them.
	Guards
	// Columns has the nodes log and send payments as columns and bitmaps.
	Columns

	levelCount
)

// This program works in a cluster at any level up to its own. Oldest must not pass a level at which a released program can have left a cluster.
const (
	Newest = levelCount - 1
	Oldest = Base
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

// String is like "level 0", "levels 0 and 1" or "levels 0 to 2".
func (r Levels) String() string {
	switch r.Newest {
	case r.Oldest:
		return fmt.Sprint("level ", r.Newest)
	case r.Oldest + 1:
		return fmt.Sprintf("levels %d and %d", r.Oldest, r.Newest)
	}
	return fmt.Sprintf("levels %d to %d", r.Oldest, r.Newest)
}

// Name returns the release as Go recorded it: a tag, a name made from the commit, or "(devel)".
func Name() string { return name }

var name = func() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}()
