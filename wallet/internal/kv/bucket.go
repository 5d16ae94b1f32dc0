package kv

import (
	"bytes"
	"iter"
	"sort"
	"unsafe"

	bolt "go.etcd.io/bbolt"
)

// A loop of pages sends bbolt down until the stack or the memory is full, and nothing can recover from that. A large file may be
// opened unread, and any file may rot while it is open. So no search is left to bbolt until we have found that its path ends.

// maxPageDepth is more than any sound file has, since bbolt gives a branch at least two children.
const maxPageDepth = 64

// A mapping is the pages of a transaction's commit, as bbolt has them in memory. Its methods panic at damage.
type mapping struct {
	bytes     []byte
	pageBytes uint64
}

func mappingOf(tx *bolt.Tx) mapping {
	info := tx.DB().Info() // bbolt maps the file anew only in a commit, once all readers have gone
	return mapping{unsafe.Slice(*(**byte)(unsafe.Pointer(&info.Data)), tx.Size()), uint64(info.PageSize)}
}

func (m mapping) page(number uint64) []byte {
	page := m.bytes[number*m.pageBytes:]
	require(native.Uint64(page) == number, "a page is in the wrong place")
	return page
}

func (m mapping) child(branch []byte, i int) []byte {
	return m.page(native.Uint64(elementAt(branch, i)[8:]))
}

// seek returns the element of a page to which bbolt would go for a key, even if the page is out of order.
func seek(page, key []byte, depth int) (i, count int, isLeaf bool) {
	require(depth < maxPageDepth, "its pages make a loop")
	count, isLeaf = elementsOf(page)
	exact := false
	i = sort.Search(count, func(i int) bool {
		element := elementAt(page, i)
		place := element
		if isLeaf {
			place = element[4:]
		}
		order := bytes.Compare(element[native.Uint32(place):][:native.Uint32(place[4:])], key)
		exact = exact || order == 0
		return order >= 0
	})
	if !isLeaf && !exact {
		i = max(i-1, 0)
	}
	return i, count, isLeaf
}

// find returns a key's value under a page, or nil, and whether it is marked as a bucket.
func (m mapping) find(page, key []byte) (_ []byte, isBucket bool) {
	for depth := 0; page != nil; depth++ {
		i, count, isLeaf := seek(page, key, depth)
		if !isLeaf {
			page = m.child(page, i)
			continue
		}
		if i < count {
			if found, value := rowAt(page, i); bytes.Equal(found, key) {
				return value, native.Uint32(elementAt(page, i))&bucketFlag != 0
			}
		}
		break
	}
	return nil, false
}

func rowAt(leaf []byte, i int) (key, value []byte) {
	_, key, value, ok := leafElement(elementAt(leaf, i))
	require(ok, "a row lies outside its page")
	return key, value
}

func (m mapping) scan(page, from []byte, depth int, yield func(key, value []byte) bool) (goOn bool) {
	i, count, isLeaf := seek(page, from, depth)
	require(count > 0 || depth == 0, "a page is empty")
	for goOn = true; goOn && i < count; i++ {
		if isLeaf {
			goOn = yield(rowAt(page, i))
		} else {
			goOn = m.scan(m.child(page, i), from, depth+1, yield)
		}
	}
	return goOn
}

// A bucket is one of bbolt's. It is read as it was when its transaction began.
type bucket struct {
	tx   *bolt.Tx
	name []byte
	file mapping
	top  []byte // its first page, or nil if the file has no such bucket yet
}

func bucketIn(tx *bolt.Tx, name []byte) bucket {
	b := bucket{tx: tx, name: name, file: mappingOf(tx)}
	value, isBucket := b.file.find(b.file.page(uint64(tx.Cursor().Bucket().Root())), name)
	require(value == nil || isBucket, "a table is not marked as one") // so it could be read, but never written
	switch {
	case value == nil:
	case native.Uint64(value) != 0:
		b.top = b.file.page(native.Uint64(value))
	default:
		b.top = inlineLeaf(value)
	}
	return b
}

func (b bucket) exists() bool { return b.top != nil }

func (b bucket) get(key []byte) []byte {
	value, _ := b.file.find(b.top, key)
	return value
}

// from yields the rows from a key upwards. In a damaged file they may never end.
func (b bucket) from(key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if b.exists() {
			b.file.scan(b.top, key, 0, yield)
		}
	}
}

// set makes the bucket if need be. A nil value deletes the key.
func (b bucket) set(key, value []byte) {
	b.get(key) // which bbolt is about to search for
	if value == nil {
		must(0, b.writable().Delete(key))
	} else {
		must(0, b.writable().Put(key, value))
	}
}

// fillTo says how full bbolt is to leave a page that it splits. It makes the bucket if need be.
func (b bucket) fillTo(share float64) bucket {
	b.writable().FillPercent = share
	return b
}

func (b bucket) writable() *bolt.Bucket {
	if inner := b.tx.Bucket(b.name); inner != nil {
		return inner
	}
	return must(b.tx.CreateBucket(b.name))
}
