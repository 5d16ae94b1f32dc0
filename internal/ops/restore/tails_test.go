package restore_test

import (
	"testing"

	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
)

func TestAClaimIsNotProvenByAnotherPaymentWithItsTag(t *testing.T) {
	for verdict, log := range map[restore.Verdict]func(*pay) *pay{
		restore.NeverAdmitted: (*pay).settled,
		restore.RivalOfProven: func(p *pay) *pay { return p.admitted().prepared(0).decided(confirmed) },
	} {
		s := newStory(t).audit()
		logged, claim := s.transfer(1, s.coinAt(0)), s.transfer(1, s.coinAt(0)).claimed()
		logged.Tag = claim.Tag
		log(logged)
		s.restore().wantRefused(claim, verdict)
	}
}

func TestALogWithoutTailsProvesAClaim(t *testing.T) {
	s := newStory(t).audit()
	p := s.transfer(1, s.coinAt(0)).unanswered()
	p.Tail = protocol.Tail{}
	p.admitted().prepared(0).decided(confirmed)
	s.restore().wantStanding(p)
}
