package health

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// linked reports whether neither of two members that answered says that their link is down.
func (g *Group) linked(a, b protocol.Site) bool {
	return !g.members[a].Links.Down.Has(b) && !g.members[b].Links.Down.Has(a)
}

// survives reports whether, with some sites lost, a sound member is linked to enough others to lead.
func (g *Group) survives(lost protocol.SiteSet) bool {
	left := sitesWhere(func(site protocol.Site) bool { return g.sound(site) && !lost.Has(site) })
	return slices.ContainsFunc(left, func(leader protocol.Site) bool {
		followers := slices.DeleteFunc(slices.Clone(left), func(site protocol.Site) bool { return site == leader || !g.linked(leader, site) })
		return len(followers)+1 >= protocol.Majority
	})
}

// sitesToSpare returns how many sites the group can lose, whichever they are. It is negative if the group has too few already.
func (g *Group) sitesToSpare() int {
	spare := protocol.Sites
	for lost := range protocol.SiteSet(1 << protocol.Sites) {
		if !g.survives(lost) {
			spare = min(spare, lost.Len()-1)
		}
	}
	return spare
}

// led reports whether the group has a leader. That may be one which did not answer us, if enough of its followers hear it.
func (g *Group) led() bool {
	return g.leader != nil || len(sitesWhere(func(leader protocol.Site) bool {
		followers := sitesWhere(func(site protocol.Site) bool { return g.sound(site) && g.members[site].Links.Leader.Has(leader) })
		return g.members[leader] == nil && len(followers) >= protocol.Majority
	})) > 0
}

// hearsALeader reports whether some member that answered leads, or hears one that does. No leader outlasts its majority by much.
func (g *Group) hearsALeader() bool {
	return slices.ContainsFunc(g.members[:], func(r *Report) bool { return r != nil && (r.Leads() || r.Links.Leader != 0) })
}

// findBrokenLinks names the pairs of sites between which some group's sound members cannot talk.
func (s *Status) findBrokenLinks() {
	var pairs []string
	for a := range protocol.Site(protocol.Sites) {
		for b := a + 1; b < protocol.Sites; b++ {
			broken := func(g Group) bool { return g.replicated() && g.sound(a) && g.sound(b) && !g.linked(a, b) }
			if slices.ContainsFunc(s.Groups, broken) {
				pairs = append(pairs, fmt.Sprintf("%s-%s", a, b))
			}
		}
	}
	s.note(Degraded, pairs, "Replicas cannot talk between the sites %s.", "Check the network and the firewalls there. The metric kestrel_link_up says which groups.")
}
