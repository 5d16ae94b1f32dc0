package api

import "strings"

// A Result is what the cluster says of a payment.
type Result struct {
	Reason Reason
	// Site is where the answer came from. It is empty if none came.
	Site string
}

// Answer returns confirmed, rejected, invalid or try again.
func (r Result) Answer() Answer { return r.Reason.Answer() }

// Confirmed reports whether the payment has settled.
func (r Result) Confirmed() bool { return r.Answer() == Answer_ANSWER_CONFIRMED }

// Final reports whether the same bytes will always get the same answer.
func (r Result) Final() bool {
	return r.Answer() >= Answer_ANSWER_CONFIRMED && r.Answer() <= Answer_ANSWER_INVALID
}

// Words returns the answer and the reason in plain words, such as "rejected" and "input absent".
func (r Result) Words() (answer, reason string) {
	return plainWords(r.Answer().String(), "ANSWER_"), plainWords(r.Reason.String(), "REASON_")
}

// String is like "confirmed", or "rejected (input absent)".
func (r Result) String() string {
	answer, reason := r.Words()
	if r.Confirmed() {
		return answer
	}
	return answer + " (" + reason + ")"
}

// WorthRetrying reports whether sending the payment again may get a better answer.
func (r Result) WorthRetrying() bool {
	return !r.Final() && r.Reason != Reason_REASON_TOO_OLD_TO_SAY
}

func plainWords(name, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(name, prefix), "_", " "))
}
