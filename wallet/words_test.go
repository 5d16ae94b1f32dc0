package wallet

import "kestrel.example/kestrel/money"

// CheckedWord lets a test give any bytes a good checksum.
var CheckedWord = checkedWord

// TokenText returns a token that no wallet may have made.
func TokenText(r Receipt, c money.Condition) string { return Token{receipt: r, condition: c}.String() }
