package kv

import (
	"bytes"
	"iter"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// A Tx reads the map and, within [DB.Update], writes it. The keys that it yields are
// good only until the transaction ends. A panic in a transaction is reported as
// damage to the file, which is how to give up on a value that cannot be decoded.
type Tx struct {
	data *bolt.Bucket
	keys Keys

	// These are set only within an update.
	rows    *rowSet
	version uint64
	writes  []write
}

type write struct {
	key, value []byte
	replaced   []byte // sealed, or nil
}

// Get returns a key's value, or nil.
func (t *Tx) Get(key []byte) []byte { return t.unseal(key, t.data.Get(key)) }

func (t *Tx) unseal(key, sealed []byte) []byte {
	t.requireLatest(key, sealed)
	if sealed == nil {
		return nil
	}
	value, _, ok := t.keys.unsealRow(key, sealed)
	require(ok, "a row's seal is broken")
	return value
}

func (t *Tx) requireLatest(key, sealed []byte) {
	require(t.rows == nil || t.rows.isLatest(key, sealed), "a row is not the one that was last written")
}

// Set gives a key a value, and keeps both slices. An empty value deletes the key.
func (t *Tx) Set(key, value []byte) {
	var sealed []byte
	if len(value) > 0 {
		sealed = t.keys.sealRow(key, value, t.version)
	}
	t.writes = append(t.writes, write{key, value, t.put(key, sealed)})
}

func (t *Tx) put(key, sealed []byte) (replaced []byte) {
	replaced = t.data.Get(key)
	t.requireLatest(key, replaced)
	t.rows.replace(key, replaced, sealed)
	if sealed == nil {
		must(0, t.data.Delete(key))
	} else {
		must(0, t.data.Put(key, sealed))
	}
	return replaced
}

func (t *Tx) rollBackTo(writes int) {
	for _, w := range slices.Backward(t.writes[writes:]) {
		t.put(w.key, w.replaced)
	}
	t.writes = t.writes[:writes]
}

// written yields each key that was written, once, with the last value that it was given.
func (t *Tx) written(yield func(key, value []byte) bool) {
	seen := make(map[string]bool, len(t.writes))
	for _, w := range slices.Backward(t.writes) {
		if !seen[string(w.key)] && !yield(w.key, w.value) {
			return
		}
		seen[string(w.key)] = true
	}
}

// Ascend yields the keys with a prefix, from prefix+from upwards. Do not write meanwhile.
func (t *Tx) Ascend(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		c := t.data.Cursor()
		for k, v := c.Seek(slices.Concat(prefix, from)); k != nil && bytes.HasPrefix(k, prefix) && yield(k, t.unseal(k, v)); {
			k, v = c.Next()
		}
	}
}
