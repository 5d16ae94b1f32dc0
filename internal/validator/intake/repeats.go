package intake

import (
	"encoding/binary"
	"sync/atomic"

	"kestrel.example/kestrel/internal/protocol"
)

const (
	repeatSample = 16      // one payment in this many is watched; tags are keyed, so no caller knows which
	repeatSlots  = 1 << 18 // about two minutes of a validator's share of the peak
)

// repeats notices payments to which this validator has already given a final
// answer. It is forgetful, and affects only what a provider is charged,
// never an answer.
type repeats [repeatSlots]atomic.Uint64

// answered records a final answer, and returns how many repeats it stands for.
func (r *repeats) answered(tag *protocol.Tag) int {
	mark := binary.LittleEndian.Uint64(tag[8:])
	if mark%repeatSample == 0 && r[mark/repeatSample%repeatSlots].Swap(mark) == mark {
		return repeatSample
	}
	return 0
}
