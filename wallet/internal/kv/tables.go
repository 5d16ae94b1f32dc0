package kv

import (
	"hash/maphash"
	"iter"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// A row is a value that is not yet in its place. A nil value deletes the key.
type row struct {
	value []byte
	// alone says that no older layer, nor the file, has a value for the key. Such a row can simply be dropped.
	alone bool
	// shared says that its transaction wrote it after [Tx.Also].
	shared bool
}

type rows = btree.Map[string, row]

// tables are the rows of one layer of the backlog, by the first byte of their keys. They are safe for any number of goroutines.
// Every transaction uses them many times, so each table has its own lock, which is held for one row at a time.
type tables struct {
	byFirstByte [256]struct {
		sync.Mutex
		rows rows
	}
	count atomic.Int64
	keys  *filter
}

func newTables() *tables { return &tables{keys: new(filter)} }

// A filter is a Bloom filter of keys and of their stems. Most that are looked up are not in the backlog, and it says so with one read of memory and no lock.
type filter [1 << 16]atomic.Uint64

var hashSeed = maphash.MakeSeed()

func (f *filter) place(key string) (word *atomic.Uint64, bits uint64) {
	h := maphash.String(hashSeed, key)
	return &f[uint16(h)], 1<<(h>>16&63) | 1<<(h>>22&63) | 1<<(h>>28&63)
}

func (f *filter) add(key string) {
	if word, bits := f.place(key); word.Load()&bits != bits {
		word.Or(bits)
	}
}

func (f *filter) lacks(key string) bool {
	word, bits := f.place(key)
	return word.Load()&bits != bits
}

// stemOf returns a key up to its first zero byte, which for most rows is their table and owner. It is "" if there is none.
func stemOf(key string) string { return key[:strings.IndexByte(key, 0)+1] }

// Len returns how many rows there are.
func (ts *tables) Len() int { return int(ts.count.Load()) }

func (ts *tables) get(key string) (row, bool) {
	if key == "" || ts.keys.lacks(key) {
		return row{}, false
	}
	t := &ts.byFirstByte[key[0]]
	t.Lock()
	defer t.Unlock()
	return t.rows.Get(key)
}

// put sets a key's value. What the key's first row said of the older layers stays true.
func (ts *tables) put(key string, r row) {
	ts.keys.add(key)
	ts.keys.add(stemOf(key))
	t := &ts.byFirstByte[key[0]]
	t.Lock()
	defer t.Unlock()
	if old, has := t.rows.Set(key, r); !has {
		ts.count.Add(1)
	} else if old.alone != r.alone {
		r.alone = old.alone
		t.rows.Set(key, r)
	}
	if r.value == nil && r.alone {
		t.rows.Delete(key)
		ts.count.Add(-1)
	}
}

// first returns the first row from a key upwards that has a prefix, with which that key must begin. Its key is "" if there is none.
func (ts *tables) first(prefix, from string) (found edit) {
	if stem := stemOf(prefix); stem != "" && ts.keys.lacks(stem) {
		return edit{}
	}
	rest := ts.byFirstByte[:]
	if from != "" {
		rest = rest[from[0]:]
	}
	if prefix != "" {
		rest = rest[:1]
	}
	for i := 0; i < len(rest) && found.key == ""; i++ {
		rest[i].Lock()
		found = firstOf(&rest[i].rows, prefix, from)
		rest[i].Unlock()
	}
	return found
}

func firstOf(some *rows, prefix, from string) (found edit) {
	some.Ascend(from, func(key string, r row) bool {
		if strings.HasPrefix(key, prefix) {
			found = edit{key: key, value: r.value}
		}
		return false
	})
	return found
}

// from yields the rows from a key upwards. It takes no lock, so the layer must be frozen.
func (ts *tables) from(key string) iter.Seq2[string, row] {
	return func(yield func(string, row) bool) {
		for i, more := 0, true; i < len(ts.byFirstByte) && more; i++ {
			ts.byFirstByte[i].rows.Ascend(key, func(key string, r row) bool {
				more = yield(key, r)
				return more
			})
		}
	}
}

// snapshot returns a copy that no later put changes.
func (ts *tables) snapshot() *tables {
	copied := &tables{keys: ts.keys}
	for i := range ts.byFirstByte {
		t := &ts.byFirstByte[i]
		t.Lock()
		if t.rows.Len() > 0 {
			copied.byFirstByte[i].rows = *t.rows.Copy()
			copied.count.Add(int64(t.rows.Len()))
		}
		t.Unlock()
	}
	return copied
}
