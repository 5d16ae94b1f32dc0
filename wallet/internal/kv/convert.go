package kv

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	bolt "go.etcd.io/bbolt"
)

// plantTree gives a store of version 4 or 5 its tree of hashes, in one commit that changes no row.
// Such a store has one digest for all its rows: the XOR of their HMACs.
func (db *DB) plantTree() error {
	return db.write(func(inner *bolt.Tx) error {
		var digest [sha256.Size]byte
		var all []sealedRow
		mac := hmac.New(sha256.New, db.keys.Digest)
		must(0, inner.Bucket(dataBucket).ForEach(func(key, sealed []byte) error {
			all = append(all, splitSealed(key, sealed))
			mac.Reset()
			mac.Write(binary.BigEndian.AppendUint32(nil, uint32(len(key))))
			mac.Write(key)
			mac.Write(sealed)
			subtle.XORBytes(digest[:], digest[:], mac.Sum(nil))
			return nil
		}))
		require(digest == db.state.Digest, "a row has been changed, added, removed or put back")
		must(inner.CreateBucket(treeBucket))
		must(inner.CreateBucket(recentBucket))
		db.state.Tree, db.state.Digest = new(savedTree), [sha256.Size]byte{}
		db.nextRoot = db.treeIn(inner).saveRoot(db.state.Tree, cutSections("", all))
		return db.save(inner)
	})
}
