package story

import (
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
)

// await has another site's validator ask what becomes of a payment.
func (l *leader) await(ref protocol.Ref) {
	l.take(validator.At(validator.Site+1), overTheWire(&protocol.Ask{Refs: []protocol.Ref{ref}, Serial: 1, Patient: true}))
}

// Bug 1600.
func TestAQuestionThatComesBeforeItsPaymentSharesItsAnswer(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	a := s.open(coin)
	good, bad := a.payment(coins{coin}, coins{s.coinAt(right)}), a.payment(coins{s.coinAt(left)}, nil)
	a.await(good.Ref)
	a.await(bad.Ref)
	a.step()
	a.commit()
	s.expect(good)
	a.submit(good, bad)
	s.settle(a)
	s.expect(good, protocol.Confirmed, protocol.Confirmed)
	s.expect(bad, protocol.InputAbsent, protocol.InputAbsent)

	a.await(good.Ref)
	a.step()
	a.commit()
	s.expect(good, protocol.Confirmed)
}

func TestAQuestionWhosePaymentNeverComesIsAnsweredBeforeItIsRepeated(t *testing.T) {
	s := newStage(t)
	coin := s.coinAt(left)
	a := s.open(coin)
	p := a.payment(coins{coin}, coins{s.coinAt(right)})
	a.await(p.Ref)
	s.now += timing.Failover / 2
	a.step()
	a.commit()
	s.expect(p, protocol.Undecided)
}
