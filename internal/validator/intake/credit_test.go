package intake

import (
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
)

func TestQuestionsNeedNoCreditAndPaymentsWaitForIt(t *testing.T) {
	credit, f, now := 0, NewAccount().NewFlow(), time.Now()
	q := &Queue{interval: modelInterval, Credit: func() int { return credit }}
	for range 3 {
		q.push(Job{To: 10, bytes: jobBytes, Arrived: now, flow: f})
	}
	q.push(Job{To: 1, bytes: minItemBytes, Arrived: now, flow: f.Questions})
	if next, _ := q.Take(now); len(next.Jobs) != 1 || next.Payments != 0 || q.UntilDue(now) != modelInterval {
		t.Fatalf("without credit it handed out %+v, and looks again after %v", next, q.UntilDue(now))
	}
	credit = 20
	first, _ := q.Take(now)
	if second, _ := q.Take(now); first.Payments != credit || second.Payments != 0 {
		t.Errorf("with credit for %d payments it handed out %d, and %d more before those had been submitted", credit, first.Payments, second.Payments)
	}
}

// The flood sends this validator less than the other provider does.
func TestTheBusiestProviderOfTheClusterIsRefusedFirst(t *testing.T) {
	modest, flood := &sender{Flow: Flow{account: NewAccountOf("modest")}, perSecond: 450}, &sender{Flow: Flow{account: NewAccountOf("flood")}, perSecond: 400}
	m := newModel(flood, modest)
	m.grants, m.Credit = 550, func() int { return m.credit / 1000 }
	m.Compare = func(own []protocol.Use) []protocol.Use {
		return protocol.Busiest(append(own, protocol.Use{Provider: flood.account.provider, Amount: 100_000}))
	}
	if m.run(10 * time.Second); modest.refused > 0 || modest.longestWait > 2*overloadWait || flood.served == 0 {
		t.Errorf("the modest had %d refused and waited up to %v, and the flood had %d served", modest.refused, modest.longestWait, flood.served)
	}
}

func TestAnOldPaymentPassesItsOwnStreamsAndNoOtherProvidersWhileCreditIsShort(t *testing.T) {
	q, f, now := &Queue{interval: modelInterval}, NewAccount().Calls, time.Now()
	ages := func() (ages [2]time.Duration) {
		q.push(Job{To: 1, bytes: ordinaryBytes, Arrived: now, born: now, flow: f})
		q.push(Job{To: 1, bytes: ordinaryBytes, Arrived: now, born: now.Add(-time.Minute), flow: f})
		next, _ := q.Take(now)
		return [2]time.Duration{next.Jobs[0].Age(now), next.Jobs[1].Age(now)}
	}
	if got := ages(); got != [2]time.Duration{MaxAge, 0} {
		t.Errorf("they left with the ages %v", got)
	}
	if q.shortAt = now; ages() != [2]time.Duration{} {
		t.Error("ages count though credit is short")
	}
}

// The caller takes twice creditTime to act on each word, and another provider keeps credit short.
func TestASlowCallersCreditGrowsWhileItIsServedPromptly(t *testing.T) {
	q, f, now := &Queue{interval: modelInterval}, NewAccount().NewFlow(), time.Now()
	sent, room := uint64(0), 0
	for range 5 {
		q.shortAt = now
		room = int(q.CreditOf(f, now) - sent)
		now = now.Add(2 * creditTime)
		q.push(Job{To: room, bytes: room * ordinaryBytes, Arrived: now, flow: f})
		q.noteReceived(f, room)
		q.Take(now)
		sent += uint64(room)
	}
	if room < 500 {
		t.Errorf("after five rounds it may send %d payments", room)
	}
}

// A burst waits on the stream that it came by, while the client's later payments use its other streams' credit.
func TestAProvidersPaymentsGoOldestFirstWhicheverStreamsTheyCameBy(t *testing.T) {
	a, now := NewAccount(), time.Now()
	q, home, other := &Queue{interval: modelInterval}, a.NewFlow(), a.NewFlow()
	for _, f := range []*Flow{home, home, home, other} {
		now = now.Add(time.Millisecond)
		q.push(Job{To: 1, bytes: ordinaryBytes, price: 1, Arrived: now, born: now, flow: f})
	}
	if next, _ := q.Take(now); len(next.Jobs) != 4 || next.Jobs[3].flow != other {
		t.Error("the newest payment did not go last")
	}
}
