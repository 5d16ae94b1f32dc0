package protocol

// Balances reports whether the tally's value is what was minted and not redeemed. The one coin that
// adds nothing to it, the issuer's authority, is counted instead.
func (t Tally) Balances(minted, redeemed Sum) bool {
	return t.Value == minted.Minus(redeemed) && t.Worthless == 1 && t.Unreadable == 0
}
