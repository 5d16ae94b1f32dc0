package money

import (
	"errors"
	"fmt"
)

// A Reason is the rule that an invalid payment breaks.
type Reason uint8

// The reasons for which a payment is invalid.
const (
	Malformed         Reason = iota + 1 // not the canonical bytes of any payment
	WrongVersion                        // no [Format]
	WrongNetwork                        // made for another cluster
	TooLarge                            // too many bytes, inputs, outputs or signatures
	NoInputs                            // a payment must spend something, or it could be replayed
	RepeatedInput                       // one coin is spent twice
	BadValue                            // a value or amount is zero or too large, or a sum overflows
	Unbalanced                          // inputs and minted differ from outputs and redeemed
	BadAuthority                        // an order does not pass on the authority coin of the issuer to whom its lineage leads
	MissingSignature                    // an owner, or the issuer, has not signed
	UnneededSignature                   // a signature by a key that has no say in the payment
	BadSignature                        // a signature does not verify
	UnknownKeyVersion                   // a coin names a key that a validator lacks; providers are told to try again, since it may come in
	BadExpiry                           // the expiry is outside the bounds of a clause that the payment relies on
)

var reasonNames = [...]string{
	"valid", "malformed", "wrong version", "wrong network", "too large", "no inputs", "repeated input", "bad value",
	"unbalanced", "bad authority", "missing signature", "unneeded signature", "bad signature", "unknown key version", "bad expiry",
}

func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		return fmt.Sprintf("reason %d", uint8(r))
	}
	return reasonNames[r]
}

// An Error says why some bytes are not a valid payment. It says nothing of the
// payment's id: a copy with other signatures may yet be valid.
type Error struct {
	Reason Reason
	Detail string
}

func (e *Error) Error() string { return e.Reason.String() + ": " + e.Detail }

// ReasonOf returns the reason in err, or 0 if err holds no [*Error].
func ReasonOf(err error) Reason {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return 0
}

func invalid(reason Reason, format string, args ...any) error {
	return &Error{reason, fmt.Sprintf(format, args...)}
}
