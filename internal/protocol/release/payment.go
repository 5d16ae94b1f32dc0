package release

// firstLaterPaymentFormat is the lowest first byte of a payment that a level can bring in. Format 1 is of the base level, and 0 and 2 are invalid for good.
const firstLaterPaymentFormat = 3

// paymentFormats gives each later format of payments its level. A new rule of validity takes a new format.
var paymentFormats = map[byte]Level{3: Stamps}

// LacksFormatOf reports whether a payment is in a format that a higher level may have, even one that this program does not know.
// Such a payment must not be called invalid, since that answer is final.
func (l Level) LacksFormatOf(payment []byte) bool {
	if len(payment) == 0 || payment[0] < firstLaterPaymentFormat {
		return false
	}
	since, known := paymentFormats[payment[0]]
	return !known || since > l
}
