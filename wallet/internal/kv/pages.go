package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"os"
)

// bbolt trusts its file. A damaged page can send it round a loop for ever, hide rows
// from a search, or make it write over a page that is in use. Its own Tx.Check
// crashes on such a file too. So this file reads version 2 of bbolt's format, and never writes it.
const (
	// A page begins with its number (8 bytes), kind (2), count of elements (2) and count of further pages (4).
	pageHeaderBytes = 16
	// A branch's element is the offset (4) and length (4) of a key, and a child page (8).
	// A leaf's is its flags (4), the offset (4) and length (4) of a key, and the length of its value (4).
	elementBytes = 16
	// A bucket's value is its root page (8) and a counter (8). If the root is 0, a leaf follows.
	bucketHeaderBytes = 16
	// A meta page has the root at byte 16, the free list at 32, the count of pages at 40,
	// the commit's number at 48 and a checksum at 56.
	metaBytes = 64

	branchPage, leafPage, freeListPage = 0x01, 0x02, 0x10
	bucketFlag                         = 0x01
)

var native = binary.NativeEndian

// pages is where to find the pages of one commit.
type pages struct{ root, freeList, count, commits uint64 }

// pages reads the newer of the two meta pages that has a good checksum, as bbolt does.
func (f *file) pages() (newest pages, _ error) {
	for i := range 2 {
		p, err := f.meta(i)
		if err != nil {
			return pages{}, err
		}
		if p.count > 0 && p.commits >= newest.commits {
			newest = p
		}
	}
	if newest.count == 0 {
		return pages{}, f.damage("neither of its first two pages can be read")
	}
	return newest, nil
}

// meta reads meta page 0 or 1. It returns zeros for one that is damaged.
func (f *file) meta(i int) (pages, error) {
	meta, sum := make([]byte, metaBytes), fnv.New64a()
	_, err := f.raw.ReadAt(meta, int64(i*f.pageBytes+pageHeaderBytes))
	if errors.Is(err, os.ErrClosed) {
		return pages{}, errClosed
	}
	sum.Write(meta[:56])
	if err != nil || sum.Sum64() != native.Uint64(meta[56:]) {
		return pages{}, nil
	}
	return pages{native.Uint64(meta[16:]), native.Uint64(meta[32:]), native.Uint64(meta[40:]), native.Uint64(meta[48:])}, nil
}

// checkPages checks that no page is used twice, or is both used and free, and that
// a search can find every key. The pages must not be reused meanwhile.
func (f *file) checkPages(p pages) (err error) {
	defer f.catchDamage(&err)()
	if err := f.checkLength(p); err != nil {
		return err
	}
	w := walk{file: f, seen: make([]bool, p.count)}
	w.claim(0)
	w.claim(1)
	w.tree(w.read(p.root), nil, nil)

	page := w.read(p.freeList)
	require(native.Uint16(page[8:]) == freeListPage, "its list of free pages is missing")
	count, free := uint64(native.Uint16(page[10:])), page[pageHeaderBytes:]
	if count == 0xffff {
		count, free = native.Uint64(free), free[8:]
	}
	for i := range count {
		w.claim(native.Uint64(free[8*i:]))
	}
	return nil
}

func (f *file) checkLength(p pages) error {
	info, err := f.raw.Stat()
	if err == nil && p.count > uint64(info.Size())/uint64(f.pageBytes) {
		return f.damage("it has been cut short")
	}
	return err
}

// A walk visits a file's pages. It panics at damage, also by indexing out of range.
type walk struct {
	file *file
	seen []bool
}

func (w walk) claim(number uint64) {
	require(number < uint64(len(w.seen)) && !w.seen[number], "a page is out of range, or has two uses")
	w.seen[number] = true
}

func (w walk) read(number uint64) []byte {
	w.claim(number)
	size := int64(w.file.pageBytes)
	page := make([]byte, size)
	must(w.file.raw.ReadAt(page, int64(number)*size))
	require(native.Uint64(page) == number, "a page is in the wrong place")
	further := uint64(native.Uint32(page[12:]))
	for i := range further {
		w.claim(number + 1 + i)
	}
	page = append(page, make([]byte, int64(further)*size)...)
	must(w.file.raw.ReadAt(page[size:], int64(number+1)*size))
	return page[:len(page):len(page)]
}

// tree checks a page and all below it, whose keys must begin at low and stay below high. A nil bound is no bound.
func (w walk) tree(page, low, high []byte) {
	count, isLeaf := elementsOf(page)
	keys := make([][]byte, count+1)
	keys[count] = high
	for i := count - 1; i >= 0; i-- {
		element := elementAt(page, i)
		if !isLeaf {
			keys[i] = element[native.Uint32(element):][:native.Uint32(element[4:])]
			w.tree(w.read(native.Uint64(element[8:])), keys[i], keys[i+1])
		} else {
			flags, key, value, ok := leafElement(element)
			require(ok, "a row lies outside its page")
			keys[i] = key
			if flags&bucketFlag != 0 {
				w.bucket(value)
			}
		}
		require(len(keys[i]) > 0, "a key is empty")
		require(keys[i+1] == nil || bytes.Compare(keys[i], keys[i+1]) < 0, "its keys are out of order")
	}
	// A lower key would serve for searches, but bbolt finds a page in its parent by this key when it writes it.
	require(low == nil || count > 0 && bytes.Equal(low, keys[0]), "a page does not begin with the key that its parent gives")
}

func (w walk) bucket(value []byte) {
	root := native.Uint64(value)
	if root != 0 {
		w.tree(w.read(root), nil, nil)
		return
	}
	w.tree(inlineLeaf(value), nil, nil)
}

func inlineLeaf(bucket []byte) []byte {
	inline := bucket[bucketHeaderBytes:]
	require(native.Uint16(inline[8:]) == leafPage, "a page is of the wrong kind")
	return inline
}

func elementsOf(page []byte) (count int, isLeaf bool) {
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	require(kind == leafPage || kind == branchPage && count > 0, "a page is of the wrong kind")
	return count, kind == leafPage
}

func elementAt(page []byte, i int) []byte { return page[pageHeaderBytes+i*elementBytes:] }

// leafElement decodes the element at the start of some bytes, if its key and value lie within them.
func leafElement(b []byte) (flags uint32, key, value []byte, ok bool) {
	if len(b) < elementBytes {
		return 0, nil, nil, false
	}
	start := uint64(native.Uint32(b[4:]))
	middle := start + uint64(native.Uint32(b[8:]))
	end := middle + uint64(native.Uint32(b[12:]))
	if start < elementBytes || middle == start || end > uint64(len(b)) {
		return 0, nil, nil, false
	}
	return native.Uint32(b), b[start:middle], b[middle:end:end], true
}

// scavengedBytes is how much of a file is searched at a time. It is more than any row has. Tests lower it.
var scavengedBytes = 64 << 20

// scavenge calls found for whatever looks like a row of a leaf, in any page, even a
// free one. It trusts no page's header, and leaves it to the seals to say what is real. The bytes are good only during the call.
func scavenge(path string, found func(key, value []byte)) error {
	const smallestPageBytes = 4096
	var leaf func(page []byte, inline bool)
	leaf = func(page []byte, inline bool) {
		for at := pageHeaderBytes; at < min(len(page), smallestPageBytes); at += elementBytes {
			flags, key, value, ok := leafElement(page[at:])
			if !ok {
				continue
			}
			found(key, value)
			if flags&bucketFlag != 0 && !inline && len(value) > bucketHeaderBytes {
				leaf(value[bucketHeaderBytes:], true)
			}
		}
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for content := new(bytes.Buffer); ; content.Next(scavengedBytes) {
		if _, err := content.ReadFrom(io.LimitReader(file, int64(2*scavengedBytes-content.Len()))); err != nil || content.Len() == 0 {
			return err
		}
		for at := 0; at < min(content.Len(), scavengedBytes); at += smallestPageBytes {
			leaf(content.Bytes()[at:], false)
		}
	}
}

// require and must are for code under [file.catchDamage].
func require(ok bool, otherwise string) {
	if !ok {
		panic(otherwise)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint(err))
	}
	return value
}
