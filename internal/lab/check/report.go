package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Rule is one thing that a history must show.
type Rule string

// The first seven rules are the promises.
const (
	Saved        Rule = "a confirmed payment survives"
	SpentOnce    Rule = "each coin is consumed at most once"
	AllOrNothing Rule = "every payment is all-or-nothing"
	Balanced     Rule = "an audit finds minted minus redeemed"
	Final        Rule = "confirmations and rejections are final"
	NeverGuessed Rule = "no answer is guessed"
	DoubtEnds    Rule = "doubt is resolved in time"

	ReadsAgree   Rule = "look-ups agree on one order of events"
	GoodAccepted Rule = "a valid, uncontested payment is not refused"
	OneWinner    Rule = "of rivals, one wins"
	BadRefused   Rule = "an invalid payment is called invalid"
	Unlocked     Rule = "no coin stays locked"
	Complete     Rule = "the history is whole, and shows something"
)

// A Violation is one breach of a rule.
type Violation struct {
	Rule   Rule   `json:"rule"`
	Detail string `json:"detail"`
}

// examplesPerRule bounds a report, since one bug may break a rule a million times.
const examplesPerRule = 5

// A Report is the verdict on a history. The history passes if Violations is zero.
type Report struct {
	Violations int          `json:"violations"`
	Broken     map[Rule]int `json:"broken,omitempty"`
	Examples   []Violation  `json:"examples,omitempty"`

	Confirmed int `json:"confirmed"`
	Rejected  int `json:"rejected"` // for an absent input
	Expired   int `json:"expired"`
	Invalid   int `json:"invalid"`
	Repeats   int `json:"repeats"` // final answers compared with an earlier one
	Lookups   int `json:"lookups"`
	Audits    int `json:"audits"`
	Faults    int `json:"faults"`

	// LongestDoubtMS is the longest that a payment sent before a majority's return
	// stayed unanswered after it.
	LongestDoubtMS int64 `json:"longest_doubt_ms"`
	// LongestWaitMS is the same for payments sent while the majority held.
	LongestWaitMS int64     `json:"longest_wait_ms"`
	slowest       time.Time // when the payment that waited so long was sent
}

func (r *Report) count(outcome Answer) {
	switch outcome {
	case Confirmed:
		r.Confirmed++
	case InputAbsent:
		r.Rejected++
	case Expired:
		r.Expired++
	case Invalid:
		r.Invalid++
	}
}

func (r *Report) violate(rule Rule, format string, args ...any) {
	if r.Broken == nil {
		r.Broken = map[Rule]int{}
	}
	r.Violations++
	if r.Broken[rule]++; r.Broken[rule] <= examplesPerRule {
		r.Examples = append(r.Examples, Violation{rule, fmt.Sprintf(format, args...)})
	}
}

func (r Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d violations in %d confirmed, %d rejected, %d expired and %d invalid payments\n",
		r.Violations, r.Confirmed, r.Rejected, r.Expired, r.Invalid)
	fmt.Fprintf(&b, "%d repeated answers, %d look-ups, %d audits, %d faults\n", r.Repeats, r.Lookups, r.Audits, r.Faults)
	fmt.Fprintf(&b, "longest wait %d ms with a majority (sent at %s), %d ms from its return",
		r.LongestWaitMS, r.slowest.UTC().Format("15:04:05.000"), r.LongestDoubtMS)
	for _, rule := range slices.Sorted(maps.Keys(r.Broken)) {
		fmt.Fprintf(&b, "\nbroken %d times: %s", r.Broken[rule], rule)
		for _, v := range r.Examples {
			if v.Rule == rule {
				fmt.Fprintf(&b, "\n  %s", v.Detail)
			}
		}
	}
	return b.String()
}

func (c Coin) String() string { return fmt.Sprintf("coin %d/%d", c.Payment, c.Index) }
