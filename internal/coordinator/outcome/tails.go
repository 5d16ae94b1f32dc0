package outcome

import (
	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// A name is a payment's tag and tail.
type name struct {
	tag  protocol.Tag
	tail protocol.Tail
}

// tailDigest is zero if the tail is not known, so that outcomes without tails have the digests that earlier releases gave them.
func (n *name) tailDigest() uint64 {
	if !n.tail.Known() {
		return 0
	}
	var whole [len(n.tag) + len(n.tail)]byte
	copy(whole[copy(whole[:], n.tag[:]):], n.tail[:])
	return table.Key(&whole)
}

// tails has the tail of each tag of one table, at that tag's position.
type tails struct {
	*table.Lists[protocol.Tail]
	digests []uint64 // by part
	known   int64    // how many are
}

func newTails(parts int) tails {
	return tails{Lists: table.NewLists[protocol.Tail](parts), digests: make([]uint64, parts)}
}

func (t *tails) add(part int, n *name) {
	t.Append(part, n.tail)
	t.digests[part] += n.tailDigest()
	if n.tail.Known() {
		t.known++
	}
}

func (t *tails) digest() (sum uint64) {
	for _, part := range t.digests {
		sum += part
	}
	return sum
}

// any reports whether any of the tails is known. It goes by two numbers, so that no flipped bit hides them.
func (t *tails) any() bool { return t.known != 0 || t.digest() != 0 }
