package gateway

import (
	"bytes"

	"kestrel.example/kestrel/money"
)

// hinted gives a submission the hints that came with it: for each payment in turn, a byte that counts them, and the hints.
// Nothing depends on them, so what does not fit is left out. No price counts them, so none is kept that is longer than its payment.
func (s *submission) hinted(hints []byte) *submission {
	for i := 0; i < len(s.payments) && len(hints) > 0; i++ {
		if s.hints == nil {
			s.hints = make([][]byte, len(s.payments))
		}
		end := min(1+int(hints[0])*money.HintBytes, len(hints))
		if end <= len(s.payments[i]) {
			s.hints[i] = bytes.Clone(hints[1:end])
		}
		hints = hints[end:]
	}
	return s
}

// takeHints returns one payment's, and lets go of them.
func (s *submission) takeHints(i int) (hints []byte) {
	if s.hints != nil {
		hints, s.hints[i] = s.hints[i], nil
	}
	return hints
}
