package kv

import (
	"bytes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// bbolt shows its keys, and their order. So a store that has [Keys.Names] gives bbolt neither. Each section has a number, its shelf,
// and a row is filed under that, the start of its nonce, and its encrypted key. The tree of hashes alone has the order, and is sealed.
// Reading a section decrypts and sorts its keys, after which it is checked and used as in any other store.
//
// A row still needs no other to be read, so damage loses no more. The file shows how many rows there are, and their lengths. See journal/hidden-keys.md.

const shelfBytes, labelBytes = 8, 16 // a label is the shelf and the start of the nonce

var nodeContext = []byte("node")

// appendCrypted encrypts or decrypts a key, in counter mode from its row's nonce. [cipher.NewCTR] would copy the cipher for each row.
func appendCrypted(to []byte, names cipher.Block, key, nonce []byte) []byte {
	start, size := len(to), names.BlockSize()
	for counter := uint16(0); len(to) < start+len(key); counter++ {
		to = append(to, nonce[:size]...)
		block := to[len(to)-size:]
		binary.BigEndian.PutUint16(block, binary.BigEndian.Uint16(block)+counter)
		names.Encrypt(block, block)
	}
	return to[:start+subtle.XORBytes(to[start:], to[start:], key)]
}

// filedAs returns bbolt's key for a row.
func filedAs(names cipher.Block, shelf uint64, r sealedRow) []byte {
	return appendCrypted(append(recordKey(shelf), r.nonce[:labelBytes-shelfBytes]...), names, r.key, r.nonce)
}

// unsealFiled is [Keys.unsealRow] for whatever bbolt has under any key, in either kind of store.
func (k Keys) unsealFiled(filed, sealed []byte) (key, value []byte, version uint64, ok bool) {
	if value, version, ok = k.unsealRow(filed, sealed); ok || k.Names == nil || len(filed) <= labelBytes || len(sealed) < nonceBytes {
		return filed, value, version, ok
	}
	key = appendCrypted(nil, k.Names, filed[labelBytes:], sealed)
	value, version, ok = k.unsealRow(key, sealed)
	return key, value, version, ok
}

// gatherShelf is [tree.gatherRange] for a store that hides its keys.
func (t tree) gatherShelf(s *section) {
	shelf := recordKey(s.shelf)
	s.decrypted = s.decrypted[:0]
	for filed, sealed := range t.data.from(shelf) {
		if !bytes.HasPrefix(filed, shelf) {
			break
		}
		s.add(filed[labelBytes:], sealed)
		r, start := &s.rows[len(s.rows)-1], len(s.decrypted)
		s.decrypted = appendCrypted(s.decrypted, t.names, r.key, r.nonce)
		r.key = s.decrypted[start:]
		require(bytes.HasPrefix(r.nonce, filed[shelfBytes:labelBytes]), rowChanged)
	}
	slices.SortFunc(s.rows, func(a, b sealedRow) int { return bytes.Compare(a.key, b.key) })
}

// A reshelving takes a section's rows to the shelves of those that replace it, of which the first keeps its shelf.
type reshelving struct {
	leaving  []sealedRow
	arriving [][]sealedRow // at each new section
}

func planReshelving(old, merged []sealedRow) (r reshelving) {
	var first []sealedRow
	for from, run := range evenly(merged, maxSectionRows) {
		var there []sealedRow
		if from == 0 {
			first, there = run, old
		}
		r.arriving = append(r.arriving, copiesWithout(there, run))
	}
	r.leaving = copiesWithout(first, old)
	return r
}

func copiesWithout(unwanted, rows []sealedRow) (copies []sealedRow) {
	for _, r := range rows {
		if !slices.ContainsFunc(unwanted, func(u sealedRow) bool { return bytes.Equal(u.nonce, r.nonce) }) {
			copies = append(copies, splitSealed(bytes.Clone(r.key), slices.Concat(r.nonce, r.body)))
		}
	}
	return copies
}

// reshelve gives a rewrite's sections their shelves, and passes on each change to bbolt's rows.
func (t tree) reshelve(saved *savedTree, r rewrite, set func(key, filed, sealed []byte)) {
	for _, row := range r.leaving {
		set(row.key, filedAs(t.names, r.shelf, row), nil)
	}
	for i, rows := range r.arriving {
		if r.result[i].shelf = r.shelf; i > 0 {
			saved.Shelves++
			r.result[i].shelf = saved.Shelves
		}
		for _, row := range rows {
			set(row.key, filedAs(t.names, r.result[i].shelf, row), slices.Concat(row.nonce, row.body))
		}
	}
}
