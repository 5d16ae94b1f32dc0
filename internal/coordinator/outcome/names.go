package outcome

import (
	"math/bits"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
)

// A name is a payment's tag and tail.
type name struct {
	tag  protocol.Tag
	tail protocol.Tail
}

// A digest is what some outcomes add to the sums that replicas compare, and that checkpoints hold. Its terms are fixed for good.
type digest struct{ confirmed, rejected, tails uint64 }

// digestOf gives a tail that is not known no term, since the first releases had none.
func digestOf(n *name, rejected bool) (d digest) {
	if n.tail.Known() {
		var whole [len(n.tag) + len(n.tail)]byte
		*(*protocol.Tag)(whole[:]), *(*protocol.Tail)(whole[len(n.tag):]) = n.tag, n.tail
		d.tails = table.Key(&whole)
	}
	if rejected {
		d.rejected = table.Key(&n.tag)
	} else {
		d.confirmed = table.Key(&n.tag)
	}
	return d
}

func (d digest) plus(e digest) digest {
	return digest{d.confirmed + e.confirmed, d.rejected + e.rejected, d.tails + e.tails}
}

func (d digest) sum() uint64 { return d.confirmed + bits.ReverseBytes64(d.rejected) + d.tails }

// pageNames is how many names lie together, in 128 KiB.
const pageNames = 1 << 12

// names is a list that only grows, in pages that never move once they are full.
type names struct{ pages [][]name }

func (l *names) len() int {
	if len(l.pages) == 0 {
		return 0
	}
	return (len(l.pages)-1)*pageNames + len(l.pages[len(l.pages)-1])
}

// add returns the name's position. The first page starts small, on the Go heap.
func (l *names) add(n *name, from *arena) int {
	at := l.len()
	if at == 0 {
		l.pages = [][]name{nil}
	} else if at%pageNames == 0 {
		l.pages = append(l.pages, take[name](from, pageNames)[:0])
	}
	page := &l.pages[len(l.pages)-1]
	*page = append(*page, *n)
	return at
}

// at returns nil if the list is shorter.
func (l *names) at(position uint32) *name {
	if page, i := int(position/pageNames), int(position%pageNames); page < len(l.pages) && i < len(l.pages[page]) {
		return &l.pages[page][i]
	}
	return nil
}
