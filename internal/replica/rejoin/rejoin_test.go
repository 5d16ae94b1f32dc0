package rejoin

import (
	"log/slog"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

// The incarnations of these tests. A new life takes its own name for one.
const earlier, life, clone, drawn = 11, 13, 15, 17

var (
	self = peers.FoundingID(2)
	// kept is the proof of the earlier incarnation, and rebooted is what a durable anchor makes of it.
	kept     = storage.Proof{Incarnation: earlier, Since: storage.Position{Index: 5, Term: 2}, Named: earlier}
	rebooted = storage.Proof{Since: kept.Since, Named: earlier, Rebooted: true}
)

// A rig is a state, and the input that a test gives it.
type rig struct {
	*State
	view *Input
}

// begin starts a life whose log has ten committed entries, among them the earlier incarnation's nonce.
func begin(proof storage.Proof) *rig {
	v := Input{Table: new(peers.NewTable(self, life))}
	end := storage.Position{Index: 10, Term: 2}
	v.Own = peers.Log{Term: 2, DurableTerm: 2, Last: end, Commit: end, Acked: end.Index}
	v.Nonces = peers.Nonces{{ID: self, Incarnation: earlier, At: kept.Since}}
	s := &rig{New(func() Input { return v }, proof, func() uint64 { return drawn }, slog.New(slog.DiscardHandler)), &v}
	s.Step()
	return s
}

func (s *rig) logNonce(id peers.ID, incarnation uint64) storage.Position {
	v := s.view
	v.Own.Last.Index++
	v.Nonces = append(v.Nonces, peers.Nonce{ID: id, Incarnation: incarnation, At: v.Own.Last})
	s.Step()
	return v.Own.Last
}

func (s *rig) commit() {
	own := &s.view.Own
	own.Commit, own.Acked = own.Last, own.Last.Index
	s.Step()
}

// wait lets time pass while so many peers answer.
func (s *rig) wait(d time.Duration, answering int) {
	for host := range answering {
		s.view.Peers[host].AnsweredAt = s.view.Now
	}
	s.view.Now += d
	s.Step()
}

func requireSince(t *testing.T, s *rig, when string, want storage.Position) {
	t.Helper()
	if got := s.Status(); got.Since != want || got.Recovering != (want == unproven) {
		t.Fatalf("%s the status is %+v, and the replica should be proven since %v", when, got, want)
	}
}

var unproven storage.Position

func TestAKeptProofCountsAtOnceAndAsksForNothing(t *testing.T) {
	s := begin(kept)
	requireSince(t, s, "at the start", kept.Since)
	if s.Status().Asks || s.Barred() || s.Proof() != kept {
		t.Errorf("the status is %+v, and the proof %+v", s.Status(), s.Proof())
	}
}

func TestOnlyOurOwnNonceEndsRecovery(t *testing.T) {
	s := begin(storage.Proof{Barred: true})
	s.wait(time.Hour, 2)
	s.logNonce(peers.FoundingID(3), life)
	s.logNonce(self, clone)
	s.commit()
	requireSince(t, s, "after others' nonces", unproven)
	at := s.logNonce(self, life)
	s.commit()
	requireSince(t, s, "after its own", at)
	if s.Barred() || s.Status().Asks {
		t.Errorf("the status is %+v", s.Status())
	}
}

func TestANonceProvesOnlyOnceItIsCommittedAndSavedWithItsTerm(t *testing.T) {
	for lacking, spoil := range map[string]func(*peers.Log){
		"the commit": func(l *peers.Log) { l.Commit.Index-- },
		"the sync":   func(l *peers.Log) { l.Acked-- },
		"the term":   func(l *peers.Log) { l.Term++ },
	} {
		s := begin(storage.Proof{})
		own := &s.view.Own
		at := s.logNonce(self, life)
		own.Commit, own.Acked = at, at.Index
		spoil(own)
		s.Step()
		requireSince(t, s, "without "+lacking, unproven)
	}
}

func TestAnotherIncarnationsNonceFencesBeforeItCommits(t *testing.T) {
	s := begin(kept)
	at := s.logNonce(self, clone)
	requireSince(t, s, "after the clone's nonce", unproven)
	if got := s.Status(); got.Incarnation != drawn || got.LastNonce != at {
		t.Errorf("it asks as %+v, though a clone with its durable anchor claims the earlier incarnation", got)
	}
}

func TestADurableAnchorCountsOnlyAfterANonceHasHadItsTime(t *testing.T) {
	s := begin(rebooted)
	s.wait(time.Hour, 1)
	s.wait(nonceTime/2, 2)
	requireSince(t, s, "just after it has reached a majority", unproven)
	s = begin(s.Proof())
	requireSince(t, s, "after a kill", unproven)
	s.wait(nonceTime, 2)
	requireSince(t, s, "when no nonce has come", kept.Since)
	if got := s.Status(); !got.Asks || got.Incarnation != life {
		t.Errorf("it asks for no nonce of its own: %+v", got)
	}
}

func TestADurableAnchorDoesNotProveAReplicaThatWasUnproven(t *testing.T) {
	s := begin(storage.Proof{Rebooted: true})
	s.wait(time.Hour, 2)
	s.logNonce(self, life)
	requireSince(t, s, "with an uncommitted nonce", unproven)
}

// claimants returns a replica that relies on its durable anchor, and one for each form of the word.
func claimants() map[string]*rig {
	durable, vouched := begin(rebooted), begin(storage.Proof{})
	durable.wait(nonceTime, 2)
	vouched.Vouch()
	return map[string]*rig{"durable": durable, "word": vouched, "word while stopped": begin(storage.Proof{Vouched: true})}
}

func TestAClaimFollowsItsNonceInAndOutOfTheLog(t *testing.T) {
	for name, s := range claimants() {
		requireSince(t, s, name+": at first", kept.Since)
		at := s.logNonce(self, life)
		requireSince(t, s, name+": with its uncommitted nonce", at)
		s.view.Nonces = s.view.Nonces[:1]
		s.Step()
		requireSince(t, s, name+": once that is replaced", kept.Since)
	}
}

func TestALaterNonceEndsEveryClaim(t *testing.T) {
	for name, s := range claimants() {
		s.logNonce(self, clone)
		requireSince(t, s, name+": after the clone's nonce", unproven)
		for _, incarnation := range []uint64{life, s.Status().Incarnation} {
			s.logNonce(self, incarnation)
			requireSince(t, s, name+": after an uncommitted nonce of its own", unproven)
		}
	}
}

func TestTheWordOutranksOnlyTheNoncesThatPeersAlreadyHold(t *testing.T) {
	const lastBoot = 19
	s := begin(storage.Proof{})
	s.view.Peers[0].Named = lastBoot
	s.Vouch()
	at := s.logNonce(self, lastBoot)
	requireSince(t, s, "with the nonce that a peer held", at)
	s.view.Peers[0].Named = clone
	s.logNonce(self, clone)
	requireSince(t, s, "with a later one", unproven)
}

func TestEvidenceEndsAProofAndOutranksTheWord(t *testing.T) {
	remembered := func(seen peers.Progress) *rig {
		s := begin(kept)
		s.Hear(&peers.Peer{Heartbeat: peers.Heartbeat{Furthest: seen}})
		return s
	}
	refounded := begin(kept)
	refounded.view.Own.Last = storage.Origin
	refounded.Hear(&peers.Peer{Heartbeat: peers.Heartbeat{Files: peers.Files{Founders: protocol.SetOf(self.Site())}}})
	for name, s := range map[string]*rig{
		"a copy":        begin(storage.Proof{Barred: true}),
		"a later index": remembered(peers.Progress{ID: self, Life: earlier, Term: 2, Index: 11}),
		"a later term":  remembered(peers.Progress{ID: self, Life: earlier, Term: 3, Index: 10}),
		"a founder":     refounded,
	} {
		s.Vouch()
		s.Step()
		if requireSince(t, s, name+":", unproven); !s.Barred() {
			t.Errorf("%s is not barred", name)
		}
	}
	for _, seen := range []peers.Progress{
		{ID: self, Life: earlier, Term: 2, Index: 10},
		{ID: self, Life: life, Term: 3, Index: 11},
		{ID: peers.NewID(9, self.Site()), Life: earlier, Term: 3, Index: 11},
	} {
		if remembered(seen).Barred() {
			t.Errorf("%+v was taken for evidence", seen)
		}
	}
}

func TestARequestIsPassedOnOnlyForAPeerThatHasNoLeader(t *testing.T) {
	v := *begin(kept).view
	v.Leader = peers.FoundingID(0)
	p := &v.Peers[3]
	p.ID, p.Term, p.AnsweredAt = peers.FoundingID(3), v.Own.Term, v.Now
	p.Rejoin = peers.Rejoin{Asks: true, Incarnation: life, LastNonce: kept.Since}
	if got := RequestOf(v, p); got == nil || *got != (NonceRequest{p.ID, life, kept.Since}) {
		t.Errorf("the request is %+v", got)
	}
	if p.HasLeader = true; RequestOf(v, p) != nil {
		t.Error("it is passed on though the peer has a leader")
	}
}

func TestAFenceIsEvidenceOnlyIfTheNonceCannotBeOurOwn(t *testing.T) {
	states, often := claimants(), rebooted
	for boot := range uint64(len(often.Claims)) {
		often.Claim(101 + 2*boot)
	}
	states["kept"], states["too many boots"], states["word, and a kill"] = begin(kept), begin(often), begin(states["word"].Proof())
	for name, s := range states {
		if s.logNonce(self, clone); s.Barred() != (name == "kept" || name == "durable") || s.Barred() != (s.Evidence() != "") {
			t.Errorf("%s: barred is %t, because %q", name, s.Barred(), s.Evidence())
		}
	}
}
