package dispatch

import (
	"maps"
	"slices"
	"time"

	"kestrel.example/kestrel/internal/base/hot"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// This file keeps what was in each frame, so that a coordinator can confirm payments by their places; see [protocol.Places].
// It needs no guard: places that do not fit their sum are dropped, and the repeat that follows is answered by its tag.

// A sentFrame is what a Submit or an Ask names.
type sentFrame struct {
	refs  []protocol.Ref
	calls []*call // from which those came
}

func (f *sentFrame) add(c *call, ref *protocol.Ref) {
	if f.refs = append(f.refs, *ref); len(f.calls) == 0 || f.calls[len(f.calls)-1] != c {
		f.calls = append(f.calls, c)
	}
}

// number keeps a frame that is about to leave, and empties f for the next. It returns the frame's number, or zero for none.
func (d *Dispatcher) number(f *sentFrame) uint64 {
	sent := sentFrame{slices.Clone(f.refs), f.calls}
	if *f = (sentFrame{refs: f.refs[:0]}); len(sent.refs) == 0 || d.env.Level() < release.Columns {
		return 0
	}
	d.lastFrame++
	d.frames[d.lastFrame] = sent
	return d.lastFrame
}

// forgetFrames drops those whose calls have had all their answers.
func (d *Dispatcher) forgetFrames() {
	maps.DeleteFunc(d.frames, func(_ uint64, f sentFrame) bool {
		return !slices.ContainsFunc(f.calls, func(c *call) bool { return c.left > 0 })
	})
}

// takePlaces gives each place the reply that it stands for.
func (d *Dispatcher) takePlaces(now time.Duration, p *protocol.Places) {
	refs := d.frames[p.Frame].refs
	if !p.Fits(refs) {
		return
	}
	var replies [hot.Stride]protocol.Reply
	for some := range slices.Chunk(p.At, len(replies)) {
		for i, at := range some {
			replies[i] = refs[at].Reply(protocol.Confirmed)
		}
		d.takeReplies(now, replies[:len(some)], 0)
	}
}
