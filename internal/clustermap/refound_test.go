package clustermap

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
)

func (r *rig) refound(m *Map, others ...*Map) *Map {
	return must(m.Refound(r.place(groupOf(protocol.Map, 0)...), r.now, others...))
}

// A founding has failed, and the old map has carried on.
func TestTheNextFoundingKeepsWhatAFailedOneWouldUndo(t *testing.T) {
	for name, change := range map[string]func(*rig){
		"a revocation":  func(r *rig) { r.want("", operator, Command{Verb: Revoke, Serial: "a"}) },
		"a provider":    func(r *rig) { r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "a"}) },
		"a shard":       func(r *rig) { must(r.add(protocol.Shard)); r.expect(Done, "") },
		"a coordinator": func(r *rig) { must(r.add(protocol.Coordinator)); r.expect(Done, "") },
		"a removal":     func(r *rig) { r.Map = r.Next(); r.NextShard++ },
		"a move": func(r *rig) {
			r.Map = r.Next()
			moved := r.Nodes[named("shard-0-a")]
			moved.Generation = r.Version
			r.Nodes[named("shard-0-a")] = moved
		},
	} {
		r := newRig(t)
		root := r.Map
		orphan := r.refound(root)
		change(r)
		if (Succession{Old: r.Map, New: orphan}).Check() == nil || (Succession{Old: root, New: orphan}).Check() != nil || (Succession{Old: root, New: r.Map}).Check() != nil {
			t.Errorf("%s: it is not just the failed founding that undoes it", name)
		}
		copies := []*Map{root, orphan, r.Map}
		next := r.refound(Furthest(copies), copies...)
		if Furthest(copies) != r.Map || next.Epoch() != 2 || (Succession{Old: r.Map, New: next}).Check() != nil || (Succession{Old: orphan, New: next}).Check() != nil {
			t.Errorf("%s: the next founding is from version %d, and makes %s", name, Furthest(copies).Version, next.Encode())
		}
	}
}

// A node that was away has the only copy of two revocations, and the new epoch has worked since.
func TestAFoundingJoinsRevocationsButNeverGoesBackBeforeAnEpochThatWorked(t *testing.T) {
	r := newRig(t)
	r.want("", operator, Command{Verb: Accept, Provider: "bank", Serial: "a"})
	worked := r.refound(r.Map).Next()
	r.want("", operator, Command{Verb: Revoke, Provider: "bank"})
	away := r.Map
	if Furthest([]*Map{away, worked}) != worked {
		t.Error("it goes back to the earlier epoch")
	}
	if next := r.refound(worked, away); (Succession{Old: away, New: next}).Check() != nil || (Succession{Old: worked, New: next}).Check() != nil || len(next.Providers["bank"].Serials) > 0 {
		t.Errorf("the founding makes %s", next.Encode())
	}
	r.want("", operator, revoking("shard-0-a"))
	if next := r.refound(worked, r.Map); !next.Knows(named("shard-0-a"), 0) || (Succession{Old: r.Map, New: next}).Check() == nil {
		t.Error("replicas that were replaced have revoked a node, or the fork goes unseen")
	}
}

func TestTheStatusNamesANodeThatHasALaterEpoch(t *testing.T) {
	r := newRig(t)
	r.change = func(report *health.Report) {
		if report.Node == named("validator-0-e") {
			report.MapVersion = FirstVersion(1)
		}
	}
	if status := r.Diagnose(r.reports()); !strings.Contains(string(encode(status)), "never had is on validator-0-e") {
		t.Errorf("the status is %s", encode(status))
	}
}

// A founding failed while a group was being removed, and the old map has finished that.
func TestAFailedFoundingBringsBackNoGroupThatWasRemoved(t *testing.T) {
	for name, begin := range map[string]func(*rig){
		"a shard": func(r *rig) { must(r.DrainShard(1, r.reports())) },
		"validators": func(r *rig) {
			must(r.add(protocol.Validator))
			r.expect(Done, "")
			must(r.RemoveValidator(0, r.reports()))
			r.expect(Leaving, "told")
			r.now = r.now.Add(leavingTime)
		},
	} {
		r := newRig(t)
		begin(r)
		root, orphan := r.Map, r.refound(r.Map)
		r.expect(Done, "")
		if (Succession{Old: r.Map, New: orphan}).Check() == nil || (Succession{Old: root, New: orphan}).Check() != nil || (Succession{Old: root, New: r.Map}).Check() != nil {
			t.Errorf("%s: it is not just the failed founding that undoes the removal", name)
		}
		copies := []*Map{root, orphan, r.Map}
		if next := r.refound(Furthest(copies), copies...); len(next.Nodes) != len(r.Nodes) || (Succession{Old: orphan, New: next}).Check() != nil {
			t.Errorf("%s: the next founding makes %s", name, next.Encode())
		}
	}
}

func TestARevokedProviderKeepsNoCredentialThatAnOldVersionEarnedIt(t *testing.T) {
	signed := newRig(t).Map
	signed.Accept("thief", "a1")
	signed.Accept("bank", "a2")
	m := signed.Next()
	must(0, m.Revoke("thief", ""))
	m.Accept("thief", "b1")
	m.Accept("bank", "b2")
	names := m.WithdrawRenewals(signed, func(serial string) bool { return serial[0] == 'b' })
	if len(names) != 1 || m.Admits(protocol.Provider, "thief", "b1") || !m.Admits(protocol.Provider, "bank", "b2") {
		t.Errorf("it names %v, and the providers are %v", names, m.Providers)
	}
}
