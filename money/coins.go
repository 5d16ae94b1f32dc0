package money

// DecodeCoins reads up to so many coins that [Coin.Append] has written end to end. Its error is an [*Error].
func DecodeCoins(raw []byte, most int) ([]Coin, error) {
	const shortestBytes = 76 // with an owner of one key
	coins, r := make([]Coin, 0, min(len(raw)/shortestBytes, most)), reader{rest: raw}
	for len(r.rest) > 0 && r.err == nil {
		if len(coins) == most {
			return nil, invalid(TooLarge, "there are more than %d coins", most)
		}
		coins = append(coins, Coin{})
		c := &coins[len(coins)-1]
		if r.coin(c); r.err == nil && c.Value > MaxValue {
			return nil, invalid(BadValue, "coin %d is worth more than %d", len(coins)-1, uint64(MaxValue))
		}
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	return coins, nil
}
