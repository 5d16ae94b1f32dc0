package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"sort"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
)

// A seal shows that we once wrote a row. It does not show that the row is the latest, nor that a key without a row never
// had one. So the rows are cut into sections of neighbours, under a tree of hashes whose root is in the sealed state.
// Every read checks its whole section, and so needs nothing of the rest of the file.
//
// A section's hash covers its keys and nonces. A nonce is used once, so it fixes the only value that unseals with it.
const (
	maxSectionRows = 32
	maxBranches    = 48
	// maxLoadedNodes bounds the nodes that are kept in memory, at about 5 KiB each. Beyond it they are all forgotten.
	maxLoadedNodes = 1 << 15
	nonceBytes     = 24
)

var treeBucket = []byte("tree") // nodes, by their numbers

type sum [16]byte

func sumOf(content []byte) sum {
	whole := sha256.Sum256(content)
	return sum(whole[:len(sum{})])
}

// A branch leads to a node or a section, which has the keys from low up to the next branch's.
// The first branch of a node begins where the node does, whatever its low says.
type branch struct {
	low  string
	sum  sum
	link *link // nil for a section
}

// A link is shared by all versions of the tree in which its node is the same.
type link struct {
	number uint64
	loaded atomic.Pointer[node]
}

// A node is never changed once it is linked.
type node []branch

// A span is a branch with its true bounds. An empty high is no bound.
type span struct {
	branch
	high string
}

// savedTree is the tree's part of the state.
type savedTree struct {
	Root  uint64 // 0 while one section holds everything
	Sum   sum
	Nodes uint64 // the last number that a node was given
}

func (t savedTree) root() branch { return newBranch("", t.Sum, t.Root) }

func newBranch(low string, s sum, number uint64) branch {
	if number == 0 {
		return branch{low, s, nil}
	}
	return branch{low, s, &link{number: number}}
}

func (b branch) number() uint64 {
	if b.link == nil {
		return 0
	}
	return b.link.number
}

func (n node) child(i int, parent span) span {
	child := span{n[i], parent.high}
	if i == 0 {
		child.low = parent.low
	}
	if i+1 < len(n) {
		child.high = n[i+1].low
	}
	return child
}

func (s span) holds(key string) bool { return s.low <= key && (s.high == "" || key < s.high) }

func (n node) encode() (content []byte) {
	for _, b := range n {
		content = append(binary.AppendUvarint(content, uint64(len(b.low))), b.low...)
		content = binary.AppendUvarint(append(content, b.sum[:]...), b.number())
	}
	return content
}

// A tree reads the rows of one commit. Its methods panic at damage.
type tree struct {
	data, nodes *bolt.Bucket // nil in a store that is being made
	cursor      *bolt.Cursor // of data
	loads       *atomic.Int64
}

func (db *DB) treeIn(tx *bolt.Tx) tree {
	t := tree{data: tx.Bucket(dataBucket), nodes: tx.Bucket(treeBucket), loads: &db.loadedNodes}
	if t.data != nil {
		t.cursor = t.data.Cursor()
	}
	return t
}

func (t tree) readNode(b branch) node {
	content := bytes.Clone(t.nodes.Get(recordKey(b.link.number)))
	require(sumOf(content) == b.sum, "a part of its tree of hashes has been changed")
	n, text := make(node, 0, maxBranches), string(content)
	for at := 0; at < len(content); {
		length, size := binary.Uvarint(content[at:])
		low := text[at+size:][:length]
		at += size + len(low)
		number, size := binary.Uvarint(content[at+len(sum{}):])
		n, at = append(n, newBranch(low, sum(content[at:]), number)), at+len(sum{})+size
	}
	return n
}

func (t tree) node(b branch) node {
	if n := b.link.loaded.Load(); n != nil {
		return *n
	}
	n := t.readNode(b)
	b.link.loaded.Store(&n)
	t.loads.Add(1)
	return n
}

// find returns the section that would hold a key.
func (t tree) find(root branch, key string) span {
	s := span{branch: root}
	for s.link != nil {
		n := t.node(s.branch)
		s = n.child(sort.Search(len(n)-1, func(i int) bool { return n[i+1].low > key }), s)
	}
	return s
}

// sections yields every section in order, and keeps no node in memory.
func (t tree) sections(under span) iter.Seq[span] {
	var walk func(span, func(span) bool) bool
	walk = func(s span, yield func(span) bool) bool {
		if s.link == nil {
			return yield(s)
		}
		n := t.readNode(s.branch)
		for i := range n {
			if !walk(n.child(i, s), yield) {
				return false
			}
		}
		return true
	}
	return func(yield func(span) bool) { walk(under, yield) }
}

// A section is some rows that have been checked.
type section struct {
	span
	rows []sealedRow
	// hashed holds the keys and nonces. They are copies, since the file could change after the check.
	hashed []byte
}

type sealedRow struct{ key, nonce, body []byte }

var sectionPool = sync.Pool{New: func() any { return new(section) }}

func (r sealedRow) appendHashed(to []byte) []byte {
	return append(append(binary.BigEndian.AppendUint16(to, uint16(len(r.key))), r.key...), r.nonce...)
}

func splitSealed(key, sealed []byte) sealedRow {
	require(len(sealed) > nonceBytes, "a row has no value")
	return sealedRow{key, sealed[:nonceBytes], sealed[nonceBytes:]}
}

// read fills a section from the file.
func (t tree) read(at span, into *section) {
	const changed = "a row has been changed, added, removed or put back"
	into.span, into.rows, into.hashed = at, into.rows[:0], into.hashed[:0]
	if c := t.cursor; c != nil {
		for key, sealed := c.Seek([]byte(at.low)); key != nil && (at.high == "" || string(key) < at.high); key, sealed = c.Next() {
			require(len(into.rows) < maxSectionRows && len(key) <= bolt.MaxKeySize, changed)
			r := splitSealed(key, sealed)
			into.hashed = r.appendHashed(into.hashed)
			nonceAt := len(into.hashed) - nonceBytes
			into.rows = append(into.rows, sealedRow{into.hashed[nonceAt-len(key) : nonceAt], into.hashed[nonceAt:][:nonceBytes], r.body})
		}
	}
	require(sumOf(into.hashed) == at.sum, changed)
}

// from returns the place of the first row whose key is not below a key.
func (s *section) from(key string) int {
	return sort.Search(len(s.rows), func(i int) bool { return string(s.rows[i].key) >= key })
}

// evenly cuts some items into the fewest runs of at most so many.
func evenly[T any](items []T, most int) iter.Seq2[int, []T] {
	return func(yield func(int, []T) bool) {
		runs := (len(items) + most - 1) / most
		for i := range runs {
			if from := i * len(items) / runs; !yield(from, items[from:(i+1)*len(items)/runs]) {
				return
			}
		}
	}
}

// cutSections returns the branches for some rows, of which the first begins at low.
func cutSections(low string, rows []sealedRow) (branches []branch) {
	hashed := make([]byte, 0, maxSectionRows*96)
	for from, run := range evenly(rows, maxSectionRows) {
		if from > 0 {
			low = separator(rows[from-1].key, run[0].key)
		}
		hashed = hashed[:0]
		for _, r := range run {
			hashed = r.appendHashed(hashed)
		}
		branches = append(branches, branch{low: low, sum: sumOf(hashed)})
	}
	return branches
}

// separator returns the shortest start of a key that is above the key before it.
func separator(before, key []byte) string {
	shared := 0
	for shared < len(before) && before[shared] == key[shared] {
		shared++
	}
	return string(key[:shared+1])
}

// saveNodes writes some branches as nodes, and returns the branches to those. The first reuses a number, unless that is 0.
func (t tree) saveNodes(saved *savedTree, low string, number uint64, branches []branch) (parents []branch) {
	if len(branches) == 0 && number != 0 {
		must(0, t.nodes.Delete(recordKey(number)))
	}
	for from, run := range evenly(branches, maxBranches) {
		if from > 0 {
			low = run[0].low
		}
		if from > 0 || number == 0 {
			saved.Nodes++
			number = saved.Nodes
			t.loads.Add(1)
		}
		n := node(run)
		content := n.encode()
		must(0, t.nodes.Put(recordKey(number), content))
		parent := newBranch(low, sumOf(content), number)
		parent.link.loaded.Store(&n)
		parents = append(parents, parent)
	}
	return parents
}

// saveRoot joins the topmost branches under one.
func (t tree) saveRoot(saved *savedTree, top []branch) branch {
	for len(top) > 1 {
		top = t.saveNodes(saved, "", 0, top)
	}
	root := branch{sum: sumOf(nil)}
	if len(top) == 1 {
		root.sum, root.link = top[0].sum, top[0].link
	}
	saved.Root, saved.Sum = root.number(), root.sum
	if t.loads.Load() > maxLoadedNodes {
		t.loads.Store(0)
		return saved.root()
	}
	return root
}
