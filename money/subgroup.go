package money

import (
	"encoding/hex"

	"filippo.io/edwards25519/field"
)

var (
	fieldOne = new(field.Element).One()
	// montgomeryA gives the curve the form v² = u(u² + Au + 1), where u = (1+y)/(1-y).
	montgomeryA = new(field.Element).Mult32(fieldOne, 486662)
	// tangentSlope is that of a line through (A+2, 0) which touches Y² = X(X-A-2)(X-A+2) at a point of order 4.
	tangentSlope = func() *field.Element {
		raw, _ := hex.DecodeString("1344889cef48a2e963934a28c7115a63efa6f4d77aa71fc2afc2a9f997f4e46b")
		slope, _ := new(field.Element).SetBytes(raw)
		return slope
	}()
)

// hasPrimeOrder reports whether k is a point of the curve's large prime order. It takes
// three powers in the field, which is a quarter of the work of multiplying the point by that order.
//
// The curve's group is cyclic, of eight times that order, so the points wanted are the multiples of 8. A point is a multiple of 2 if u is
// a square. It is then the image of a point (X, Y) of the curve named at [tangentSlope], and is a multiple of 8 if the Tate pairing
// of (X, Y) with that point of order 4 is 1. See Pornin (eprint 2022/1164) and Koshelev (eprint 2022/037) for these two steps.
func (k PublicKey) hasPrimeOrder() bool {
	var y, above, below, rootOfU, u, rootOfRest, x, pairing, power field.Element
	y.SetBytes(k[:])
	_, isEven := rootOfU.SqrtRatio(above.Add(fieldOne, &y), below.Subtract(fieldOne, &y)) // 0 for the neutral point
	u.Square(&rootOfU)
	above.Add(&u, montgomeryA).Multiply(&above, &u).Add(&above, fieldOne)
	_, isOnCurve := rootOfRest.SqrtRatio(&above, fieldOne)

	x.Add(&u, &rootOfRest).Subtract(&x, fieldOne).Add(&x, &x)                                                                // X-A-2
	y.Add(&x, montgomeryA).Add(&y, fieldOne).Add(&y, fieldOne).Multiply(&y, &rootOfU).Add(&y, &y)                            // Y
	pairing.Multiply(tangentSlope, &x).Subtract(&y, &pairing).Multiply(&pairing, &x).Square(&pairing).Multiply(&pairing, &x) // the tangent² x³
	power.Pow22523(&pairing).Square(&power).Multiply(&power, &pairing)                                                       // to the power of (p-1)/4
	return isEven&isOnCurve&power.Equal(fieldOne) == 1
}
