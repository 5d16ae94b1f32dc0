package main

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"slices"
	"strings"
)

// The kinds of payment, as docs/protocol.md numbers them.
const (
	kindTransfer = 0
	kindMint     = 1
	kindRedeem   = 2
)

func hash(purpose string, parts ...[]byte) [32]byte {
	text := append(append(make([]byte, 0, 512), "kestrel/1/"...), purpose...)
	for _, part := range parts {
		text = append(text, part...)
	}
	return sha256.Sum256(text)
}

// An owner can hold coins, and has enough keys to spend them.
type owner struct {
	encoded []byte
	address string
	signers []ed25519.PrivateKey
	// condition is set if the owner's one key is the hash of that. It is the phone's key, or else a clause of the signers'.
	condition []byte
	phone     *ecdsa.PrivateKey
}

func publicKey(key ed25519.PrivateKey) []byte { return key[ed25519.SeedSize:] }

func byPublicKey(a, b ed25519.PrivateKey) int { return bytes.Compare(publicKey(a), publicKey(b)) }

// newOwner makes the owner that needs any threshold of the keys.
func newOwner(threshold int, keys ...ed25519.PrivateKey) *owner {
	keys = slices.SortedFunc(slices.Values(keys), byPublicKey)
	encoded := []byte{1}
	if len(keys) > 1 {
		encoded = []byte{2, byte(threshold), byte(len(keys))}
	}
	for _, key := range keys {
		encoded = append(encoded, publicKey(key)...)
	}
	return &owner{encoded: encoded, address: addressOfOwner(encoded), signers: keys[:threshold]}
}

func addressOfOwner(encoded []byte) string {
	sum := hash("address", encoded)
	return "kes1" + strings.ToLower(base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(slices.Concat(encoded, sum[:4])))
}

type output struct {
	keyVersion uint8
	value      uint64
	owner      *owner
}

func (o output) appendTo(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, o.keyVersion), o.value)
	return append(b, o.owner.encoded...)
}

type coin struct {
	output
	payment [32]byte
	ref     CoinRef
}

// A draft is a payment before it is signed.
type draft struct {
	expiry  int64
	nonce   uint64
	kind    uint8
	amount  uint64
	inputs  []coin
	outputs []output
	secret  []byte                                         // which puts a transfer in format 3
	site    byte                                           // where alone it is to be sent, if anywhere; this is not encoded
	signer  func(key ed25519.PrivateKey, id []byte) []byte // if not the usual one
}

// signed is a payment ready to send.
type signed struct {
	id, digest [32]byte
	bytes      []byte
}

// sign encodes the draft, signed by the owners of its inputs and by any others given.
func (d draft) sign(network []byte, others ...ed25519.PrivateKey) signed {
	be := binary.BigEndian
	b := append(make([]byte, 0, 512), 1)
	b = be.AppendUint64(append(b, network...), uint64(d.expiry))
	bodyStart := len(b)
	b = be.AppendUint64(b, d.nonce)
	b = be.AppendUint64(append(b, d.kind), d.amount)
	b = be.AppendUint16(b, uint16(len(d.inputs)))
	keys := slices.Clone(others)
	for _, in := range d.inputs {
		b = in.appendTo(be.AppendUint16(append(b, in.payment[:]...), in.ref.Index))
		keys = append(keys, in.owner.signers...)
	}
	b = be.AppendUint16(b, uint16(len(d.outputs)))
	headEnd := len(b)
	for _, out := range d.outputs {
		b = out.appendTo(b)
	}
	digest := hash("body", b[bodyStart:])
	if d.secret != nil {
		digest = d.treeDigest(b[bodyStart:headEnd])
	}
	id := hash("id", b[1:bodyStart], digest[:])

	slices.SortFunc(keys, byPublicKey)
	keys = slices.CompactFunc(keys, func(a, b ed25519.PrivateKey) bool { return byPublicKey(a, b) == 0 })
	b = be.AppendUint16(b, uint16(len(keys)))
	if d.signer == nil {
		d.signer = ed25519.Sign
	}
	for _, key := range keys {
		b = append(append(b, publicKey(key)...), d.signer(key, id[:])...)
	}
	if d.secret != nil {
		b = d.inFormat3(b[1:], id)
	}
	return signed{id, digest, b}
}
