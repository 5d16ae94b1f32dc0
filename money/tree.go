package money

import (
	"encoding/binary"
	"sync"

	"kestrel.example/kestrel/internal/crypto/sha256x16"
)

// In format 3 a payment's digest is the hash of a head, which stands for all but the outputs, and of the
// root of a tree of those. So one output can be shown without the rest: see [Excerpt].

// A tree is the hashes of one payment.
type tree struct {
	payment *Payment
	digest  *Digest // is where the result goes
	head    [32]byte
	nodes   [][32]byte // the leaves, and then each level above them
	level   [][32]byte // the highest that has been hashed
}

// root is all zeros if there are no outputs.
func (t *tree) root() (root [32]byte) {
	if len(t.level) > 0 {
		root = t.level[0]
	}
	return root
}

// path returns the siblings of a leaf and of its ancestors, from below.
func (t *tree) path(i int) (siblings [][32]byte) {
	for nodes, width := t.nodes, len(t.payment.Outputs); width > 1; nodes, width, i = nodes[width:], (width+1)/2, i/2 {
		if i^1 < width {
			siblings = append(siblings, nodes[i^1])
		}
	}
	return siblings
}

func nodesAbove(leaves int) (n int) {
	for ; leaves > 1; n += leaves {
		leaves = (leaves + 1) / 2
	}
	return n
}

// A treeHasher hashes the trees of many payments, each level of all of them side by side.
type treeHasher struct {
	sha256x16.Hasher
	trees []tree
	nodes [][32]byte
	// These are for [Payment.withTree], so that its payment need not be on the heap.
	lent   Payment
	digest Digest
}

var treeHashers = sync.Pool{New: func() any { return new(treeHasher) }}

// withTree hashes one payment, and lends its tree to use.
func (p *Payment) withTree(use func(*tree)) {
	h := treeHashers.Get().(*treeHasher)
	h.lent = *p
	h.queue(&h.lent, &h.digest)
	h.hashQueued()
	use(&h.trees[0])
	h.reset()
	h.lent = Payment{}
	treeHashers.Put(h)
}

func (h *treeHasher) queue(p *Payment, digest *Digest) {
	h.trees = append(h.trees, tree{payment: p, digest: digest})
}

func (h *treeHasher) reset() {
	clear(h.trees)
	h.trees = h.trees[:0]
}

func (h *treeHasher) hashQueued() {
	h.hashLeaves()
	for h.hashLevel() {
	}
	for i := range h.trees {
		t := &h.trees[i]
		h.Add((*[32]byte)(t.digest), appendPair(h.Buffer(), treeDomain, &t.head, new(t.root())), nil)
	}
	h.Flush()
}

// hashLeaves hashes the heads too.
func (h *treeHasher) hashLeaves() {
	total := 0
	for i := range h.trees {
		n := len(h.trees[i].payment.Outputs)
		total += n + nodesAbove(n)
	}
	h.nodes = resize(h.nodes, total)
	for i, free := 0, h.nodes; i < len(h.trees); i++ {
		t, n := &h.trees[i], len(h.trees[i].payment.Outputs)
		t.nodes, t.level, free = free, free[:n], free[n+nodesAbove(n):]
		for j := range t.level {
			h.Add(&t.level[j], appendSalt(h.Buffer(), &t.payment.Secret, uint16(j)), nil)
		}
	}
	for i := range h.trees {
		h.Add(&h.trees[i].head, h.trees[i].payment.appendHead(h.Buffer()), nil)
	}
	h.Flush()
	for i := range h.trees {
		t := &h.trees[i]
		for j := range t.level {
			h.Add(&t.level[j], appendLeaf(h.Buffer(), &t.level[j], uint16(j), &t.payment.Outputs[j]), nil)
		}
	}
	h.Flush()
}

// hashLevel reports whether any tree had yet to reach its root.
func (h *treeHasher) hashLevel() (any bool) {
	for i := range h.trees {
		t, below := &h.trees[i], h.trees[i].level
		if len(below) < 2 {
			continue
		}
		t.level, any = below[len(below):len(below)+(len(below)+1)/2], true
		t.level[len(t.level)-1] = below[len(below)-1] // an odd one moves up
		for j := range len(below) / 2 {
			h.Add(&t.level[j], appendPair(h.Buffer(), nodeDomain, &below[2*j], &below[2*j+1]), nil)
		}
	}
	h.Flush()
	return any
}

// These four append what is hashed.

func (p *Payment) appendHead(dst []byte) []byte {
	dst = p.appendUpToOutputs(append(append(dst, headDomain...), p.Secret[:]...))
	if steps := p.Lineage.all(); len(steps) > 0 {
		dst = append(dst, steps[len(steps)-1].id[:]...)
	}
	return dst
}

func appendSalt(dst []byte, secret *Secret, index uint16) []byte {
	return binary.BigEndian.AppendUint16(append(append(dst, saltDomain...), secret[:]...), index)
}

func appendLeaf(dst []byte, salt *[32]byte, index uint16, o *Output) []byte {
	return o.append(binary.BigEndian.AppendUint16(append(append(dst, leafDomain...), salt[:]...), index))
}

func appendPair(dst []byte, domain string, left, right *[32]byte) []byte {
	return append(append(append(dst, domain...), left[:]...), right[:]...)
}
