package main

import (
	"strings"
	"testing"
)

func TestOneSpareSiteTooManyIsCaught(t *testing.T) {
	const allServe, allVote = "serving serving serving serving serving", "leading following following following following"
	for _, c := range []struct {
		what, shard, validators string
		cut                     []string
		spare                   int
	}{
		{"a replica is being rebuilt", "leading following following following joining", allServe, nil, 1},
		{"two replicas are behind", "leading lagging following recovering following", allServe, nil, 0},
		{"a replica is behind, and another site is cut off", "leading lagging following following following", allServe, []string{"ea", "eb", "ec", "ed"}, 0},
		{"a validator is silent, and another is waiting", allVote, "silent waiting serving serving serving", nil, 1},
	} {
		counted := func() *Record {
			r := honest()
			out(r, "", c.cut...)
			r.Counts = []Count{{c.spare, []GroupStates{
				{"shard-0", strings.Fields(c.shard)}, {"validator-0", strings.Fields(c.validators)},
				{"coordinator-0", strings.Fields(allVote)}, {"map-0", strings.Fields("silent silent silent joining joining")},
			}, 155 * second, 156 * second}}
			return r
		}
		catches(t, counted, []lie{{c.what + ", and one more site is called spare", 15, func(r *Record) { r.Counts[0].SitesToSpare++ }}})
	}
}
