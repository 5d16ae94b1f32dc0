package kv

import (
	"bytes"
	"iter"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// A Tx reads the map and, within [DB.Update], writes it. What it returns is good
// only until the transaction ends. A panic in a transaction is reported as
// damage to the file, which is how to give up on a value that cannot be decoded.
type Tx struct {
	data *bolt.Bucket
	undo []pair // what each write replaced
}

// A pair with an empty value stands for a key that is absent.
type pair struct{ Key, Value []byte }

func newTx(tx *bolt.Tx) *Tx { return &Tx{data: tx.Bucket(dataBucket)} }

// Get returns a key's value, or nil.
func (t *Tx) Get(key []byte) []byte { return t.data.Get(key) }

// Set gives a key a value, and keeps both slices. An empty value deletes the key.
func (t *Tx) Set(key, value []byte) {
	t.undo = append(t.undo, pair{key, t.Get(key)})
	t.write(pair{key, value})
}

func (t *Tx) write(p pair) {
	var err error
	if len(p.Value) == 0 {
		err = t.data.Delete(p.Key)
	} else {
		err = t.data.Put(p.Key, p.Value)
	}
	if err != nil {
		panic(err)
	}
}

func (t *Tx) rollBackTo(writes int) {
	for _, p := range slices.Backward(t.undo[writes:]) {
		t.write(p)
	}
	t.undo = t.undo[:writes]
}

// written yields each key that was written, once, with its present value.
func (t *Tx) written(yield func(key, value []byte) bool) {
	seen := make(map[string]bool, len(t.undo))
	for _, p := range t.undo {
		if !seen[string(p.Key)] && !yield(p.Key, t.Get(p.Key)) {
			return
		}
		seen[string(p.Key)] = true
	}
}

// Ascend yields the keys with a prefix, from prefix+from upwards. Do not write meanwhile.
func (t *Tx) Ascend(prefix, from []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		c := t.data.Cursor()
		for k, v := c.Seek(slices.Concat(prefix, from)); k != nil && bytes.HasPrefix(k, prefix) && yield(k, v); {
			k, v = c.Next()
		}
	}
}
