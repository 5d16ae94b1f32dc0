package ed25519x8

// An element is a number modulo p = 2^255 - 19 in each lane. Limb i weighs 2^(51i).
// No limb may exceed 2^51 + 2^17. The kernels keep to that, and so does set, which is the only other writer.
type element [5][Lanes]uint64

type pair [2]element

// A mask has a bit for each lane.
type mask uint8

const (
	allLanes mask = 1<<Lanes - 1
	low51         = 1<<51 - 1
)

// maskIf returns the mask of one lane, or of none.
func maskIf(set bool, lane int) (m mask) {
	if set {
		m = 1
	}
	return m << lane
}

// set gives one lane the low 255 bits of n, which need not be below p.
func (e *element) set(lane int, n wide) {
	e[0][lane] = n.w0 & low51
	e[1][lane] = (n.w0>>51 | n.w1<<13) & low51
	e[2][lane] = (n.w1>>38 | n.w2<<26) & low51
	e[3][lane] = (n.w2>>25 | n.w3<<39) & low51
	e[4][lane] = n.w3 >> 12 & low51
}

func everyLane(n wide) *element {
	e := new(element)
	for lane := range Lanes {
		e.set(lane, n)
	}
	return e
}

var (
	zero           = everyLane(wide{})
	one            = everyLane(wide{w0: 1})
	curveD         = everyLane(wide{0x75eb4dca135978a3, 0x00700a4d4141d8ab, 0x8cc740797779e898, 0x52036cee2b6ffe73})
	rootOfMinusOne = everyLane(wide{0xc4ee1b274a0ea0b0, 0x2f431806ad2fe478, 0x2b4d00993dfbd7a7, 0x2b8324804fc1df0b})
)

// get returns one lane's number, reduced below p.
func (e *element) get(lane int) wide {
	l0, l1, l2, l3, l4 := e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]
	// The number is below 2p. It is p or more just if adding 19 carries into bit 255,
	// and then p is subtracted by adding 19 and dropping that bit.
	l0 += 19 * ((((((l0+19)>>51+l1)>>51+l2)>>51+l3)>>51 + l4) >> 51)
	l1 += l0 >> 51
	l2 += l1 >> 51
	l3 += l2 >> 51
	l4 += l3 >> 51
	l0, l1, l2, l3, l4 = l0&low51, l1&low51, l2&low51, l3&low51, l4&low51
	return wide{l0 | l1<<51, l1>>13 | l2<<38, l2>>26 | l3<<25, l3>>39 | l4<<12}
}

// inspect returns the lanes that are zero, and those that are odd, once they are reduced below p.
func (e *element) inspect() (zero, odd mask) {
	for lane := range Lanes {
		n := e.get(lane)
		zero |= maskIf(n.w0|n.w1|n.w2|n.w3 == 0, lane)
		odd |= maskIf(n.w0&1 == 1, lane)
	}
	return zero, odd
}

func (e *element) isZero() mask {
	zero, _ := e.inspect()
	return zero
}

func (out *pair) mul(a, b *pair) {
	mul(&out[0], &a[0], &b[0])
	mul(&out[1], &a[1], &b[1])
}

// A ladder is a pair, the room to work in, and then that pair to the power (p-5)/8.
type ladder [5]pair

// The places in a ladder.
const (
	base = iota
	tempS
	tempT
	tempU
	raised
)

// powerSteps each set out to a^(2^n) * b. In binary, the exponent that they reach is 250 ones, a zero and a one.
var powerSteps = [...]struct{ out, a, n, b int }{
	{tempS, base, 1, base},     // 2 ones
	{tempT, tempS, 2, tempS},   // 4
	{tempS, tempT, 1, base},    // 5
	{tempT, tempS, 5, tempS},   // 10
	{tempU, tempT, 10, tempT},  // 20
	{tempT, tempU, 5, tempS},   // 25
	{tempS, tempT, 25, tempT},  // 50
	{tempU, tempS, 50, tempS},  // 100
	{tempS, tempU, 25, tempT},  // 125
	{tempT, tempS, 125, tempS}, // 250
	{raised, tempT, 2, base},
}

// raise climbs some ladders. Each square waits for the one before it, so two ladders take under one and a half times as long as one.
func raise(ladders ...*ladder) {
	for _, step := range &powerSteps {
		from := step.a
		for range step.n {
			for _, p := range ladders {
				squareBoth(&p[step.out], &p[from])
			}
			from = step.out
		}
		for _, p := range ladders {
			p[step.out].mul(&p[step.out], &p[step.b])
		}
	}
}
