package checker

import (
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// slowDown has some checkers take so long for each request, and returns the count of the payments that any checker verifies.
func (r *rig) slowDown(each func(checker protocol.Node) time.Duration) (verified *int) {
	verified = new(int)
	for _, node := range layout.Nodes(protocol.Checker) {
		host := r.Host(node)
		host.Process().(*Checker).idle[0].verify = func(payments, hints [][]byte, groupSize int) ([]protocol.Swap, []bool) {
			*verified += len(payments)
			host.Spend(each(node))
			return takeAll(payments, hints, groupSize)
		}
	}
	return verified
}

// keepAsking keeps so many batches waiting for their stamps, as a gateway does, and returns how many got them and how many did not.
func (r *rig) keepAsking(batches, bytes int, lasts time.Duration) (stamped, unstamped int) {
	end, waiting := r.Now()+lasts, 0
	for r.Now() < end || waiting > 0 {
		for ; r.Now() < end && waiting < batches; waiting++ {
			r.Host(validator).Do(func() {
				r.client.Stamp([][]byte{make([]byte, bytes)}, nil, 1, func(stamps []protocol.Stamp) {
					if waiting--; stamps[0] == (protocol.Stamp{}) {
						unstamped++
					} else {
						stamped++
					}
				})
			})
		}
		r.Run(10 * time.Millisecond)
	}
	return stamped, unstamped
}

// Bug 4000. Checkers dropped what had waited 750 ms or did not fit, and validators gave it up after a second, though it was only late.
func TestLateStampsRepeatNoWork(t *testing.T) {
	for name, c := range map[string]struct {
		batches, bytes int
		each           time.Duration
	}{
		"eight small batches wait for three seconds": {8, 100, 400 * time.Millisecond},
		"forty large ones do not fit in a queue":     {40, 200_000, 60 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			verified := r.slowDown(func(protocol.Node) time.Duration { return c.each })
			r.keepAsking(c.batches, c.bytes, 20*time.Second) // which uses up the copies that were saved
			*verified = 0
			stamped, unstamped := r.keepAsking(c.batches, c.bytes, time.Minute)
			t.Logf("%d were stamped and %d were not, for %d verified", stamped, unstamped, *verified)
			if unstamped > 0 || *verified*100 > stamped*115 || r.Host(first).Process().(*Checker).Report().Dropped > 0 {
				t.Error("work was repeated or dropped")
			}
		})
	}
}

func TestACheckerThatOnlyRepeatsOldAnswersHoldsNoRequestForLong(t *testing.T) {
	r, replied := newRig(t), false
	r.Cut(func(_, to protocol.Node) bool { return to.Role == protocol.Checker })
	old := &protocol.Checked{ID: r.client.nextID, Seals: make([]protocol.Seal, 1)}
	r.Host(validator).Do(func() { r.client.Stamp([][]byte{{1}}, nil, 1, func([]protocol.Stamp) { replied = true }) })
	for end := r.Now() + longestWait + giveUpAfter; r.Now() < end && !replied; r.Run(patience) {
		r.Host(validator).Do(func() { r.client.Receive(first, old) })
	}
	if !replied {
		t.Error("it still waits")
	}
}

// Their answers came before those to copies, which had begun later. So they kept their work.
func TestAValidatorLeavesItsSitesCheckersWhileTheyAreSlow(t *testing.T) {
	r := newRig(t)
	usual, delay := r.Latency, 80*time.Millisecond
	r.Latency = func(from, to protocol.Node) time.Duration {
		if from.Role == protocol.Checker && from.Site == validator.Site {
			return usual(from, to) + delay
		}
		return usual(from, to)
	}
	waits, _ := r.load(30 * time.Second)
	if slices.Sort(waits); waits[len(waits)*8/10] > 41*time.Millisecond {
		t.Errorf("eight waits in ten are up to %v, where another site is 40 ms away", waits[len(waits)*8/10])
	}
	delay = 0
	if _, last := r.load(longestAvoided + 2*calmTime); by(last) != first {
		t.Errorf("it stays with %s", by(last))
	}
}

// A ping is no work, so a checker that is short of cores may well answer it promptly.
func TestAValidatorLeavesCheckersThatAreQuickOnlyWithPings(t *testing.T) {
	r := newRig(t)
	r.slowDown(func(checker protocol.Node) time.Duration {
		if checker.Site == validator.Site {
			return 80 * time.Millisecond
		}
		return 0
	})
	stamped, _ := r.keepAsking(1, 100, time.Minute)
	if each := time.Minute / time.Duration(stamped); each > 65*time.Millisecond {
		t.Errorf("a request takes %v on average", each)
	}
}
