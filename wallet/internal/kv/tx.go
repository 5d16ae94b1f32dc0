package kv

import (
	"bytes"
	"iter"
	"strings"
)

// A Tx reads the map and, within an update, writes it. Do not change the bytes that it returns. A panic
// in a transaction is reported as damage to the file, which is how to give up on a value that cannot be decoded.
type Tx struct {
	db     *DB
	layers []*tables // the backlog, newest first
	newest *layer
	tree   tree
	root   branch

	own     rows       // what it has written
	below   recentRows // what it has found beneath that
	section *section   // the last that it read, if any

	isAlone bool
	others  []*part // see [Tx.Also]
}

// recentRows remembers the last few rows that a transaction has looked up, since it reads most of them several times.
type recentRows struct {
	keys   [12]string
	values [12][]byte
	count  int
}

func (r *recentRows) get(key []byte) (value []byte, known bool) {
	for i := range min(r.count, len(r.keys)) {
		if r.keys[i] == string(key) {
			return r.values[i], true
		}
	}
	return nil, false
}

func (r *recentRows) add(key string, value []byte) {
	r.keys[r.count%len(r.keys)], r.values[r.count%len(r.keys)] = key, value
	r.count++
}

// Get returns a key's value, or nil.
func (t *Tx) Get(key []byte) []byte {
	if r, written := t.own.Get(string(key)); written {
		return r.value
	}
	return t.getBelow(key)
}

func (t *Tx) getBelow(key []byte) []byte {
	value, known := t.below.get(key)
	if !known {
		name := string(key)
		if value, known = t.getWaiting(name); !known {
			s := t.takeSection(name)
			if i := s.from(name); i < len(s.rows) && string(s.rows[i].key) == name {
				value = t.db.keys.open(s.rows[i])
			}
			t.keepSection(s)
		}
		t.below.add(name, value)
	}
	return value
}

func (t *Tx) getWaiting(key string) (value []byte, found bool) {
	for _, l := range t.layers {
		if r, found := l.get(key); found {
			return r.value, true
		}
	}
	return nil, false
}

// takeSection returns the checked section that would hold a key. Give it back with [Tx.keepSection].
func (t *Tx) takeSection(key string) *section {
	s := t.section
	if t.section = nil; s != nil && s.holds(key) {
		return s
	} else if s == nil {
		s = sectionPool.Get().(*section)
	}
	t.tree.read(t.tree.find(t.root, key), s)
	return s
}

func (t *Tx) keepSection(s *section) {
	if t.section != nil {
		sectionPool.Put(t.section)
	}
	t.section = s
}

// Set gives a key a value, and keeps that slice. An empty value deletes the key. No key may be empty, or begin with a zero byte.
func (t *Tx) Set(key, value []byte) {
	if len(value) == 0 {
		value = nil
	}
	t.own.Set(string(key), row{value, t.getBelow(key) == nil, len(t.others) > 0}) // which also finds damage before the mirror has the change
}

// HasWritten reports whether the transaction has set any key.
func (t *Tx) HasWritten() bool { return t.own.Len() > 0 }

// Ascend yields the keys with a prefix, from prefix+from upwards. Do not write under that prefix meanwhile.
func (t *Tx) Ascend(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		start := string(prefix) + string(from)
		waiting := t.nextWaiting(string(prefix), start)
		// yieldWaiting yields the backlog's rows up to a key of the file, or all of them for nil. hidden says that one has that key.
		yieldWaiting := func(last []byte) (hidden, goOn bool) {
			for waiting.key != "" && (last == nil || waiting.key <= string(last)) {
				if waiting.value != nil && !yield([]byte(waiting.key), waiting.value) {
					return false, false
				}
				hidden, waiting = waiting.key == string(last), t.nextWaiting(string(prefix), waiting.key+"\x00")
			}
			return hidden, true
		}
		for r := range t.inPlace(string(prefix), start) {
			if hidden, goOn := yieldWaiting(r.key); !goOn || !hidden && !yield(bytes.Clone(r.key), t.db.keys.open(r)) {
				return
			}
		}
		yieldWaiting(nil)
	}
}

// inPlace yields the file's rows that have a prefix, from a key upwards.
func (t *Tx) inPlace(prefix, from string) iter.Seq[sealedRow] {
	return func(yield func(sealedRow) bool) {
		for more := true; more; {
			s := t.takeSection(from)
			for _, r := range s.rows[s.from(from):] {
				if more = len(r.key) >= len(prefix) && string(r.key[:len(prefix)]) == prefix && yield(r); !more {
					break
				}
			}
			from, more = s.high, more && s.high != "" && strings.HasPrefix(s.high, prefix)
			t.keepSection(s)
		}
	}
}

// nextWaiting returns the first row from a key upwards that has a prefix and is not in place. Its key is "" if there is none.
func (t *Tx) nextWaiting(prefix, from string) (first edit) {
	first = firstOf(&t.own, prefix, from)
	for _, l := range t.layers {
		if e := l.first(prefix, from); e.key != "" && (first.key == "" || e.key < first.key) { // of equal keys, the newest came first
			first = e
		}
	}
	return first
}
