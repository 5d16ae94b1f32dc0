package coordinator

import (
	"math/rand/v2"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
)

// Validators send one payment, ask about it, or ask about another with its tag, in any order and at any stage of its work.
func TestPatientQuestionsInAnyOrderHearOnlyOfTheirOwnPayment(t *testing.T) {
	const seeds = 60
	for seed := range uint64(seeds) {
		r, p := rand.New(rand.NewPCG(seed, 0)), newPath(t, 2, 5)
		m, stranger := p.submit(1), p.validators[4]
		own, other := m.Swaps[0].Ref, m.Swaps[0].Ref
		other.Tail[0] ^= 1
		spoke, heard := map[protocol.Node]bool{}, map[protocol.Node]bool{}
		p.heard = func(to protocol.Node, m *protocol.Answers) {
			confirmed := len(m.Confirmed) > 0
			for _, reply := range m.Replies {
				confirmed = confirmed || reply.Answer == protocol.Confirmed
				if to != stranger && (reply.Tail != own.Tail || reply.Answer != protocol.Confirmed && reply.Answer != protocol.Undecided) {
					t.Fatalf("seed %d: %v heard %+v", seed, to, reply)
				}
			}
			if confirmed && (to == stranger || !spoke[to] || len(p.holding) == 0) {
				t.Fatalf("seed %d: %v heard of a confirmation that is not its own, or is too early", seed, to)
			}
			heard[to] = heard[to] || confirmed || len(m.Replies) > 0
		}
		for i, sentAt := 0, r.IntN(6); i < 14; i++ {
			v, ask := p.validators[r.IntN(5)], &protocol.Ask{Refs: []protocol.Ref{own}, Serial: uint64(i + 1), Number: uint64(i + 1), Patient: true}
			switch {
			case i == sentAt:
				v = p.validators[0]
				p.after(0, v, m)
			case v == stranger:
				ask.Refs[0] = other
				p.after(0, v, ask)
			case i > sentAt && r.IntN(5) == 0:
				p.after(0, v, m)
			default:
				p.after(0, v, ask)
			}
			if spoke[v] = true; r.IntN(2) == 0 {
				p.round()
			}
		}
		for range 4 {
			p.settle()
		}
		for v := range spoke {
			if !heard[v] {
				t.Errorf("seed %d: %v heard nothing", seed, v)
			}
		}
	}
}
