package main

import "testing"

// restoredAlone may take back what was said from second 150 to 160. The new cluster's clock starts at 180.
func restoredAlone() *Record {
	r := honest()
	r.Plans = []string{"restore-alone"}
	r.Restores = []Restore{{With: "backup-alone", Forgets: 150 * second, Ended: 160 * second, Resumed: 170 * second, Lost: LostSpan{145, 180}, StartsBy: 182}}
	hear(r, winner, 165, settled)
	send(r, Payment{Class: untimed}, 180, settled)
	return r
}

func spendOf(coins ...CoinRef) Payment { return Payment{Class: ordinary, Inputs: coins, Outputs: 1} }

// sendAndLose adds a payment that the old cluster answers in one way, and the new one calls lost.
func sendAndLose(r *Record, p Payment, at Moment, reason string) int32 {
	n := send(r, p, at, reason)
	hear(r, n, 165, lostInRestore)
	return n
}

func TestOnlyTheExpiriesOfARestoresSpanAreCalledLost(t *testing.T) {
	var late int32
	sentLate := func() *Record {
		r := restoredAlone()
		late = send(r, Payment{Class: justLate}, 172, lostInRestore)
		r.Payments[late].SignedExpiry = 179
		return r
	}
	catches(t, sentLate, []lie{
		{"an expiry after the span is called lost", 25, func(r *Record) { r.Payments[late].SignedExpiry = 180 }},
		{"an expiry before the span is called lost", 25, func(r *Record) { r.Payments[late].SignedExpiry = 144 }},
		{"an expiry in the span is called expired", 25, func(r *Record) { r.Answers[len(r.Answers)-1].Reason = expired }},
		{"the span reaches into the new cluster's time", 25, func(r *Record) { r.Restores[0].Lost.Before = 183 }},
		{"the span reaches far back", 25, func(r *Record) {
			r.Restores[0].Lost.From = 0
			hear(r, loser, 165, lostInRestore)
		}},
	})
}

func TestALookUpInARestoresLastSecondsEndsDoubt(t *testing.T) {
	readLate := func() *Record {
		r := restoredAlone()
		send(r, Payment{Class: abandoned, Inputs: []CoinRef{{copied, 0}}}, 148, settled)
		read(r, 151, CoinRef{copied, 0}, false)
		return r
	}
	catches(t, readLate, []lie{{"the coin is never read", 9, func(r *Record) { r.Reads = r.Reads[:len(r.Reads)-1] }}})
}

func TestAWrongAnswerIsCaughtThoughARestoreTakesItBack(t *testing.T) {
	var lost, unanswered int32
	coin, inDoubt, untouched := CoinRef{copied, 0}, CoinRef{winner, 0}, CoinRef{winner, 1}
	lastSeconds := func() *Record {
		r := restoredAlone()
		lost = sendAndLose(r, spendOf(coin), 152, settled)
		// Two payments take effect unanswered. One shows only by its input, and the other by its output.
		unanswered = sendAndLose(r, spendOf(inDoubt), 153, "UNAVAILABLE")
		read(r, 155, inDoubt, false)
		sendAndLose(r, spendOf(inDoubt), 155, inputAbsent)
		parent := sendAndLose(r, spendOf(CoinRef{afterOutage, 0}), 153, "UNAVAILABLE")
		sendAndLose(r, spendOf(CoinRef{parent, 0}), 155, settled)
		return r
	}
	catches(t, lastSeconds, []lie{
		{"two lost payments spend one coin", 25, func(r *Record) { sendAndLose(r, spendOf(coin), 156, settled) }},
		{"a lost payment spends a coin that was spent long before", 25, func(r *Record) { sendAndLose(r, spendOf(CoinRef{theMint, 1}), 156, settled) }},
		{"the restore keeps an unanswered rival of a confirmed payment", 25, func(r *Record) { hear(r, send(r, spendOf(coin), 156, "UNAVAILABLE"), 165, settled) }},
		{"an unanswered rival of a confirmed payment leaves an output", 25, func(r *Record) {
			read(r, 158, CoinRef{sendAndLose(r, spendOf(coin), 156, "UNAVAILABLE"), 0}, true)
		}},
		{"a lost payment spends a coin that was never made", 25, func(r *Record) { sendAndLose(r, spendOf(CoinRef{neverMade, 0}), 156, settled) }},
		{"a forgery is confirmed", 25, func(r *Record) { sendAndLose(r, Payment{Class: invalid}, 156, settled) }},
		{"a payment is both confirmed and rejected", 25, func(r *Record) { hear(r, lost, 156, inputAbsent) }},
		{"a spent coin is found", 25, func(r *Record) { read(r, 156, coin, true) }},
		{"an unspent coin is missing", 25, func(r *Record) { read(r, 156, untouched, false) }},
		{"a payment is rejected without cause", 25, func(r *Record) { sendAndLose(r, spendOf(untouched), 156, inputAbsent) }},
		{"an unanswered payment's input outlasts its output", 25, func(r *Record) {
			read(r, 157, CoinRef{unanswered, 0}, true)
			read(r, 158, inDoubt, true)
		}},
		{"an audit does not balance", 25, func(r *Record) {
			r.Audits = append(r.Audits, Audit{true, "96", "105", "10", "8", 155 * second, 156 * second})
		}},
	})
}
