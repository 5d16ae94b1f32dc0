package coordinator

import (
	"maps"
	"slices"
	"sync"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

func (p *path) take(m *protocol.Submit) {
	p.lead(func() { p.must(p.leader.Receive(p.now, p.validators[0], m)) })
}

func (p *path) expect(want map[protocol.Answer]int) {
	p.Helper()
	if p.settle(); !maps.Equal(p.answers, want) {
		p.Fatalf("the answers are %v, want %v", p.answers, want)
	}
	clear(p.answers)
}

func TestALotIsJudgedByTheKeysThatTheLeaderHasWhenItTakesIt(t *testing.T) {
	p, checker := newPath(t, 2, 5), protocol.Node{Role: protocol.Checker}
	before, between := p.submit(3), p.submit(4)
	p.leader.Read(before)
	p.leader.Keys.Follow(noLuck{}, []protocol.Node{checker}, func(protocol.Node) uint64 { return 1 })
	p.leader.Read(between)
	p.take(before)
	p.expect(map[protocol.Answer]int{protocol.Unstamped: 3})
	p.leader.Keys.Take(checker, new(protocol.Key))
	p.take(between)
	p.expect(map[protocol.Answer]int{protocol.Confirmed: 4})
}

func TestAChangeInALotThatWaitsStopsTheLeader(t *testing.T) {
	for name, change := range map[string]func(*protocol.Swap){
		"tag":    func(s *protocol.Swap) { s.Tag[15] ^= 1 },
		"tail":   func(s *protocol.Swap) { s.Tail[0] ^= 1 },
		"expiry": func(s *protocol.Swap) { s.Expiry ^= 1 << 30 },
		"input":  func(s *protocol.Swap) { s.Inputs[0][31] ^= 1 },
		"output": func(s *protocol.Swap) { s.Outputs[0][0] ^= 1 },
		"length": func(s *protocol.Swap) { s.Outputs = s.Outputs[:len(s.Outputs)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPath(t, 2, 5)
			m := p.submit(1)
			p.leader.Read(m)
			change(&m.Lot.(*lot).payments[0].Item.swap)
			defer func() {
				if cause := recover(); cause != guard.ErrChanged || len(p.answers)+len(p.holding) > 0 {
					t.Errorf("the leader stopped with %v, after the answers %v and %d Prepares", cause, p.answers, len(p.holding))
				}
			}()
			p.take(m)
			p.settle()
		})
	}
}

func TestLotsAreReadWhileTheLeaderWorks(t *testing.T) {
	const lots, each = 8, 100
	p, read := newPath(t, 3, 5), make(chan *protocol.Submit, lots)
	var readers sync.WaitGroup
	for range lots {
		m := p.submit(each)
		readers.Go(func() {
			p.leader.Read(m)
			read <- m
		})
	}
	for range lots {
		p.leader.Keys.Follow(noLuck{}, []protocol.Node{{Role: protocol.Checker}}, func(protocol.Node) uint64 { return 0 })
		p.take(<-read)
		p.round()
	}
	readers.Wait()
	p.expect(map[protocol.Answer]int{protocol.Confirmed: lots * each})
}

func TestQuestionsLeaveNothingInTheIndex(t *testing.T) {
	p := newPath(t, 2, 5)
	m, ask := p.submit(100), &protocol.Ask{Serial: 1, Patient: true}
	for i := range m.Swaps {
		if ask.Refs = append(ask.Refs, m.Swaps[i].Ref); i < 10 { // a twin, whose payment never comes
			ask.Refs[i].Tail[0]++
		}
	}
	m.Swaps = m.Swaps[:70]
	p.after(0, p.validators[1], ask)
	p.after(1, p.validators[0], m)
	p.expect(map[protocol.Answer]int{protocol.Confirmed: 70 + 60})
	p.settle()
	p.expect(map[protocol.Answer]int{protocol.Undecided: 10 + 30})
	if in := &p.leader.leader.intake; in.pending.byTag.Len()+in.pending.requests+in.pending.questions+len(in.questions.held) > 0 {
		t.Errorf("the index has %d records, and counts %d requests and %d questions", in.pending.byTag.Len(), in.pending.requests, in.pending.questions)
	}
}

// A validator that sends a payment again may have dropped its first frame.
func TestOnlyFirstCopiesAreConfirmedByTheirPlaces(t *testing.T) {
	const payments, repeated = 200, 70
	p := newPath(t, 2, 5)
	m, refs := p.submit(payments), []protocol.Ref(nil)
	for i := range m.Swaps {
		refs = append(refs, m.Swaps[i].Ref)
	}
	asked := slices.Clone(refs)
	slices.Reverse(asked)
	frames, byPlace, byTag := map[uint64][]protocol.Ref{1: refs, 2: asked}, map[protocol.Node][]protocol.Ref{}, map[protocol.Node]int{}
	p.heard = func(to protocol.Node, m *protocol.Answers) {
		byTag[to] += len(m.Replies)
		for _, places := range m.Confirmed {
			if !places.Fits(frames[places.Frame]) {
				t.Fatalf("the places %+v do not fit their frame", places)
			}
			for _, at := range places.At {
				byPlace[to] = append(byPlace[to], frames[places.Frame][at])
			}
		}
	}
	sender, asker, third := p.validators[0], p.validators[1], p.validators[2]
	m.Number = 1
	p.after(0, asker, &protocol.Ask{Refs: asked, Serial: 1, Patient: true, Number: 2})
	p.after(0, sender, m)
	p.after(1, sender, &protocol.Submit{Swaps: m.Swaps[:repeated], Number: 3})
	p.after(1, asker, &protocol.Ask{Refs: asked[:repeated], Serial: 2, Patient: true, Number: 4})
	p.after(1, third, &protocol.Submit{Swaps: m.Swaps, Number: 5})
	p.expect(map[protocol.Answer]int{protocol.Confirmed: 3 * payments})
	sorted := func(refs []protocol.Ref) []protocol.Ref {
		return slices.SortedFunc(slices.Values(refs), func(a, b protocol.Ref) int { return slices.Compare(a.Tag[:], b.Tag[:]) })
	}
	if !slices.Equal(sorted(byPlace[sender]), sorted(refs[repeated:])) || !slices.Equal(sorted(byPlace[asker]), sorted(asked[repeated:])) || byTag[third] != payments {
		t.Errorf("%d and %d were confirmed by their places, and %v by their tags", len(byPlace[sender]), len(byPlace[asker]), byTag)
	}
}

// Bug 4201.
func TestInABacklogAQuestionJustAfterItsConfirmationNeedsNoEntry(t *testing.T) {
	p := newPath(t, 2, 5)
	p.leader.enter()
	p.leader.leader.intake.questions.recent.watch(p.now, true)
	p.leader.leave()
	m := p.submit(1)
	own, twin, later := m.Swaps[0].Ref, m.Swaps[0].Ref, m.Swaps[0].Ref
	twin.Tail[0]++
	later.Expiry += 100
	p.take(m)
	p.expect(map[protocol.Answer]int{protocol.Confirmed: 1})
	atOnce := func(ref protocol.Ref) bool {
		p.lead(func() {
			p.must(p.leader.Receive(p.now, p.validators[1], &protocol.Ask{Refs: []protocol.Ref{ref}, Serial: 1}))
		})
		defer func() { p.settle(); clear(p.answers) }()
		return p.answers[protocol.Confirmed] > 0
	}
	if !atOnce(own) || atOnce(twin) || atOnce(later) {
		t.Error("the payment is not confirmed at once, or another with its tag is")
	}
	for until := p.now + 2*recentTime; p.now < until; {
		p.round()
	}
	if atOnce(own) {
		t.Error("the confirmation is never forgotten")
	}
}

// A client asks again at another validator when the first is lost. Through the log, that question could hear "undecided" just before the outcome.
func TestASecondValidatorsQuestionSharesTheOutcomeToo(t *testing.T) {
	p := newPath(t, 2, 5)
	m, heard := p.submit(1), map[protocol.Node]int{}
	p.heard = func(to protocol.Node, m *protocol.Answers) { heard[to] += len(m.Replies) }
	ask := func(v protocol.Node) (listed int) {
		p.lead(func() {
			p.must(p.leader.Receive(p.now, v, &protocol.Ask{Refs: []protocol.Ref{m.Swaps[0].Ref}, Serial: 1, Patient: true}))
		})
		return p.leader.leader.intake.questions.open
	}
	ask(p.validators[1])
	p.lead(func() { p.must(p.leader.Receive(p.now, p.validators[0], m)) })
	if ask(p.validators[2]) != 0 {
		t.Error("the second validator's question goes through the log")
	}
	p.expect(map[protocol.Answer]int{protocol.Confirmed: 3})
	if heard[p.validators[0]] != 1 || heard[p.validators[1]] != 1 || heard[p.validators[2]] != 1 {
		t.Errorf("the answers went to %v", heard)
	}
}
