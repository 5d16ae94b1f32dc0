package recall

import (
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

// A rig is a validator with two coordinators, each of which has confirmed one payment.
type rig struct {
	*Memory
	now    time.Duration
	timers map[time.Duration][]func()
	says   [2]protocol.Answer // of those payments; 0 is no answer
	asked  int
	alarms int
}

func newRig() *rig {
	r := &rig{timers: map[time.Duration][]func(){}, says: [2]protocol.Answer{protocol.Confirmed, protocol.Confirmed}}
	r.Memory = New(r)
	r.pay(0)
	r.pay(1)
	return r
}

func (r *rig) Now() time.Duration              { return r.now }
func (r *rig) HomeOf(ref *protocol.Ref) uint16 { return uint16(ref.Tag[0]) }
func (r *rig) Alarm(uint16, protocol.Ref)      { r.alarms++ }

func (r *rig) After(wait time.Duration, f func()) {
	r.timers[r.now+wait] = append(r.timers[r.now+wait], f)
}

func (r *rig) Ask(refs []protocol.Ref, reply func(int, protocol.Answer)) {
	r.asked++
	for i := range refs {
		if answer := r.says[r.HomeOf(&refs[i])]; answer != 0 {
			reply(i, answer)
		}
	}
}

func (r *rig) wait(d time.Duration) {
	r.now += d
	for _, at := range slices.Sorted(maps.Keys(r.timers)) {
		if due := r.timers[at]; at <= r.now {
			delete(r.timers, at)
			for _, f := range due {
				f()
			}
			r.wait(0)
		}
	}
}

// pay returns what a provider hears of a payment that a coordinator confirms sooner than it answers any check.
func (r *rig) pay(group byte) (heard protocol.Answer) {
	if r.Begin() {
		ref := &protocol.Ref{Tag: protocol.Tag{group}, Expiry: int64(r.now)}
		r.Answers(func(int) *protocol.Ref { return ref }, func(_ int, a protocol.Answer) { heard = a })(0, protocol.Confirmed)
	} else {
		heard = protocol.Unavailable
	}
	r.wait(0)
	return heard
}

func (r *rig) lookUp(wait time.Duration) (heard []protocol.CoinState) {
	r.Begin()
	r.Coins(func(_ int, s protocol.CoinState) { heard = append(heard, s) })(0, protocol.CoinUnspent)
	r.wait(wait)
	return heard
}

func TestAValidatorDoesNotAnswerFromALedgerThatLacksItsConfirmation(t *testing.T) {
	for _, denial := range []protocol.Answer{protocol.Undecided, protocol.Expired, protocol.InputAbsent} {
		r := newRig()
		r.says[0] = denial
		r.wait(10 * time.Second)
		if first, other := r.pay(0), r.pay(1); first != protocol.Unavailable || other != protocol.Unavailable || r.alarms != 1 || r.Denied() == 0 {
			t.Errorf("after %v, payments get %v and %v, with %d alarms", denial, first, other, r.alarms)
		}
		r.says[0] = protocol.Confirmed
		r.wait(2 * checkAfter)
		if r.pay(0); r.pay(0) != protocol.Confirmed || r.Denied() != 0 {
			t.Error("the ledger is back, and payments are still refused")
		}
	}
}

func TestNoCoinIsCalledUnspentInALedgerThatWentBack(t *testing.T) {
	r := newRig()
	r.says[1] = protocol.Expired
	r.wait(10 * time.Second)
	if got := r.lookUp(0); !slices.Equal(got, []protocol.CoinState{protocol.CoinUnknown}) {
		t.Errorf("got %v", got)
	}
}

func TestNeitherARestoreNorPruningStopsAValidator(t *testing.T) {
	r := newRig()
	r.says = [2]protocol.Answer{protocol.Pruned, protocol.LostInRestore}
	r.wait(time.Hour)
	if a, b := r.pay(0), r.pay(1); a != protocol.Confirmed || b != protocol.Confirmed {
		t.Errorf("got %v and %v", a, b)
	}
}

func TestAnAbsentCoordinatorHoldsUpNoOthersPayments(t *testing.T) {
	r := newRig()
	r.says[0] = 0
	r.wait(time.Hour)
	if paid, coin := r.pay(1), r.lookUp(coinPatience); paid != protocol.Confirmed || !slices.Equal(coin, []protocol.CoinState{protocol.CoinUnspent}) {
		t.Errorf("got %v and %v", paid, coin)
	}
}

func TestABusyValidatorChecksNothing(t *testing.T) {
	r := newRig()
	for range 100 {
		r.wait(time.Second)
		r.pay(0)
		r.pay(1)
	}
	if r.asked != 0 {
		t.Errorf("it asked %d times", r.asked)
	}
}

func TestAnAbsentArchiveStopsNoNewPayment(t *testing.T) {
	r := newRig()
	r.says[0] = protocol.Unavailable
	r.wait(24 * time.Hour)
	if got := r.pay(0); got != protocol.Confirmed {
		t.Errorf("got %v", got)
	}
}
