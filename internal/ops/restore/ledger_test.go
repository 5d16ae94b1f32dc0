package restore_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/coordinator"
	"kestrel.example/kestrel/internal/ops/backup"
	"kestrel.example/kestrel/internal/ops/restore"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

var everyGroup = []backup.Group{home, shardGroup(0), shardGroup(1)}

func TestTrapB1WhatMayBeLostIsNotCalledExpired(t *testing.T) {
	s := newStory(t).audit()
	old := s.transfer(1, s.coinAt(0))
	s.pass(200)
	lost := s.transfer(1, s.coinAt(0)).admitted().prepared(0).decided(confirmed)
	s.pass(200)
	unknown := s.transfer(1, s.coinAt(0))
	r := s.restore()
	topology := protocol.Topology{Restores: []protocol.Restore{{Lost: r.Span}}}
	for expiry, want := range map[int64]protocol.Answer{
		old.Expiry: protocol.Expired, lost.Expiry: protocol.LostInRestore, unknown.Expiry: protocol.LostInRestore, s.Now.Unix() + 300: protocol.LostInRestore, r.LogTime: protocol.Expired,
	} {
		if got := topology.AfterRestores(protocol.Expired, expiry); got != want || !got.Final() || topology.AfterRestores(protocol.Confirmed, expiry) != protocol.Confirmed {
			t.Errorf("with the span %v, expiry %d is answered %d, want %d", r.Span, expiry, got, want)
		}
	}
}

func TestCompleteLogsLoseNothingAndTakeNoClaim(t *testing.T) {
	s := newStory(t).audit()
	s.complete = everyGroup
	decided := s.transfer(1, s.coinAt(0)).settled().claimed()
	answered := s.transfer(0, decided.output).admitted().prepared() // the answer leaves before the Decide
	halfVoted := s.transfer(1, s.coinAt(0)).admitted().prepared(0).claimed()
	invented := s.transfer(1, s.coinAt(0)).prepared().claimed()
	r := s.restore()
	r.wantStanding(decided, answered)
	r.wantRefused(halfVoted, restore.NeverVotedYes)
	r.wantRefused(invented, restore.NeverAdmitted)
	if r.Span != (protocol.Span{}) || len(r.Lost) > 0 {
		t.Errorf("the report is %+v", r.Report)
	}
}

func TestTrapB4ClaimsComeInAnyOrderAndTwice(t *testing.T) {
	s := newStory(t).audit()
	chain := []*pay{s.transfer(1, s.coinAt(0))}
	for i := range uint16(20) {
		chain = append(chain, s.transfer(i%2, chain[i].output))
	}
	for _, p := range slices.Backward(chain[1:]) {
		p.claimed().claimed()
	}
	chain[0].unanswered()
	idle := s.transfer(1, s.coinAt(0)).unanswered()
	r := s.restore()
	r.wantStanding(chain...)
	r.wantRefused(idle, restore.NeverAnswered)
}

func TestTrapB4AFalseClaimDisplacesNoProvenPayment(t *testing.T) {
	for name, prove := range map[string]func(*pay){
		"by its votes":                 func(p *pay) { p.admitted().prepared() },
		"by a Decide, without a share": func(p *pay) { p.admitted().prepared(1).decided(confirmed) },
		"by its output's Resolve":      func(p *pay) { p.prepared(1).resolved(true, 1) },
		"by its child":                 func(p *pay) { p.s.transfer(0, p.output).admitted().prepared().decided(confirmed) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t).audit()
			coin := s.coinAt(0)
			rival, proven := s.transfer(1, coin).claimed(), s.transfer(1, coin).claimed()
			prove(proven)
			s.Chosen = []money.ID{rival.id}
			r := s.restore()
			r.wantStanding(proven)
			r.wantUndone(rival)
		})
	}
}

func TestAProvenPaymentThatNobodyClaimsStillRefutesItsRival(t *testing.T) {
	s := newStory(t).audit()
	coin := s.coinAt(0)
	s.transfer(1, coin).admitted().prepared(0).decided(confirmed)
	rival := s.transfer(1, coin).claimed()
	s.restore().wantRefused(rival, restore.RivalOfProven)
}

func TestAKeptShareOfInputsAloneDoesNotRefuteItsOwnClaim(t *testing.T) {
	s := newStory(t).audit()
	p := s.transfer(1, s.coinAt(0)).prepared(0).resolved(true, 0)
	if r := s.restore(); len(r.UnclaimedShares) != 1 {
		t.Errorf("the share is not listed: %+v", r.Report)
	}
	p.claimed()
	r := s.restore()
	if r.wantStanding(p); len(r.UnclaimedShares) > 0 {
		t.Errorf("the share is still listed: %+v", r.Report)
	}
}

func TestAClaimOnlyFillsAGap(t *testing.T) {
	s := newStory(t).audit()
	s.transfer(1, s.coinAt(0)).admitted().prepared(0) // which keeps its expiry unsealed
	expired := s.transfer(1, s.coinAt(0)).claimed()
	s.pass(101)
	refused := s.transfer(1, s.coinAt(0)).admitted().decided(rejected).claimed()
	late := s.sign(money.Payment{Kind: money.Transfer, Expiry: s.Now.Unix() + 302, Inputs: []money.Coin{s.coinAt(0)}, Outputs: []money.Output{s.unused[0].Output}}, 1, holder).claimed()
	forged := s.transfer(1, s.coinAt(0))
	forged.raw[len(forged.raw)-40] ^= 1
	forged.claimed()
	coin, gone := s.coinAt(0), s.coinAt(1)
	one, other := s.transfer(0, coin).claimed(), s.transfer(1, coin).claimed()
	s.transfer(0, gone).settled()
	free := s.coinAt(0)
	hopeless, good := s.transfer(0, free, gone).claimed(), s.transfer(0, free).claimed()

	r := s.restore()
	r.wantRefused(expired, restore.NeverAdmitted)
	r.wantRefused(refused, restore.Rejected)
	r.wantRefused(late, restore.TooLate)
	r.wantRefused(forged, restore.Invalid)
	r.wantRefused(one, restore.RivalOfAClaim)
	r.wantRefused(other, restore.RivalOfAClaim)
	r.wantRefused(hopeless, restore.LacksAnInput)
	r.wantStanding(good)

	s.Chosen = []money.ID{other.id}
	r = s.restore()
	r.wantStanding(other)
	r.wantRefused(one, restore.RivalOfAClaim)
}

func TestTrapB6AClaimedOrderNeedsTheIssuersWord(t *testing.T) {
	s := newStory(t).audit()
	logged, claimed := s.redeem(1).settled(), s.redeem(10).claimed()
	r := s.restore()
	if r.wantRefused(claimed, restore.UnchosenOrder); r.Redeemed != "1" || len(r.Orders) != 1 || r.Orders[0].ID != logged.id.String() {
		t.Errorf("the report is %+v", r.Report)
	}
	s.Chosen = []money.ID{claimed.id}
	r = s.restore()
	r.wantStanding(logged, claimed)
	founded := must(coordinator.OpenReplay(s.dirs[home], r.firsts[home], s.Machines.Coordinator(0)))
	defer founded.Close()
	if supply, known := founded.Supply(1); !known || supply.Redeemed.Lo != 11 || founded.Audits() != 0 || founded.LogTime() != r.LogTime {
		t.Errorf("the first audit of the new cluster would find %+v", supply)
	}
}

func TestTrapB7ABatchThatIsOpenInTheCheckpointIsRedone(t *testing.T) {
	s := newStory(t)
	straddles, inside := s.transfer(1, s.coinAt(0)).admitted().prepared(0), s.redeem(5).admitted().prepared()
	s.checkpoints()
	s.audit()
	inside.decided(confirmed).resolved(true)
	straddles.prepared(1).decided(confirmed).resolved(true)
	r := s.restore()
	if r.wantStanding(straddles, inside); r.Redone != 1 || r.Redeemed != "5" {
		t.Errorf("the report is %+v", r.Report)
	}
}

func TestTrapB7ALoggedConfirmationOutranksTheReplaysVote(t *testing.T) {
	s := newStory(t).audit()
	coin := s.coinAt(0)
	s.transfer(1, coin).prepared(0) // so this release votes "busy" on the next
	p := s.transfer(1, coin).admitted().prepared().resolved(true, 0)
	s.restore().wantStanding(p)
}

func TestTrapB21NoLogMakesMoney(t *testing.T) {
	for name, test := range map[string]struct {
		forge func(*story, *pay)
		want  restore.Verdict
	}{
		"an output too many": {func(s *story, p *pay) {
			p.shares[1].Outputs = append(p.shares[1].Outputs, s.transfer(1, s.coinAt(0)).Outputs...)
		}, restore.Unbalanced},
		"an input twice": {func(s *story, p *pay) {
			p.shares[0].Inputs, p.shares[1].Outputs = slices.Repeat(p.Inputs, 2), append(p.shares[1].Outputs, s.transfer(1, s.coinAt(0)).Outputs...)
		}, restore.LacksAnInput},
		"an input that is spent": {func(s *story, p *pay) { p.shares[0].Inputs = s.transfer(1, s.coinAt(0)).settled().Inputs }, restore.LacksAnInput},
		"an output that exists":  {func(s *story, p *pay) { p.shares[1].Outputs = []protocol.Hash{s.hash(s.coinAt(1))} }, restore.OutputExists},
		"a second authority coin": {func(s *story, p *pay) {
			second := s.authority()
			second.Index++
			p.shares[1].Outputs = append(p.shares[1].Outputs, s.hash(second))
		}, restore.Unbalanced},
		"an unreadable hash": {func(_ *story, p *pay) { p.shares[1].Outputs = append(p.shares[1].Outputs, protocol.Hash{24: 200}) }, restore.Unbalanced},
		"another's order": {func(s *story, p *pay) {
			order := s.redeem(1).settled()
			p.Order, p.shares[1].Outputs = order.Order, s.redeem(1).Outputs
		}, restore.Unchecked},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t).audit()
			p := s.transfer(1, s.coinAt(0))
			test.forge(s, p)
			p.admitted().prepared().decided(confirmed)
			r := s.restore()
			if r.wantUndone(p); len(r.Lost) != 1 || r.Lost[0].Verdict != test.want || !r.coins[p.Inputs[0]] {
				t.Errorf("lost are %+v, want one since %s", r.Lost, test.want)
			}
		})
	}
}

func TestTrapB21AShareThatBalancesByChanceIsNoPayment(t *testing.T) {
	s := newStory(t).audit()
	p := s.transfer(0, s.coinAt(0))
	p.shares[1] = s.transfer(1, s.coinAt(1)).shares[1]
	p.admitted().prepared(0).decided(confirmed)
	r := s.restore()
	if r.wantUndone(p); len(r.Lost) != 1 || r.Lost[0].Verdict != restore.LacksAShare {
		t.Errorf("lost are %+v", r.Lost)
	}
}

func TestTrapB22ALoggedFailureOutranksYesVotes(t *testing.T) {
	s := newStory(t).audit()
	refused, again := s.transfer(1, s.coinAt(0)).admitted().prepared().decided(rejected), s.transfer(1, s.coinAt(0)).admitted().prepared().decided(retried)
	undone := s.transfer(1, s.coinAt(0)).admitted().prepared().resolved(false, 1)
	s.log(home, []byte("an entry that every replica has refused"))
	s.entries[home][len(s.entries[home])-1].Data[0] = s.entries[home][0].Data[0]
	after := s.transfer(1, s.coinAt(0)).settled()
	r := s.restore()
	r.wantUndone(refused, again, undone)
	if r.wantStanding(after); r.outcome(refused) != protocol.InputAbsent {
		t.Error("the rejection is forgotten")
	}
}

func TestTrapB23APaymentThatIsNotRedoneLosesItsSealedConfirmation(t *testing.T) {
	s := newStory(t)
	inBase := s.transfer(1, s.coinAt(0)).settled()
	s.pass(200)
	s.checkpoints()
	inCut := s.transfer(0, inBase.output).settled()
	s.audit()
	parent := s.transfer(1, s.coinAt(0)).admitted().prepared(1).decided(confirmed).resolved(true, 1)
	child := s.transfer(1, parent.output).settled()
	s.pass(200)
	s.pass(200)
	r := s.restore()
	r.wantStanding(inBase, inCut)
	r.wantUndone(parent, child)
	parent.claimed()
	s.restore().wantStanding(inBase, inCut, parent, child)
}

func TestTrapB17AShardThatCameAfterTheBaseIsReplayedFromItsOrigin(t *testing.T) {
	s := newStory(t).audit()
	p := s.transfer(1, s.coinAt(0))
	p.shares[2] = p.shares[1]
	delete(p.shares, 1)
	s.restore().wantUndone(p)
	p.settled()
	s.restore().wantStanding(p)
}

func TestTrapB27RangesDoNotGoBackToGenesis(t *testing.T) {
	s := newStory(t).audit()
	r := s.restore()
	founded := must(coordinator.OpenReplay(s.dirs[home], r.firsts[home], s.Machines.Coordinator(0)))
	defer founded.Close()
	if len(r.coins) != len(s.first) || !slices.Equal(founded.Shards(), []uint16{1}) {
		t.Errorf("the only shard owns %d coins of %d, and the coordinator knows of shards %v", len(r.coins), len(s.first), founded.Shards())
	}
}

func TestABaseThatIsNoCutIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*story){
		"DOES NOT BALANCE":      func(s *story) { s.audit().first = s.first[:firstCoins] },
		"not from before audit": func(s *story) { s.audit().checkpoints() },
		"has no audit 2":        func(s *story) { s.audit().Audit = 2 },
		"0 times, and not once": func(s *story) { s.transfer(1, s.coinAt(0)).admitted().prepared().s.audit() },
	} {
		s := newStory(t)
		spoil(s)
		if _, err := s.work(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
}
