package rejoin

import (
	"log/slog"
	"testing"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/peers"
	"kestrel.example/kestrel/internal/replica/storage"
)

const ownLife = 77

var (
	older = storage.Position{Index: 10, Term: 2}
	newer = storage.Position{Index: 12, Term: 2}
)

// A restart is the replica at site 0, just started, and what its peers say. A peer
// with no heartbeat is silent.
type restart struct {
	*State
	view peers.View
	says [protocol.Sites]*peers.Heartbeat
}

func newRestart(isCopy bool, answering ...protocol.Site) *restart {
	r := &restart{view: peers.NewView(peers.FoundingID(0), ownLife)}
	r.view.Members, r.view.Own.Log = peers.FoundingMembers(), peers.Log{Term: 2, Last: older}
	r.State = New(&r.view, isCopy, slog.New(slog.DiscardHandler))
	for _, site := range answering {
		r.says[site] = &peers.Heartbeat{ID: peers.FoundingID(site), Log: peers.Log{Term: 2, Last: older}}
	}
	return r
}

// run lets time pass. Everyone follows our term at once.
func (r *restart) run(d time.Duration) {
	v := &r.view
	for end := v.Now + d; v.Now < end; v.Now += peers.HeartbeatInterval {
		for _, h := range r.says {
			if h != nil {
				h.Stamp, h.Echo, h.Term = peers.Stamp{Life: 1, At: v.Now}, peers.Stamp{Life: ownLife, At: v.Now}, max(h.Term, v.Own.Term)
				r.Hear(v.Hear(h))
			}
		}
		r.Step(false)
		v.Own.Term = max(v.Own.Term, r.Fence())
	}
}

func (r *restart) backs(last storage.Position) bool {
	return r.MayPreVote(peers.FoundingID(1), r.view.Own.Term+1, last)
}

// Too few others may be left to evict it.
func TestAPollBeginsBesideAStuckLeaderThatDoesNotHearUs(t *testing.T) {
	r := newRestart(false, 1, 2)
	r.says[1].HasLeader = true
	stuck := peers.Heartbeat{ID: peers.FoundingID(3), Log: peers.Log{Term: 2, Last: newer, Leads: true, Delay: pollTime}}
	for range 2 * pollTime / peers.HeartbeatInterval {
		stuck.Stamp.At = r.view.Now
		r.Hear(r.view.Hear(&stuck))
		r.run(peers.HeartbeatInterval)
	}
	if r.Fence() == 0 {
		t.Error("there was no poll")
	}
}

func TestOnlyOurOwnNonceEndsRecovery(t *testing.T) {
	r := newRestart(true)
	if r.ApplyNonce(ownLife + 2); !r.Recovering() {
		t.Error("another life's nonce was enough")
	}
	if r.ApplyNonce(ownLife); r.Recovering() || r.Barred() {
		t.Error("our own nonce was not enough")
	}
}

func TestAPollNeedsTwoAnswersAndWaitsForTheRest(t *testing.T) {
	alone, three := newRestart(false, 1), newRestart(false, 1, 2)
	if three.run(pollTime - peers.HeartbeatInterval); three.backs(older) {
		t.Error("the poll did not wait")
	}
	if three.run(4 * peers.HeartbeatInterval); !three.backs(older) {
		t.Error("two answers were not enough")
	}
	if alone.run(time.Minute); alone.backs(older) {
		t.Error("one answer was enough")
	}
}

func TestThereIsNoPollWhileAPeerHasALeader(t *testing.T) {
	r := newRestart(false, 1, 2)
	r.says[1].HasLeader = true
	if r.run(time.Minute); r.Fence() != 0 {
		t.Error("the term was raised")
	}
}

func TestThreePeersGetTimeToElectAndThenArePolled(t *testing.T) {
	r := newRestart(false, 1, 2, 3, 4)
	if r.run(pollTime - peers.HeartbeatInterval); r.Fence() != 0 {
		t.Error("the others' election was disturbed")
	}
	if r.run(4 * peers.HeartbeatInterval); !r.backs(older) {
		t.Error("we still wait for peers that cannot elect")
	}
}

// Its holder has time for as long as it answers. TestAHolderThatCanAnswerPassesItsLogOn, in package replica, shows that this ends.
func TestANewerLogObjectsUntilItsHolderHasHadTimeToDeliverIt(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[2].Last = newer
	if r.run(time.Minute); r.backs(older) || !r.backs(newer) {
		t.Error("the newest log was not required")
	}
	last := *r.says[2]
	r.says[2] = nil
	for range pollTime / peers.HeartbeatInterval { // it is still heard, but hears us no more
		last.Stamp.At = r.view.Now
		r.Hear(r.view.Hear(&last))
		r.run(peers.HeartbeatInterval)
	}
	if !r.backs(older) {
		t.Error("a peer that cannot deliver its log holds the group up")
	}
}

func TestARecoveredReplicaWaitsForANewerLogOnlyIfAPollMayHaveForgottenIt(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.ApplyNonce(ownLife)
	r.says[2].Last, r.says[3].Recovering = newer, true
	if r.run(time.Second); r.backs(older) {
		t.Error("it does not wait, though that peer may be polling unheard")
	}
	r.says[3].Polls = true
	if r.run(time.Second); r.backs(older) || !r.backs(newer) {
		t.Error("the newest log was not required")
	}
	r.says[4] = &peers.Heartbeat{ID: peers.FoundingID(4), Log: peers.Log{Term: 2, Last: older}}
	if r.run(time.Second); !r.backs(older) {
		t.Error("three that have recovered wait for two that may be faulty")
	}
}

func TestWhatAPeerKnewToBeCommittedIsNeverPassedOver(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[3].Last, r.says[3].Commit = newer, newer
	r.run(peers.HeartbeatInterval)
	r.says[3] = nil
	if r.run(time.Minute); r.backs(older) || !r.backs(newer) {
		t.Error("a committed entry was forgotten")
	}
}

func TestAVoteNeedsARecentPreVoteForTheSameCandidateAndTerm(t *testing.T) {
	r := newRestart(false, 1, 2)
	r.run(2 * pollTime)
	candidate, term := peers.FoundingID(1), r.view.Own.Term+1
	if r.MayVote(candidate, term) || !r.backs(older) || r.MayVote(peers.FoundingID(2), term) || r.MayVote(candidate, term+1) || !r.MayVote(candidate, term) {
		t.Error("the vote did not follow the pre-vote")
	}
	if r.run(pollTime); r.MayVote(candidate, term) {
		t.Error("an old pre-vote was enough")
	}
}

func TestEvidenceOfAnOldDiskBarsAPoll(t *testing.T) {
	copied, seen := newRestart(true, 1, 2), newRestart(false, 1, 2)
	seen.says[1].Furthest = peers.Progress{ID: peers.FoundingID(0), Life: ownLife - 2, Term: 2, Index: newer.Index}
	for name, r := range map[string]*restart{"a copy": copied, "seen further along": seen} {
		if r.run(time.Minute); !r.Barred() || r.backs(newer) {
			t.Errorf("%s: it polls", name)
		}
	}
}

func TestALateHeartbeatDoesNotShortenAnAnswersTimeInThePoll(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[3].Last = newer
	r.run(peers.HeartbeatInterval)
	late := *r.says[3]
	r.run(pollTime + 4*peers.HeartbeatInterval)
	r.says[3] = nil
	r.run(peers.TouchTimeout)
	if r.Hear(r.view.Hear(&late)); r.backs(older) || !r.backs(newer) {
		t.Error("an answer left the poll early")
	}
}

func TestAPollEndsRecoveryOnlyWithTheLeadersLogOnDisk(t *testing.T) {
	r := newRestart(false, 1, 2)
	r.run(2 * pollTime)
	v, candidate := &r.view, peers.FoundingID(1)
	if !r.backs(older) || !r.MayVote(candidate, v.Own.Term+1) {
		t.Fatal("the poll allowed no vote")
	}
	v.Own.Term, v.Vote, v.Leader = v.Own.Term+1, candidate, candidate
	if r.Step(false); !r.Recovering() {
		t.Error("the vote alone was enough")
	}
	if r.Step(true); r.Recovering() {
		t.Error("the leader's log was not enough")
	}
}

func TestAPeerThatIsAheadAgainHasTimeToDeliverAgain(t *testing.T) {
	r, newest := newRestart(false, 1, 2), storage.Position{Index: 14, Term: 2}
	r.says[2].Last = newer
	r.run(pollTime + time.Second)
	r.view.Own.Last = newer // it has delivered
	if r.run(3 * time.Second); r.backs(older) {
		t.Error("a peer that has delivered its log was passed over")
	}
	r.says[2].Last = newest
	if r.run(time.Second); r.backs(newer) || !r.backs(newest) {
		t.Error("the newest log was not required")
	}
}

func TestALeaderRecoversOnlyOnceItsLogIsOnItsDisk(t *testing.T) {
	r := newRestart(false, 1, 2, 3, 4)
	r.run(time.Second)
	own := &r.view.Own
	own.DurableTerm, own.Term, own.Last, own.Leads = own.Term, own.Term+1, newer, true
	if r.Step(false); !r.Recovering() {
		t.Error("the others' votes were enough")
	}
	own.DurableTerm = own.Term
	if r.Step(false); r.Recovering() {
		t.Error("its own disk was not enough")
	}
}

func TestAPeerThatFallsSilentDoesNotMakeAPollWaitTwice(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[1].Recovering, r.says[2].Recovering = true, true
	r.run(pollTime - peers.HeartbeatInterval)
	r.says[3] = nil
	if r.run(4 * peers.HeartbeatInterval); !r.backs(older) {
		t.Error("its last answer, from before the fence, still holds up the poll")
	}
}

// Our earlier life may have acknowledged entries in that term, and its leader may still be at work.
func TestALateFirstAnswerInTheTermOfTheFenceIsNoPromise(t *testing.T) {
	r := newRestart(false, 1, 2)
	r.says[1].Recovering = true
	r.run(time.Second)
	early := r.Fence()
	r.says[3] = &peers.Heartbeat{ID: peers.FoundingID(3), Log: peers.Log{Term: early, Last: older}}
	if r.run(pollTime); early == 0 || r.Fence() <= early {
		t.Errorf("the fence was at %d, and is at %d", early, r.Fence())
	}
}

func TestAPollBeginsBesideLeadersThatTakeTurnsAtCommittingNothing(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[1].HasLeader, r.says[1].Leads, r.says[1].Delay = true, true, pollTime*3/4
	if r.run(2 * pollTime); r.Fence() == 0 {
		t.Error("there was no poll")
	}
}

// It could not vote in the election that it would cause.
func TestACopyRaisesNoFence(t *testing.T) {
	r := newRestart(true, 1, 2)
	if r.run(3 * pollTime); r.Fence() != 0 || r.Status().Polls {
		t.Errorf("it polls, with a fence of %d", r.Fence())
	}
}

func TestAHolderThatHasBeenAnsweringMayBeLateButNotEverLater(t *testing.T) {
	for late, objects := range map[time.Duration]bool{3 * time.Second: true, time.Hour: false} {
		r := newRestart(false, 1, 2)
		holder := peers.Heartbeat{ID: peers.FoundingID(3), Log: peers.Log{Last: newer}}
		for v := &r.view; v.Now < 8*time.Second; r.run(peers.HeartbeatInterval) {
			sentAt := max(v.Now/5, v.Now-late) // its link carries a fifth of what it sends
			holder.Stamp, holder.Echo, holder.Term = peers.Stamp{Life: 1, At: sentAt}, peers.Stamp{Life: ownLife, At: sentAt}, v.Own.Term
			r.Hear(v.Hear(&holder))
		}
		if r.backs(older) == objects {
			t.Errorf("with answers up to %v late, the poll backs an older log: %t", late, objects)
		}
	}
}

func TestPiecesStandInForTheHeartbeatsThatTheyCrowdOut(t *testing.T) {
	r := newRestart(false, 1, 2, 3)
	r.says[2].Last = newer
	r.run(time.Minute)
	r.says[2] = nil
	for began := r.view.Now; r.view.Now-began < slowAnswerTime+pollTime; r.run(peers.HeartbeatInterval) {
		if r.HearPiece(&r.view.Peers[2], r.view.Now); r.view.Now-began < slowAnswerTime && r.backs(older) {
			t.Fatal("a holder was passed over while its pieces were arriving")
		}
	}
	if !r.backs(older) {
		t.Error("a holder that has ceased to answer holds the group up")
	}
}
