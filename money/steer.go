package money

import (
	"crypto/sha256"
	"encoding/binary"
)

// Sites is the number of a network's data centres. They are numbered from 0, and named "a" to "e".
const Sites = 5

// Site returns the site whose coordinators are the home of the payment with this id. Any
// site takes any payment, but that one settles it soonest.
func (id ID) Site() int { return int(binary.BigEndian.Uint16(id[:])) % Sites }

// Steer raises the nonce until the payment's id has the given [ID.Site], which takes five
// tries on average, and returns its ref. Call it last before signing.
func (p *Payment) Steer(site int) Ref {
	if site < 0 || site >= Sites {
		panic("money: no such site")
	}
	var root [32]byte
	message, nonceAt := make([]byte, 0, usualBodyBytes), len(bodyDomain)
	if p.Format == Format3 {
		p.withTree(func(t *tree) { root = t.root() })
		message, nonceAt = p.appendHead(message), len(headDomain)+len(p.Secret)
	} else {
		message = p.appendBody(append(message, bodyDomain...))
	}
	for ; ; p.Nonce++ {
		binary.BigEndian.PutUint64(message[nonceAt:], p.Nonce)
		ref := Ref{p.Expiry, sha256.Sum256(message)}
		if p.Format == Format3 {
			ref.Digest = hashPair(treeDomain, ref.Digest, root)
		}
		if ref.ID(p.Network).Site() == site {
			return ref
		}
	}
}
