package wallet

import (
	"encoding/binary"
	"errors"
	"time"

	"kestrel.example/kestrel/client"
	"kestrel.example/kestrel/money"
)

const tokenPrefix = "kesv1"

// A Token stands for a reservation, which is a coin with two clauses: the merchant may spend it
// up to a deadline, and the payer from then on. It gives nobody else the power to spend.
type Token struct {
	receipt         Receipt
	condition       money.Condition
	merchant, payer money.Clause
}

// newToken fails unless the condition is the coin's, and has just those two clauses.
func newToken(r Receipt, condition money.Condition) (Token, bool) {
	clauses := condition.Clauses()
	if r.Coin.Owner != condition.Owner() || len(clauses) != 2 {
		return Token{}, false
	}
	t := Token{r, condition, clauses[0], clauses[1]}
	return t, t.merchant.MinExpiry == 0 && t.merchant.MaxExpiry > 0 && t.payer.MaxExpiry == 0 && r.Coin.Value > 0
}

// Token returns what to hand the merchant, if the payment is a reservation.
func (p Payment) Token() (Token, bool) {
	if p.Reserves == (money.Condition{}) {
		return Token{}, false
	}
	r, _ := p.Receipt()
	return newToken(r, p.Reserves)
}

// Amount returns the most that the merchant can capture.
func (t Token) Amount() uint64 { return t.receipt.Coin.Value }

// Merchant returns the address for which the money is reserved.
func (t Token) Merchant() money.Owner { return t.merchant.Owner }

// Until returns the deadline, by the cluster's clock.
func (t Token) Until() time.Time { return time.Unix(t.merchant.MaxExpiry, 0).UTC() }

// String returns the token as one word.
func (t Token) String() string {
	condition := t.condition.Append(nil)
	return checkedWord(tokenPrefix, t.receipt.append(append(binary.BigEndian.AppendUint16(nil, uint16(len(condition))), condition...)))
}

// ParseToken is the inverse of [Token.String]. It ignores all that [CleanWord] drops.
func ParseToken(text string) (Token, error) {
	if raw := parseCheckedWord(tokenPrefix, CleanWord(text)); len(raw) > 2 {
		end := min(2+int(binary.BigEndian.Uint16(raw)), len(raw))
		condition, _ := money.DecodeCondition(raw[2:end])
		r, _ := decodeReceipt(raw[end:])
		if t, ok := newToken(r, condition); ok {
			return t, nil
		}
	}
	return Token{}, errNotAWord("the token of a reservation", tokenPrefix)
}

// check fails for a token of another network, or one whose payer could be admitted before the deadline.
func (t Token) check(info client.Info) error {
	if t.receipt.Ref.ID(info.Network) != t.receipt.Coin.Payment {
		return invalid(errors.New("the token is for another network, or has been altered: ask the payer for it again"))
	}
	if t.payer.MinExpiry-t.merchant.MaxExpiry != windowSeconds(info) {
		return invalid(errors.New("the token's payer can take the money back at another time than its deadline: do not rely on it"))
	}
	return nil
}

func windowSeconds(info client.Info) int64 { return int64(info.AdmissionWindow / time.Second) }

// captureStep is the time between the expiries that a capture may have, so that one of them is always well inside the window.
func captureStep(info client.Info) int64 { return max(windowSeconds(info)/4, 1) }

// captureExpiry returns the latest expiry, up to some time, that a capture may have. They are counted back from the deadline.
func (t Token) captureExpiry(info client.Info, latest int64) int64 {
	step := captureStep(info)
	return t.merchant.MaxExpiry - (max(t.merchant.MaxExpiry-latest, 0)+step-1)/step*step
}

// capture returns the payment by which the merchant takes an amount, and gives the rest back in its first output.
// Nothing in it is random, so a payer who gets no receipt can find that coin from the amount.
func (t Token) capture(network money.Network, amount uint64, expiry int64) money.Payment {
	p := t.spending(0, money.Payment{Network: network, Expiry: expiry, Secret: t.condition.Salt()})
	for _, o := range []money.Output{{Owner: t.payer.Owner, Value: t.Amount() - amount}, {Owner: t.merchant.Owner, Value: amount}} {
		if o.KeyVersion = t.receipt.Coin.KeyVersion; o.Value > 0 {
			p.Outputs = append(p.Outputs, o)
		}
	}
	return p
}

// spending gives a payment the reserved coin as its input, by one of its clauses.
func (t Token) spending(clause uint8, p money.Payment) money.Payment {
	p.Format, p.Inputs, p.Consents = money.Format3, []money.Coin{t.receipt.Coin}, []money.Consent{{Condition: t.condition, Clause: clause}}
	return p
}

// SpendsReservation returns what a capture, a release or a reclaim takes for its own wallet, and says which it is.
func (p Payment) SpendsReservation() (_ LineKind, amount uint64, spends bool) {
	number, clause, used := clauseUsed(p.Payment)
	if !used {
		return "", 0, false
	}
	return []LineKind{LineCaptured, LineReclaimed}[min(number, 1)], valueOf(outputsTo(p.Payment, clause.Owner)), true
}

// clauseUsed returns the clause by which a payment spends a reservation, if it does.
func clauseUsed(p money.Payment) (number uint8, _ money.Clause, used bool) {
	for _, c := range p.Consents {
		if clauses := c.Condition.Clauses(); int(c.Clause) < len(clauses) {
			return c.Clause, clauses[c.Clause], true
		}
	}
	return 0, money.Clause{}, false
}
