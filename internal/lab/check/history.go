// Package check judges a history, the record of what clients sent and got back,
// against the promises that Kestrel makes.
//
// The order of a history is the order of real time: a request is recorded before
// it leaves and an answer after it arrives. Every rule follows from that order
// alone, but for the two about expiry and doubt, which read the clock. The
// package imports nothing of the core, so that the two cannot share a mistake,
// and takes time and memory in proportion to the history.
//
// A [Recorder] makes the history, and hands it to a [Checker] or to a [Writer].
// A history must end with its final reads. Once every payment that was sent has
// a final answer, the clients take an audit and look up every coin that should be
// unspent. The outputs of a payment that failed are looked up too, at any time
// after it failed. Spent coins need no look-up: if all the coins that should be
// there are, and the audit counts no others, none has come back.
package check

import "time"

// A Header holds what is true of a whole history.
type Header struct {
	Start time.Time
	// DoubtLimit is how long a payment may go without a final answer while every
	// group has a majority.
	DoubtLimit time.Duration
	// ClockSlack is how far a sound server's clock may run ahead of the recorder's.
	ClockSlack time.Duration
	// Opening is what an audit finds at the start, the coins of any [Existing]
	// payment included.
	Opening Totals
	// Partial says that this is one piece of a longer run, whose coins it takes as
	// [Existing]. It needs no final reads, and a payment may be left without an answer.
	Partial bool
}

// Totals are the figures of an audit.
type Totals struct {
	Unspent, Minted, Redeemed uint64
	Coins                     int64
}

// An ID numbers a payment, from 1, in the order of declaration.
type ID uint32

// A Coin is an output of a declared payment. For a coin that was never made,
// declare a payment and do not send it.
type Coin struct {
	Payment ID
	Index   uint32
}

// A Kind is what a payment does.
type Kind uint8

const (
	// Transfer moves value between coins.
	Transfer Kind = iota
	// Mint adds its Amount to the supply. Its inputs and outputs include the authority coins.
	Mint
	// Redeem takes its Amount from the supply.
	Redeem
	// Existing stands for coins that were there at the start. It is never sent.
	Existing
	// Bad is malformed, unbalanced or badly signed. A badly signed copy of a good
	// payment is declared apart from it, with no outputs.
	Bad
	// Succession gives the authority coin to another issuer, and leaves the supply as it is. A mint that
	// a former issuer gets through afterwards spends a coin twice, and one by a false heir spends a coin that was never made.
	Succession
)

// MaxCoins bounds the inputs of a payment, and also its outputs.
const MaxCoins = 1 << 16

// A Payment is what the checker needs to know of one. Unless it is [Bad], whoever
// declares it vouches that it is well formed, balanced and properly signed.
type Payment struct {
	Kind    Kind
	Expiry  int64 // Unix seconds
	Amount  uint64
	Inputs  []Coin
	Outputs int
}

// An Answer is what a client was told of a payment.
type Answer uint8

// All answers but TryAgain are final.
const (
	TryAgain Answer = iota // also a lost reply, or no outcome so far
	Confirmed
	InputAbsent
	Expired
	Invalid
)

func (a Answer) String() string {
	return [...]string{"unanswered", "confirmed", "rejected for an absent input", "expired", "invalid"}[a]
}

// A CoinState is the result of a look-up.
type CoinState uint8

// Unknown means that the look-up got no answer.
const (
	Unknown CoinState = iota
	Unspent
	Absent
)

// A Majority is what the author of the faults knows of the cluster.
type Majority uint8

const (
	// Held means that every group has a majority, and that clients can reach it.
	// A history starts so.
	Held Majority = iota
	// Uncertain means that some group may lack one. Record it before the fault.
	Uncertain
	// Lost means that no group has one. Record it after the fault has taken hold,
	// and record Uncertain again before the repair.
	Lost
)

// A Mark is a place in a history: the number of events up to there.
type Mark uint32

// An Op is what an event records. Each is described by the [Recorder] method of its name.
type Op uint8

// The operations, with the fields of [Event] that each uses.
const (
	OpDeclare  Op = iota + 1 // Payment
	OpSent                   // ID
	OpAnswered               // ID, Answer
	OpTold                   // ID, Answer
	OpGaveUp                 // ID
	OpLooked                 // Began, Coin, State
	OpAudited                // Began, Totals, Balanced
	OpMajority               // Majority
	OpFault                  // Note
)

// An Event is one step of a history.
type Event struct {
	Op Op
	At time.Duration // since the start, in whole milliseconds
	// Clock is the same by the wall clock, which the servers go by. It differs from At once that clock has been stepped.
	Clock time.Duration

	Payment  Payment
	ID       ID
	Answer   Answer
	Began    Mark
	Coin     Coin
	State    CoinState
	Totals   Totals
	Balanced bool
	Majority Majority
	Note     string
}

// A Sink takes the events of a history in order. It keeps no slice of an event.
type Sink interface {
	Add(Event)
}
