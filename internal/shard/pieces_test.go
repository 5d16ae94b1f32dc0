package shard

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"kestrel.example/kestrel/internal/base/table"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/statemachine"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

var auditor = protocol.Node{Role: protocol.Validator}

// sortingFollower returns a follower that has begun to sort a range for an audit, and has a spend of one of its coins ahead.
// It also returns the range's folded coins at the cut, and the hashes that an undo will put back.
func sortingFollower(t *testing.T) (s *Shard, cut map[protocol.Hash]int, spent []protocol.Hash) {
	s = followerWith(t, 200_000) // so a range takes two steps
	t.Cleanup(s.Close)
	s.Limits.ViewPartBytes = 1 << 20
	s.configSum = guard.Shallow(&s.Config)
	s.Apply(EntryOf(0, &protocol.Orders{Audit: protocol.Marker{Number: 1}}))
	s.marked, cut = 0, map[protocol.Hash]int{}
	coins := s.set.Part(0)
	for _, h := range coins {
		h.Fold()
		cut[h]++
	}
	id := protocol.BatchID{Term: 1, Sequence: 1}
	prepare := protocol.NewPrepare(id, []protocol.Share{{Inputs: []protocol.Hash{coins[0], coins[len(coins)-1]}}})
	s.ApplyAhead(EntryOf(0, &protocol.Orders{Prepares: []protocol.Prepare{prepare}}), 1)
	spent = s.groups[0].batches[0].Inputs
	s.ApplyAhead(EntryOf(0, &protocol.Orders{Resolves: []protocol.Resolve{{Batch: id, Runs: []protocol.Run{{To: 1, Keep: true, Number: 1}}}}}), 1)
	s.answerView(auditor, protocol.ViewAsk{Number: 1, To: 1}, s.out.Post)
	if s.Step(statemachine.Clock{}); len(s.ahead) != 2 || s.sorter.unfinished() < 0 {
		t.Fatal("it is not both ahead and sorting")
	}
	return s, cut, spent
}

// stepUntilSorted takes a step, and another after any work that it asks for. It returns the messages and the verdict of them all.
func stepUntilSorted(s *Shard) (all statemachine.Effects) {
	for {
		effects := s.Step(statemachine.Clock{})
		all.Send, all.Local, all.Wrong = append(all.Send, effects.Send...), append(all.Local, effects.Local...), cmp.Or(all.Wrong, effects.Wrong)
		if len(effects.Work) == 0 {
			return all
		}
		doWork(effects.Work)
	}
}

func doWork(all []statemachine.Work) {
	for _, work := range all {
		work.Run()
		work.Done()
	}
}

// coinsIn adds up the views among some messages.
func coinsIn(sent []statemachine.Envelope) map[protocol.Hash]int {
	coins := map[protocol.Hash]int{}
	for _, envelope := range sent {
		if view, is := envelope.Message.(*protocol.View); is {
			for sign, list := range map[int][]byte{1: view.Plus, -1: view.Minus} {
				for _, h := range table.Records[protocol.Hash](list) {
					coins[h] += sign
				}
			}
		}
	}
	maps.DeleteFunc(coins, func(_ protocol.Hash, n int) bool { return n == 0 })
	return coins
}

func TestAnUndoAmidASortLeavesThePiecesAsTheyWereAtTheCut(t *testing.T) {
	s, cut, _ := sortingFollower(t)
	s.Undo()
	var sent []statemachine.Envelope
	for {
		effects := stepUntilSorted(s)
		sent = slices.Concat(sent, effects.Send, effects.Local)
		last := sent[len(sent)-1].Message.(*protocol.View)
		if last.To == 1 {
			break
		}
		s.answerView(auditor, protocol.ViewAsk{Number: 1, To: 1, Piece: last.NextPiece}, s.out.Post)
	}
	if len(sent) < 2 || !maps.Equal(coinsIn(sent), cut) {
		t.Errorf("%d replies do not add up to the range as it was at the cut", len(sent))
	}
}

// The request came while the replica was sound. A server sends [statemachine.Effects.Send] whatever has happened since.
func TestAReplicaThatIsFoundWrongAmidASortSendsNoPieces(t *testing.T) {
	s, _, spent := sortingFollower(t)
	spent[0][31] ^= 1
	s.Undo()
	effects := stepUntilSorted(s)
	if effects.Wrong == nil || s.sorter.unfinished() >= 0 {
		t.Fatal("the flip went unnoticed, or the sort has not ended")
	}
	if coins := coinsIn(effects.Send); len(coins) > 0 {
		t.Errorf("it sent %d coins of a view that is wrong", len(coins))
	}
}

func TestABitThatFlipsInACopyBeforeItIsSortedStopsTheReplica(t *testing.T) {
	s, _, _ := sortingFollower(t)
	work := s.Step(statemachine.Clock{}).Work
	s.sorter.parts[0].copy.plus[7][20] ^= 1
	doWork(work)
	defer func() {
		if recover() == nil {
			t.Error("it went on to answer")
		}
	}()
	s.Step(statemachine.Clock{})
}

func TestABitThatFlipsInThePiecesIsFoundOnceTheirFrameIsMade(t *testing.T) {
	s, _, _ := sortingFollower(t)
	sent := stepUntilSorted(s).Local[0]
	for _, list := range [][]byte{sent.Message.(*protocol.View).Plus, sent.Message.(*protocol.View).Minus} {
		for _, at := range []int{0, len(list) - 1}[:min(2, len(list))] {
			intact := sent.Intact()
			if list[at] ^= 1; !intact || sent.Intact() {
				t.Errorf("intact: %t before a flip in byte %d of %d, and %t after", intact, at, len(list), sent.Intact())
			}
			list[at] ^= 1
		}
	}
}

// Bug 7400.
func TestABitThatFlipsBesideThePiecesOfAReplyIsFoundToo(t *testing.T) {
	s, _, _ := sortingFollower(t)
	sent := stepUntilSorted(s).Local[0]
	view := sent.Message.(*protocol.View)
	was := *view
	for name, flip := range map[string]func(){
		"next piece": func() { view.NextPiece ^= 1 },
		"owned":      func() { view.Owned ^= 1 },
		"length":     func() { view.Plus = view.Plus[:len(view.Plus)-protocol.HashBytes] },
	} {
		if flip(); sent.Intact() {
			t.Errorf("a change of its %s went unnoticed", name)
		}
		*view = was
	}
}
