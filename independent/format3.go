package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// This file follows docs/format3.md. Only wallets need a condition's hash to be a point, so its salt stays zero.

func conditionOwner(terms ...[]byte) *owner {
	condition := append(make([]byte, 16), slices.Concat(terms...)...)
	key := hash("condition", condition)
	encoded := append([]byte{1}, key[:]...)
	return &owner{encoded: encoded, address: addressOfOwner(encoded), condition: condition}
}

func newPhoneOwner() *owner {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	point, _ := key.PublicKey.Bytes()
	o := conditionOwner([]byte{1, 2 + point[64]%2}, point[1:33])
	o.phone = key
	return o
}

// newReservation returns an owner that a merchant can spend for, up to a deadline.
func newReservation(merchant, payer *owner, deadline, window uint64) *owner {
	be := binary.BigEndian
	o := conditionOwner([]byte{2, 2}, merchant.encoded, be.AppendUint64(make([]byte, 8), deadline), payer.encoded, be.AppendUint64(nil, deadline+window), make([]byte, 8))
	o.signers = merchant.signers
	return o
}

func (d draft) treeDigest(beforeOutputs []byte) [32]byte {
	level := make([][32]byte, max(len(d.outputs), 1))
	for i, out := range d.outputs {
		index := binary.BigEndian.AppendUint16(nil, uint16(i))
		salt := hash("salt", d.secret, index)
		level[i] = hash("leaf", salt[:], out.appendTo(index))
	}
	for ; len(level) > 1; level = level[:(len(level)+1)/2] {
		for i := 0; i < len(level); i += 2 {
			if level[i/2] = level[i]; i+1 < len(level) {
				level[i/2] = hash("node", level[i][:], level[i+1][:])
			}
		}
	}
	head := hash("head", d.secret, beforeOutputs)
	return hash("tree", head[:], level[0][:])
}

// inFormat3 takes the part that both formats have, from the network to the last signature.
func (d draft) inFormat3(common []byte, id [32]byte) []byte {
	var owners []*owner
	for _, in := range d.inputs {
		if in.owner.condition != nil && !slices.Contains(owners, in.owner) {
			owners = append(owners, in.owner)
		}
	}
	slices.SortFunc(owners, func(a, b *owner) int { return bytes.Compare(a.encoded, b.encoded) })
	b, digest := slices.Concat([]byte{3, 0}, d.secret, common, []byte{byte(len(owners))}), sha256.Sum256(id[:])
	for _, o := range owners {
		if b = append(b, o.condition...); o.phone == nil {
			b = append(b, 0)
			continue
		}
		r, s, _ := ecdsa.Sign(rand.Reader, o.phone, digest[:])
		b = slices.Concat(b, r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32)))
		b[1]++
	}
	return b
}
