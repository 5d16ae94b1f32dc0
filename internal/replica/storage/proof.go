package storage

import "slices"

// FirstIncarnation is the one that a log names for an identity until it has a nonce for it. Random incarnations are odd.
const FirstIncarnation = 2

// maxClaims bounds [Proof.Claims]. Each boot adds one until a nonce commits. The oldest makes way, which can cost only the proof.
const maxClaims = 16

// A Proof is a replica's right to count as one of three. Its anchor keeps it, and package rejoin has the rules.
type Proof struct {
	// Incarnation is a random name, which lasts while the machine runs and the log forgets nothing. Zero calls for a new one.
	Incarnation uint64
	// Since is the position of the nonce by which the replica counts, or zero if it has none. Named is that nonce's incarnation.
	Since Position
	Named uint64
	// Claims are the incarnations whose nonces it may adopt though they are not committed, newest first.
	Claims [maxClaims]uint64
	// Rebooted says that the proof is from before this boot, and is not yet to be used.
	Rebooted bool
	// Vouched says that an operator has vouched for the directory while its replica was stopped.
	Vouched bool
	// ByWord says that it rests on the operator's word, so there may be earlier incarnations that it does not know.
	ByWord bool
	// Barred says that there is evidence against the log, whose records the anchor must therefore not name.
	Barred bool
}

// ClaimsAll reports whether a later nonce that the proof does not claim must be that of another copy of the directory.
func (p *Proof) ClaimsAll() bool { return !p.ByWord && p.Claims[maxClaims-1] == 0 }

// Claim adds an incarnation to the claims.
func (p *Proof) Claim(incarnation uint64) {
	if incarnation == 0 {
		return
	}
	others := slices.DeleteFunc(slices.Clone(p.Claims[:]), func(claimed uint64) bool { return claimed == incarnation })
	p.Claims[0] = incarnation
	copy(p.Claims[1:], others)
}
