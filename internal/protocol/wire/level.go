package wire

import (
	"fmt"

	"kestrel.example/kestrel/internal/protocol/release"
)

// BaseFormat is the first byte of a log entry or a checkpoint of the base level. Each level adds one.
const BaseFormat = 9

// Level returns the level of what is being written or read.
func (c *Codec) Level() release.Level { return c.level }

// Since reports whether what is being written or read has the fields that a level brought in.
func (c *Codec) Since(level release.Level) bool { return c.level >= level }

// Format codes the first byte of a log entry or a checkpoint, which gives the level of all that follows.
// It fails with [ErrVersion] on reading a level that this program does not know.
func (c *Codec) Format(level *release.Level) {
	first := [1]byte{BaseFormat + byte(*level)}
	c.Fixed(first[:])
	format := release.Level(first[0])
	if format < BaseFormat || format > BaseFormat+release.Newest {
		if !c.reading {
			panic(fmt.Sprintf("wire: this program cannot write level %d", *level))
		}
		c.fail(fmt.Errorf("%w %d, where this program reads up to %d: run the release that wrote it", ErrVersion, format, BaseFormat+release.Newest))
		return
	}
	if c.level = format - BaseFormat; c.reading {
		*level = c.level
	}
}
