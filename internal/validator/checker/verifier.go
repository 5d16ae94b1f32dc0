package checker

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/validator/verify"
)

// VerifierOf returns the verifier that judges payments as a validator does.
func VerifierOf(v *verify.Checker) Verifier {
	return func(payments, hints [][]byte, groupSize int) ([]protocol.Swap, []bool) {
		passed, lacksKey := make([]bool, len(payments)), false
		v.AddAll(payments, func(i int, r *verify.Reduced) bool {
			if passed[i] = r.Err == nil; i < len(hints) {
				r.Hints = hints[i]
			}
			lacksKey = lacksKey || r.LacksKey()
			return true
		})
		swaps, signed := v.Verify(groupSize)
		if lacksKey {
			return nil, nil
		}
		for i := range passed {
			if passed[i] {
				passed[i], signed = signed[0], signed[1:]
			}
		}
		return swaps, passed
	}
}
