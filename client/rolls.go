package client

import (
	"slices"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/provider/roll"
)

// shownRolls holds the well-signed rolls of one round that are newer than the client's own.
//
// No genuine roll is signed by replicas that an earlier one shuts out. So if two contradict each other like that, a thief has made one of them
// with three credentials of the map, and a client that has neither cannot tell which. It disregards the later if more sites contradict it than do not.
type shownRolls []shownRoll

type shownRoll struct {
	roll.Roll
	site string
}

func (c *Client) addRoll(shown shownRolls, l *listing) shownRolls {
	if l == nil {
		return shown
	} else if same := slices.IndexFunc(shown, func(r shownRoll) bool { return r.Proof.Text == l.roll.GetText() }); same >= 0 {
		return append(shown, shownRoll{shown[same].Roll, l.site()})
	}
	own := c.roster.proven()
	if r := c.newerRoll(own, l); r.Version > own.Version {
		return append(shown, shownRoll{r, l.site()})
	}
	return shown
}

// newestRoll returns the newest of those that it does not disregard, or the client's own.
func (c *Client) newestRoll(shown shownRolls) roll.Roll {
	newest := c.roster.proven()
	for _, r := range shown {
		sites, against := map[string]bool{}, map[string]bool{}
		for _, other := range shown {
			if sites[other.site] = true; other.Version < r.Version && c.newerRoll(other.Roll, &listing{roll: r.Proof}).Version != r.Version {
				against[other.site] = true
			}
		}
		if r.Version > newest.Version && 2*len(against) <= len(sites) {
			newest = r.Roll
		}
	}
	return newest
}

// savedRoll checks the roll of an earlier run again, since the authority that it rests on may have been stolen, and replaced.
func (c *Client) savedRoll() roll.Roll {
	return c.newerRoll(roll.Roll{}, &listing{roll: loadState[*api.SignedRoll](c.state, rollFile)})
}
