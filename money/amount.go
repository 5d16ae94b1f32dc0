package money

import (
	"encoding/json"
	"strconv"
)

// maxJSONNumber is the end of the run of whole numbers that JavaScript reads exactly.
const maxJSONNumber = 1 << 53

// A JSONAmount is an amount in decimal digits, of any size. In JSON it is
// a number up to 2^53, and a string above that, so that no reader rounds it.
type JSONAmount string

// JSONAmountOf returns an amount of minor units as a [JSONAmount].
func JSONAmountOf(units uint64) JSONAmount { return JSONAmount(strconv.FormatUint(units, 10)) }

// MarshalJSON writes the amount as a number or a string.
func (a JSONAmount) MarshalJSON() ([]byte, error) {
	if units, err := strconv.ParseUint(string(a), 10, 64); err == nil && units <= maxJSONNumber {
		return json.Marshal(units)
	}
	return json.Marshal(string(a))
}
