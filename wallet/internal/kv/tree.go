package kv

import (
	"bytes"
	"crypto/cipher"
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
	low   string
	sum   sum
	link  *link  // nil for a section
	shelf uint64 // of a section, in a store that hides its keys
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
	// Shelf is that of the one section. Shelves is the last that a section was given.
	Shelf, Shelves uint64 `json:",omitempty"`
}

func (t savedTree) root() branch { return branch{"", t.Sum, linkTo(t.Root), t.Shelf} }

func linkTo(number uint64) *link {
	if number == 0 {
		return nil
	}
	return &link{number: number}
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

func (t tree) encode(n node) (content []byte) {
	for _, b := range n {
		content = append(binary.AppendUvarint(content, uint64(len(b.low))), b.low...)
		content = binary.AppendUvarint(append(content, b.sum[:]...), b.number())
		if t.names != nil {
			content = binary.AppendUvarint(content, b.shelf)
		}
	}
	return content
}

// A tree reads the rows of one commit. Its methods panic at damage.
type tree struct {
	data, nodes bucket
	loads       *atomic.Int64
	names       cipher.Block // nil unless the store hides its keys
	seal        cipher.AEAD  // for the nodes of such a store
}

func (db *DB) treeIn(tx *bolt.Tx) tree {
	return tree{bucketIn(tx, dataBucket), bucketIn(tx, treeBucket), &db.loadedNodes, db.keys.Names, db.keys.State}
}

func (t tree) readNode(b branch) node {
	content := bytes.Clone(t.nodes.get(recordKey(b.link.number)))
	if t.names != nil {
		content, _ = Unseal(t.seal, content, nodeContext)
	}
	require(sumOf(content) == b.sum, "a part of its tree of hashes has been changed")
	n, text := make(node, 0, maxBranches), string(content)
	for at := 0; at < len(content); {
		length, size := binary.Uvarint(content[at:])
		low := text[at+size:][:length]
		at += size + len(low)
		number, size := binary.Uvarint(content[at+len(sum{}):])
		child := branch{low: low, sum: sum(content[at:]), link: linkTo(number)}
		if at += len(sum{}) + size; t.names != nil {
			child.shelf, size = binary.Uvarint(content[at:])
			at += size
		}
		n = append(n, child)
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
	hashed    []byte
	decrypted []byte // room for hidden keys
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

const rowChanged = "a row has been changed, added, removed or put back"

// read fills a section from the file.
func (t tree) read(at span, into *section) {
	if into.span, into.rows, into.hashed = at, into.rows[:0], into.hashed[:0]; t.names == nil {
		t.gatherRange(into)
	} else {
		t.gatherShelf(into)
	}
	for i, r := range into.rows {
		into.hashed = r.appendHashed(into.hashed)
		nonceAt := len(into.hashed) - nonceBytes
		into.rows[i] = sealedRow{into.hashed[nonceAt-len(r.key) : nonceAt], into.hashed[nonceAt:][:nonceBytes], r.body}
	}
	require(sumOf(into.hashed) == at.sum, rowChanged)
}

// gatherRange gives a section the rows that the file has for it, in order.
func (t tree) gatherRange(s *section) {
	for key, sealed := range t.data.from([]byte(s.low)) {
		if s.high != "" && string(key) >= s.high {
			break
		}
		s.add(key, sealed)
	}
}

func (s *section) add(key, sealed []byte) {
	require(len(s.rows) < maxSectionRows && len(key) <= bolt.MaxKeySize, rowChanged)
	s.rows = append(s.rows, splitSealed(key, sealed))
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
		t.nodes.set(recordKey(number), nil)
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
		content := t.encode(n)
		parent := branch{low: low, sum: sumOf(content), link: linkTo(number)}
		if t.names != nil {
			content = Seal(t.seal, content, nodeContext)
		}
		t.nodes.set(recordKey(number), content)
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
		root = top[0]
		root.low = ""
	}
	saved.Root, saved.Sum, saved.Shelf = root.number(), root.sum, root.shelf
	if t.loads.Load() > maxLoadedNodes {
		t.loads.Store(0)
		return saved.root()
	}
	return root
}
