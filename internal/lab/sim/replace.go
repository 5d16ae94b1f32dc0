package sim

import (
	"slices"
	"time"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// replacedEntries is in no drawn mix, since below level 3 no follower applies an entry ahead. From that level on, one ordinary seed in so many has it often.
var replacedEntries = rareFault{injection{kind: "replace-saved-entries", aim: atLeaderOf(protocol.Shard), inject: replaceSavedEntries}, 5}

// What a replica logs when it undoes entries.
const replacedPath, undoneToSavePath = "undoing entries that have been replaced", "undoing entries for a checkpoint"

func (r *simulation) replacesEntries() bool {
	return r.has(replacedEntries) && (!r.ordinary || r.Level >= release.Columns)
}

// splitGroup cuts both ways, since entries that reach the other side would be committed there.
func splitGroup(n network, victims []*node) func() {
	victim := among(victims)
	return n.Cut(func(from, to protocol.Node) bool { return from.At(to.Site) == to && victim(from) != victim(to) })
}

// replaceSavedEntries leaves a shard's leader with one follower and plenty of work, so that the follower applies
// entries which never commit. The two return once the other three have committed entries of their own.
func replaceSavedEntries(n *injector, victims []*node) func() {
	const longest = 3 * time.Second
	old, group := victims[0], victims[0].log.group
	followers := slices.DeleteFunc(shuffled(n.Rand, n.cluster.nodes), func(v *node) bool { return v == old || v.log.group != group })
	reunite := n.strike(injection{kind: "split-a-group", inject: onNetwork(splitGroup)}, []*node{followers[0], old}, longest)
	began, term := n.Now(), group.newest.Term
	n.every(10*time.Millisecond, func() bool {
		if lastOf(group.committed).Term > term {
			reunite()
			return false
		}
		if old.leads() {
			n.traffic.soon(n.traffic.pay)
		}
		return n.Now() < began+longest
	})
	return func() {}
}
