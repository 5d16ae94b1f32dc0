//go:build long

package story

import (
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"testing"
	"unsafe"

	"kestrel.example/kestrel/internal/protocol"
)

// The story in this file flips each bit of an attempt, of its Resolves and of its payment's hashes in turn, at each
// moment at which they wait in a leader's memory. The first orders are lost, so that whatever is kept for a repeat is used.

// A moment plays a payment that spends at the left shard and pays at the right one, up to a point. It returns the memory to flip.
type moment func(*leader) any

var moments = map[string]moment{
	"before any vote": func(a *leader) any {
		a.intercept(left)
		a.intercept(right)
		return a.Coordinator
	},
	"between the votes": func(a *leader) any {
		a.commit()
		a.talk(right)
		a.intercept(left)
		return a.Coordinator
	},
	"before the Decide and the Resolves leave": func(a *leader) any {
		a.commit()
		a.talk(right)
		for _, votes := range a.votesOf(left) {
			a.must(a.Receive(a.now, protocol.Node{Role: protocol.Shard, Group: left}, votes))
		}
		return a.Coordinator
	},
	"before the Resolves are repeated": func(a *leader) any {
		a.commit()
		a.talk(right, left)
		a.intercept(left)
		a.intercept(right)
		return a.Coordinator
	},
	"before a shard logs its Prepare": func(a *leader) any { return a.leaveAtShard(right) },
	"before a shard logs its Resolve": func(a *leader) any {
		a.commit()
		a.talk(right, left)
		return a.leaveAtShard(right)
	},
}

func (l *leader) leaveAtShard(group int) any {
	for _, m := range l.intercept(group) {
		l.must(l.shards[group].Receive(l.now, l.Self, m))
	}
	return l.shards[group].Shard
}

var deciding = regexp.MustCompile(`^\.(entry\.orders|runner\.runs\[\]\.(standings|numbers|attempts\[\]\.(missing|request\.(swap|confirmed))|participants\[\]\.(account|Prepare)))`)

// decidingBytes lists the bytes of the numbers in a leader's memory on which a payment's outcome or its coins depend.
func decidingBytes(machine any) (bytes []*byte, names []string) {
	found, l := numbers{map[[2]any]bool{}, map[string][]reflect.Value{}}, field(reflect.ValueOf(machine), "leader")
	if l.Elem().FieldByName("runner").IsValid() {
		found.find(valueAt(l, "runner.runs"), ".runner.runs")
	} else {
		found.find(valueAt(l, "entry.orders"), ".entry.orders")
	}
	for _, path := range slices.DeleteFunc(slices.Sorted(maps.Keys(found.byPath)), func(path string) bool { return !deciding.MatchString(path) }) {
		for _, v := range found.byPath[path] {
			for i := range v.Type().Size() {
				bytes, names = append(bytes, (*byte)(unsafe.Add(v.Addr().UnsafePointer(), i))), append(names, path)
			}
		}
	}
	return bytes, names
}

func TestNoBitOfAnAttemptAResolveOrAHashMakesOrLosesMoney(t *testing.T) {
	for name, reach := range moments {
		for _, want := range []protocol.Answer{protocol.Confirmed, protocol.InputAbsent} {
			t.Run(fmt.Sprint(name, "/answer ", want), func(t *testing.T) {
				t.Parallel()
				bits, stops := 1, 0
				for bit := 0; bit < bits && !t.Failed(); bit++ {
					t.Run(fmt.Sprint(bit), func(t *testing.T) { // which frees the stage's memory
						var stopped bool
						if bits, stopped = flipInAPayment(newStage(t), reach, want, bit); stopped {
							stops++
						}
					})
				}
				t.Logf("%d bits were flipped, and %d of them stopped the leader", bits, stops)
			})
		}
	}
}

func flipInAPayment(s *stage, reach moment, want protocol.Answer, bit int) (bits int, stopped bool) {
	in, out := s.coinAt(left), s.coinAt(right)
	before, after := coins{in}, coins{out}
	if want == protocol.InputAbsent {
		before, after = nil, nil
	}
	a := s.open(before...)
	p := a.payment(coins{in}, coins{out})
	a.submit(p)
	machine := reach(a)
	bytes, names := decidingBytes(machine)
	*bytes[bit/8] ^= 1 << (bit % 8)
	s.alarms.harmed = true
	defer func() {
		if s.Failed() {
			s.Log("the bit was in", names[bit/8])
		}
	}()
	func() {
		defer func() { stopped = recover() != nil }()
		s.run([]int{left, right, third}, a)
	}()
	if stopped && machine == any(a.Coordinator) {
		a = a.successor()
	} else if stopped {
		s.shards[right].dropLeader()
	}
	a.submit(p)
	s.settle(a)
	if got := s.answers[p.Tag]; len(got) == 0 || slices.ContainsFunc(got, func(answer protocol.Answer) bool { return answer != want }) {
		s.Errorf("the payment got the answers %v", got)
	}
	s.expectCoins(after...)
	return 8 * len(bytes), stopped
}
