package money

import "encoding/binary"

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
	for body := p.appendBody(make([]byte, 0, usualBodyBytes)); ; p.Nonce++ {
		binary.BigEndian.PutUint64(body, p.Nonce)
		if ref := (Ref{p.Expiry, hashOf(bodyDomain, body)}); ref.ID(p.Network).Site() == site {
			return ref
		}
	}
}
