package story

import (
	"reflect"
	"strconv"
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/base/timing"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/replica/witness/guard"
)

// The stories in this file flip a bit that no witness could find. A long one in workingstate_test.go flips every such field.

// valueAt returns what is at a path of fields and indexes within a machine.
func valueAt(v reflect.Value, path string) reflect.Value {
	for step := range strings.SplitSeq(path, ".") {
		if i, err := strconv.Atoi(step); err == nil {
			v = v.Index(i)
		} else if v.Kind() == reflect.Pointer {
			v = field(v, step)
		} else {
			v = field(v.Addr(), step)
		}
	}
	return v
}

func invert(v reflect.Value, bit int) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() ^ 1<<bit)
	case v.CanUint():
		v.SetUint(v.Uint() ^ 1<<bit)
	default:
		v.SetBool(!v.Bool())
	}
}

// One shard has voted yes, and the other is about to vote absent.
func TestLeaderStopsBeforeItActsOnAValueThatHasChanged(t *testing.T) {
	for _, path := range []string{
		"runs.0.attempts.0.missing.value", "runs.0.standings.0.value.awaited", "runs.0.standings.0.value.confirmed", "runs.0.standings.0.value.undecided",
		"runs.0.numbers.given.0.number", "runs.0.participants.1.touches.0", "runs.0.attempts.0.request.swap.Tail.3", "runs.0.attempts.0.request.swap.Outputs.0.9",
		"runs.0.id.Sequence", "runs.0.participants.0.holding", "runs.0.participants.1.voted", "last.Term",
	} {
		t.Run(path, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in, s.coinAt(right)}, coins{s.coinAt(left)})
			a.submit(p)
			a.commit()
			a.talk(left)
			invert(valueAt(reflect.ValueOf(a.Coordinator), "leader.runner."+path), 0)
			func() {
				defer func() {
					if cause := recover(); cause != guard.ErrChanged {
						t.Errorf("the leader stopped with %v", cause)
					}
				}()
				s.run([]int{left, right, third}, a)
			}()
			s.expect(p)

			a = a.successor()
			a.submit(p)
			s.settle(a)
			s.expect(p, protocol.InputAbsent)
			s.expectCoins(in)
		})
	}
}

// A message from one peer has the leader check nothing of what it keeps for its peers, and must not hide a change there.
func TestAChangeInWhatALeaderKeepsForAPeerStopsItWithinATick(t *testing.T) {
	for _, path := range []string{"links.byShard.0.awaited", "links.byShard.1.quietSince", "intake.queue.paths.1.flying", "intake.arrivals.byValidator.0.lately"} {
		t.Run(path, func(t *testing.T) {
			s := newStage(t)
			in := s.coinAt(left)
			a := s.open(in)
			p := a.payment(coins{in}, coins{s.coinAt(right)})
			a.submit(p)
			votes := a.votesOf(left)
			invert(valueAt(reflect.ValueOf(a.Coordinator), "leader."+path), 20)
			defer func() {
				if cause := recover(); cause != guard.ErrChanged {
					t.Errorf("the leader stopped with %v", cause)
				}
			}()
			s.must(a.Receive(s.now, protocol.Node{Role: protocol.Shard, Group: left}, votes[0]))
			s.must(a.Receive(s.now, validator, &protocol.Submit{Swaps: []protocol.Swap{a.payment(coins{in}, nil)}}))
			s.now += timing.Tick
			a.step()
		})
	}
}
