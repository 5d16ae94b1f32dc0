package ed25519x8

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/lab/seed"
)

const maxLimb = 1<<51 + 1<<17

var (
	bigP = new(big.Int).Sub(power(255), big.NewInt(19))
	bigL = order.big()
)

func power(n uint) *big.Int         { return new(big.Int).Lsh(big.NewInt(1), n) }
func plus(a, b *big.Int) *big.Int   { return new(big.Int).Add(a, b) }
func minus(a, b *big.Int) *big.Int  { return new(big.Int).Sub(a, b) }
func times(a, b *big.Int) *big.Int  { return new(big.Int).Mul(a, b) }
func modulo(a, m *big.Int) *big.Int { return new(big.Int).Mod(a, m) }

func littleEndian(n *big.Int) (b [32]byte) {
	slices.Reverse(n.FillBytes(b[:]))
	return b
}

func wideOfBig(n *big.Int) wide {
	b := littleEndian(modulo(n, power(256)))
	return wideOf(&b)
}

func (a wide) big() *big.Int {
	var b [32]byte
	a.put(&b)
	slices.Reverse(b[:])
	return new(big.Int).SetBytes(b[:])
}

func (e *element) big(lane int) *big.Int {
	n := new(big.Int)
	for i := range e {
		n.Add(n, times(new(big.Int).SetUint64(e[i][lane]), power(51*uint(i))))
	}
	return n.Mod(n, bigP)
}

// A source makes test inputs.
type source struct{ *rand.Rand }

func start(t testing.TB) source {
	if !Supported() {
		t.Skip("this processor has no AVX2")
	}
	n := seed.Next()
	t.Logf("%s=%d", seed.Variable, n)
	return source{rand.New(rand.NewPCG(n, 0))}
}

func (s source) oneOf(words ...uint64) uint64 { return words[s.IntN(len(words))] }

func (s source) wide() wide { return wide{s.Uint64(), s.Uint64(), s.Uint64(), s.Uint64()} }

func (s source) bytes() (b [32]byte) {
	s.wide().put(&b)
	return b
}

func (s source) extremeWide() wide {
	if s.IntN(4) == 0 {
		return wideOfBig(plus(times(bigL, big.NewInt(s.Int64N(16))), big.NewInt(s.Int64N(3)-1)))
	}
	word := func() uint64 {
		return s.oneOf(0, 1<<64-1, 1<<64-1, 1<<s.IntN(64), 1<<s.IntN(64)-1, s.Uint64())
	}
	return wide{word(), word(), word(), word()}
}

// extremeElement has the largest limbs in its first lane, and a number close to p in its second.
func (s source) extremeElement() (e element) {
	for i := range e {
		for lane := range Lanes {
			e[i][lane] = s.oneOf(0, 1, low51-19, low51-18, low51-1, low51, low51+1, maxLimb, s.Uint64N(maxLimb))
		}
		e[i][0], e[i][1] = maxLimb, low51
	}
	e[0][1] -= s.Uint64N(24)
	return e
}

func expect(t *testing.T, what string, got *element, lane int, want *big.Int) {
	t.Helper()
	for i := range got {
		if got[i][lane] > maxLimb {
			t.Fatalf("%s: limb %d is %#x", what, i, got[i][lane])
		}
	}
	if got.big(lane).Cmp(modulo(want, bigP)) != 0 {
		t.Fatalf("%s: got %x, want %x", what, got.big(lane), modulo(want, bigP))
	}
}

func TestFieldArithmeticAtTheExtremes(t *testing.T) {
	s := start(t)
	for range 2000 {
		in, lanes := pair{s.extremeElement(), s.extremeElement()}, mask(s.Uint32())
		var sum, difference, product, chosen element
		var squares pair
		add(&sum, &in[0], &in[1])
		sub(&difference, &in[0], &in[1])
		mul(&product, &in[0], &in[1])
		choose(&chosen, &in[0], &in[1], lanes)
		squareBoth(&squares, &in)
		zero, odd := in[0].inspect()
		for lane := range Lanes {
			a, b := in[0].big(lane), in[1].big(lane)
			expect(t, "sum", &sum, lane, plus(a, b))
			expect(t, "difference", &difference, lane, minus(a, b))
			expect(t, "product", &product, lane, times(a, b))
			expect(t, "choice", &chosen, lane, in[^lanes>>lane&1].big(lane))
			expect(t, "first square", &squares[0], lane, times(a, a))
			expect(t, "second square", &squares[1], lane, times(b, b))
			if (zero>>lane&1 == 1) != (a.Sign() == 0) || uint(odd>>lane&1) != a.Bit(0) {
				t.Fatalf("%x is in lane %d, the zero lanes are %08b and the odd ones %08b", a, lane, zero, odd)
			}
		}
	}
}

func TestScalarArithmeticAtTheExtremes(t *testing.T) {
	s := start(t)
	for range 5000 {
		var a, b, c, out wides
		for lane := range Lanes {
			a.set(lane, s.extremeWide())
			b.set(lane, s.extremeWide())
			c.set(lane, s.extremeWide())
		}
		mulAddScalars(&out, &a, &b, &c)
		for lane := range Lanes {
			got, want := out.get(lane).big(), modulo(plus(times(a.get(lane).big(), b.get(lane).big()), c.get(lane).big()), bigL)
			if modulo(got, bigL).Cmp(want) != 0 || got.BitLen() > 254 || want.Sign() == 0 && got.Cmp(bigL) != 0 {
				t.Fatalf("got %x, want %x", got, want)
			}
		}
	}
}

func TestHashIsSHA512(t *testing.T) {
	s, v := start(t), new(Verifier)
	for range 1000 {
		var claims [Lanes]Claim
		for lane := range claims {
			claims[lane] = claimOf(s.bytes(), s.bytes(), s.bytes(), s.bytes())
		}
		v.load(claims[:])
		hash(&v.digest, &v.hashed)
		for lane, c := range claims {
			want := sha512.Sum512(slices.Concat(c.Signature[:32], c.Key[:], c.Message[:]))
			if v.digest[0].get(lane) != wideOf((*[32]byte)(want[:])) || v.digest[1].get(lane) != wideOf((*[32]byte)(want[32:])) {
				t.Fatalf("the hash of %x is wrong", c)
			}
		}
	}
}

// awkwardScalar is one whose continued fraction has a huge term, or only small ones. No random hash would give it.
func (s source) awkwardScalar() *big.Int {
	small := func() *big.Int { return plus(modulo(s.wide().big(), power(s.UintN(200))), big.NewInt(1)) }
	switch s.IntN(4) {
	case 0:
		return modulo(s.extremeWide().big(), bigL)
	case 1:
		return modulo(new(big.Int).Sqrt(times(big.NewInt(s.Int64N(8)), times(bigL, bigL))), bigL)
	case 2:
		return modulo(plus(power(s.UintN(253)), big.NewInt(s.Int64N(3)-1)), bigL)
	}
	return modulo(times(minus(small(), small()), new(big.Int).ModInverse(small(), bigL)), bigL)
}

func (f *fraction) expect(t *testing.T, k *wides, negative mask) {
	t.Helper()
	for lane := range Lanes {
		r, d := f.r.get(lane).big(), f.t.get(lane).big()
		if negative>>lane&1 == 1 {
			r.Neg(r)
		}
		if modulo(minus(times(d, k.get(lane).big()), r), bigL).Sign() != 0 || modulo(d, bigL).Sign() == 0 || max(r.BitLen(), d.BitLen()) > 254 {
			t.Fatalf("%x is not %x/%x", k.get(lane).big(), r, d)
		}
	}
}

func TestFractionsAreNearlyAlwaysHalfAsLong(t *testing.T) {
	const rounds = 5000
	s, long := start(t), 0
	for range rounds {
		var f fraction
		var k wides
		for lane := range Lanes {
			k.set(lane, s.wide())
		}
		mulAddScalars(&k, &k, &k, zeros)
		f.expect(t, &k, f.find(&k))
		for lane := range Lanes {
			if max(f.r.get(lane).big().BitLen(), f.t.get(lane).big().BitLen()) > 127 {
				long++
			}
		}
	}
	if t.Logf("%d of %d are long", long, rounds*Lanes); long > rounds*Lanes/100 {
		t.Fail()
	}
}

func TestAWrongSearchDoesNoHarm(t *testing.T) {
	s := start(t)
	k := modulo(s.wide().big(), bigL)
	for _, c := range [][2]wide{
		{{}, {}},
		{{}, order},
		{{w0: 1}, {w0: 1}},
		{wideOfBig(plus(k, times(bigL, big.NewInt(6)))), {w0: 1}},
		{wideOfBig(minus(k, times(bigL, big.NewInt(7)))), {w0: 1}},
		{s.wide(), s.wide()},
	} {
		r, d := *widesOf(c[0]), *widesOf(c[1])
		f, ks := fraction{rs: [2]wides{r, r}, ts: [2]wides{d, d}}, widesOf(wideOfBig(k))
		f.expect(t, ks, f.accept(ks))
	}
}

func TestOnlyTheIdentityIsTheIdentity(t *testing.T) {
	start(t)
	var minusOne element
	sub(&minusOne, zero, one)
	for name, p := range map[string]point{
		"wiped memory":         {},
		"x is 0/0":             {f: *one, h: *one},
		"y is 0/0":             {g: *one},
		"the point of order 2": {f: *one, g: *one, h: minusOne},
		"x is 1":               {*one, *one, *one, *one},
	} {
		if p.isIdentity() != 0 {
			t.Errorf("%s passes", name)
		}
	}
}

// BenchmarkKernels reports the time for eight lanes.
func BenchmarkKernels(b *testing.B) {
	start(b)
	e := new(Equation) // on the heap, which is aligned
	rows := rowsOf((*[Lanes]row)(e.rows[:]))
	for _, k := range []struct {
		name string
		run  func()
	}{
		{"four powers", func() { raise(&e.readers[0].decoder.ladder, &e.readers[1].decoder.ladder) }},
		{"addAffineRows", func() { addAffineRows(&e.running, &rows, 0) }},
		{"double", func() { double(&e.running) }},
	} {
		b.Run(k.name, func(b *testing.B) {
			for b.Loop() {
				k.run()
			}
		})
	}
}
