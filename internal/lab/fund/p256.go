package fund

import (
	"crypto/ecdh"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"math/big"
	"math/bits"

	"kestrel.example/kestrel/money"
)

// This file makes P-256 keys and signatures as keys.go makes those of Ed25519. No library exports the
// coordinates of a point, which a shared inversion needs. Nothing here takes constant time, since no key is secret.

// A residue is a number below a [modulus], in words of 64 bits, the lowest first.
type residue [4]uint64

func residueOf(b []byte) residue {
	be := binary.BigEndian
	return residue{be.Uint64(b[24:]), be.Uint64(b[16:]), be.Uint64(b[8:]), be.Uint64(b)}
}

func residueOfBig(n *big.Int) residue { return residueOf(n.FillBytes(make([]byte, 32))) }

func (a residue) bytes() (b [32]byte) {
	for i, word := range a {
		binary.BigEndian.PutUint64(b[24-8*i:], word)
	}
	return b
}

func (a residue) plus(b residue) (sum residue, carry uint64) {
	sum[0], carry = bits.Add64(a[0], b[0], 0)
	sum[1], carry = bits.Add64(a[1], b[1], carry)
	sum[2], carry = bits.Add64(a[2], b[2], carry)
	sum[3], carry = bits.Add64(a[3], b[3], carry)
	return sum, carry
}

func (a residue) minus(b residue) (difference residue, borrow uint64) {
	difference[0], borrow = bits.Sub64(a[0], b[0], 0)
	difference[1], borrow = bits.Sub64(a[1], b[1], borrow)
	difference[2], borrow = bits.Sub64(a[2], b[2], borrow)
	difference[3], borrow = bits.Sub64(a[3], b[3], borrow)
	return difference, borrow
}

// A modulus is a prime of 256 bits. A residue is "scaled" if it has been multiplied by 2^256, as in Montgomery's method.
type modulus struct {
	prime           *big.Int
	words, twoTo512 residue
	negativeInverse uint64 // of the prime, modulo 2^64
}

// The curve's coordinates are taken modulo one prime, and its scalars modulo another.
var coordinates, scalars = newModulus(elliptic.P256().Params().P), newModulus(elliptic.P256().Params().N)

func newModulus(prime *big.Int) *modulus {
	power := func(n uint) *big.Int { return new(big.Int).Lsh(big.NewInt(1), n) }
	inverse := new(big.Int).ModInverse(prime, power(64))
	return &modulus{prime, residueOfBig(prime), residueOfBig(new(big.Int).Mod(power(512), prime)), -inverse.Uint64()}
}

// reduce takes a number below twice the prime, with its 257th bit.
func (m *modulus) reduce(a residue, top uint64) residue {
	if less, borrow := a.minus(m.words); borrow <= top {
		return less
	}
	return a
}

func (m *modulus) add(a, b residue) residue { return m.reduce(a.plus(b)) }

func (m *modulus) subtract(a, b residue) residue {
	difference, borrow := a.minus(b)
	if borrow == 1 {
		difference, _ = difference.plus(m.words)
	}
	return difference
}

// multiplyAdd returns a×b + c + d.
func multiplyAdd(a, b, c, d uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	low, carry := bits.Add64(low, c, 0)
	high, _ = bits.Add64(high, 0, carry)
	low, carry = bits.Add64(low, d, 0)
	high, _ = bits.Add64(high, 0, carry)
	return high, low
}

// multiply returns a×b/2^256. So the product of two scaled residues is scaled, and that of a scaled and a plain one is plain.
func (m *modulus) multiply(a, b residue) residue {
	var t0, t1, t2, t3, t4, t5, carry uint64
	for _, word := range b {
		carry, t0 = multiplyAdd(a[0], word, t0, 0)
		carry, t1 = multiplyAdd(a[1], word, t1, carry)
		carry, t2 = multiplyAdd(a[2], word, t2, carry)
		carry, t3 = multiplyAdd(a[3], word, t3, carry)
		t4, t5 = bits.Add64(t4, carry, 0)
		times := t0 * m.negativeInverse // the prime, which clears the lowest word
		carry, _ = multiplyAdd(m.words[0], times, t0, 0)
		carry, t0 = multiplyAdd(m.words[1], times, t1, carry)
		carry, t1 = multiplyAdd(m.words[2], times, t2, carry)
		carry, t2 = multiplyAdd(m.words[3], times, t3, carry)
		t3, carry = bits.Add64(t4, carry, 0)
		t4 = t5 + carry
	}
	return m.reduce(residue{t0, t1, t2, t3}, t4)
}

func (m *modulus) scaled(plain residue) residue { return m.multiply(plain, m.twoTo512) }
func (m *modulus) plain(scaled residue) residue { return m.multiply(scaled, residue{1}) }

// invertAll inverts some scaled residues, none of them zero, with one inversion between them.
func (m *modulus) invertAll(all []residue) {
	var before [pointBatch]residue
	product := m.scaled(residue{1})
	for i := range all {
		before[i], product = product, m.multiply(product, all[i])
	}
	raw := m.plain(product).bytes()
	product = m.scaled(residueOfBig(new(big.Int).ModInverse(new(big.Int).SetBytes(raw[:]), m.prime)))
	for i := len(all) - 1; i >= 0; i-- {
		all[i], product = m.multiply(product, before[i]), m.multiply(product, all[i])
	}
}

// An affine is a point of the curve. Its coordinates are scaled.
type affine struct{ x, y residue }

func affineOf(secret residue) affine {
	raw := secret.bytes()
	key, err := ecdh.P256().NewPrivateKey(raw[:])
	if err != nil {
		panic(err) // the secret is zero, which a hash does not give
	}
	point := key.PublicKey().Bytes()
	return affine{coordinates.scaled(residueOf(point[1:])), coordinates.scaled(residueOf(point[33:]))}
}

// A p256Progression is a [progression] on P-256.
type p256Progression struct {
	first, scaledStep residue
	strides           [pointBatch]affine // the points of 1, 2, 3 and more steps
}

func newP256Progression(seed []byte) *p256Progression {
	wide := sha512.Sum512(append([]byte("p256"), seed...))
	p := &p256Progression{first: scalars.reduce(residueOf(wide[:]), 0), scaledStep: scalars.scaled(scalars.reduce(residueOf(wide[32:]), 0))}
	for i := range p.strides {
		p.strides[i] = affineOf(scalars.multiply(p.scaledStep, residue{uint64(i + 1)}))
	}
	return p
}

func (p *p256Progression) secret(n uint64) residue {
	return scalars.add(p.first, scalars.multiply(p.scaledStep, residue{n}))
}

// points compresses the points of up to [pointBatch] secrets, numbered from n.
func (p *p256Progression) points(n uint64, keys []money.P256Key) {
	f, base := coordinates, affineOf(scalars.subtract(p.secret(n), scalars.plain(p.scaledStep)))
	var inverseRuns [pointBatch]residue
	for i := range keys {
		inverseRuns[i] = f.subtract(p.strides[i].x, base.x)
	}
	f.invertAll(inverseRuns[:len(keys)])
	for i := range keys {
		slope := f.multiply(f.subtract(p.strides[i].y, base.y), inverseRuns[i])
		x := f.subtract(f.subtract(f.multiply(slope, slope), base.x), p.strides[i].x)
		y := f.subtract(f.multiply(slope, f.subtract(base.x, x)), base.y)
		keys[i][0] = 2 | byte(f.plain(y)[0]&1)
		*(*[32]byte)(keys[i][1:]) = f.plain(x).bytes()
	}
}

// conditionOf returns the condition that a phone's key meets. It does not search for a salt, as
// [money.P256Condition] would, since only payers' wallets need that.
func conditionOf(key *money.P256Key) money.Condition {
	const typeAt, p256Type = len(money.Secret{}), 1
	raw := [typeAt + 1 + len(key)]byte{typeAt: p256Type}
	copy(raw[typeAt+1:], key[:])
	condition, err := money.DecodeCondition(raw[:])
	if err != nil {
		panic(err)
	}
	return condition
}

// A p256Nonce is all of an ECDSA signature that depends on neither key nor message. Only r is plain.
type p256Nonce struct{ r, inverse, rOverNonce residue }

func (p *p256Progression) nonces(count int) []p256Nonce {
	nonces := make([]p256Nonce, 0, count)
	var points [pointBatch]money.P256Key
	var inverses [pointBatch]residue
	for from := 0; from < count; from += pointBatch {
		p.points(uint64(from), points[:])
		for i := range inverses {
			inverses[i] = scalars.scaled(p.secret(uint64(from + i)))
		}
		scalars.invertAll(inverses[:])
		for i, inverse := range inverses {
			r := scalars.reduce(residueOf(points[i][1:]), 0)
			nonces = append(nonces, p256Nonce{r, inverse, scalars.multiply(scalars.scaled(r), inverse)})
		}
	}
	return nonces
}

func (n *p256Nonce) sign(secret residue, id money.ID) (signature money.P256Signature) {
	digest := sha256.Sum256(id[:])
	s := scalars.add(scalars.multiply(n.inverse, scalars.reduce(residueOf(digest[:]), 0)), scalars.multiply(n.rOverNonce, secret))
	*(*[32]byte)(signature[:]), *(*[32]byte)(signature[32:]) = n.r.bytes(), s.bytes()
	return signature
}
