package directory

import (
	"fmt"
	"slices"
)

// A state says what a directory has, and so what it does next.
type state uint8

const (
	// opening reads the manifest and the log, while the host is suspended. It lasts for as long as they are unreadable.
	opening state = iota
	// fetching has no checkpoint, and copies a peer's.
	fetching
	// loading builds the machine from the checkpoint, and first fetches any blobs that this needs.
	loading
	// unusable has a checkpoint that cannot be loaded, or that the log does not follow on from. It copies a peer's beside it.
	unusable
	// running has a machine, and saves it from time to time.
	running
)

// moves lists the states that may follow each. A checkpoint is given up or replaced only on the way to opening.
var moves = [...][]state{
	opening:  {fetching, loading, unusable},
	fetching: {opening},
	loading:  {opening, unusable, running},
	unusable: {opening, running}, // a load that was under way may still succeed
	running:  {opening},
}

func (d *Directory) enter(next state) {
	if next != d.state && !slices.Contains(moves[d.state], next) {
		panic(fmt.Sprintf("directory: state %d cannot follow state %d", next, d.state))
	}
	d.state = next
}
