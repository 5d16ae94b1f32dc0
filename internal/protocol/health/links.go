package health

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
)

// believedSites is how many must give an answer before a client acts on it, since one validator may be stolen.
const believedSites = 2

// linked reports whether neither of two members that answered says that their link is down, or had no answer to its ping.
func (g *Group) linked(a, b protocol.Site) bool {
	reaches := func(from, to protocol.Site) bool {
		return !g.members[from].Links.Down.Has(to) && !slices.Contains(g.members[from].Unreached, g.first.At(to))
	}
	return reaches(a, b) && reaches(b, a)
}

// left reports whether a member is sound and keeps time, and is not among some sites that are lost.
func (g *Group) left(site protocol.Site, lost protocol.SiteSet) bool {
	return g.sound(site) && !(lost | g.slow).Has(site)
}

// around returns a member's site, and those of the members left that are linked to it.
func (g *Group) around(member protocol.Site, lost protocol.SiteSet) []protocol.Site {
	return sitesWhere(func(site protocol.Site) bool { return g.left(site, lost) && (site == member || g.linked(member, site)) })
}

// candidates returns the members that are linked to enough others to lead, with some sites lost.
func (g *Group) candidates(lost protocol.SiteSet) []protocol.Site {
	return sitesWhere(func(site protocol.Site) bool {
		return g.left(site, lost) && len(g.around(site, lost)) >= protocol.Majority
	})
}

// reachedBy reports whether a node could send requests to whichever of some members led, directly or by way of a follower.
func (g *Group) reachedBy(r *Report, leaders []protocol.Site, lost protocol.SiteSet) bool {
	open := func(site protocol.Site) bool { return !slices.Contains(r.Unreached, g.first.At(site)) }
	shut := func(leader protocol.Site) bool { return !slices.ContainsFunc(g.around(leader, lost), open) }
	return len(leaders) > 0 && (len(r.Unreached) == 0 || !slices.ContainsFunc(leaders, shut))
}

// Spares reports whether what is left without some sites could settle payments. Whatever says that a site may be stopped goes by this.
func (s *Status) Spares(lost protocol.SiteSet) bool {
	lost = s.withSharers(lost)
	return s.survives(lost) && (s.unforked == nil || s.unforked.survives(lost))
}

// Needs reports whether payments could settle with a node, and not without it. It is false if
// they could do without its whole site, so that a thief there cannot make the node seem needed.
func (s *Status) Needs(node protocol.Node, reports []Report) bool {
	rest := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.Node == node })
	without := Status{Groups: s.cluster.arrange(rest), cluster: s.cluster}
	return s.survives(0) && !without.survives(0) && !without.survives(protocol.SetOf(node.Site))
}

// survives reports whether payments would go on with some sites lost. Each coordinator needs a candidate that reaches every shard, since
// a leader that does not makes way for one that does. Some validator at which payments settle must reach all of those candidates.
// It must also reach every shard, and a checker whose key they have, and both must have the coin key.
// Two sites must have such a validator, since a wallet believes no fewer. And a client must be able to start.
func (s *Status) survives(lost protocol.SiteSet) bool {
	if (s.listingSites() &^ lost).Len() < protocol.Majority {
		return false
	}
	validators := slices.DeleteFunc(s.judges(protocol.Validator, lost), (*Report).failsProviders)
	checkers, shards := s.judges(protocol.Checker, lost), s.groupsOf(protocol.Shard)
	for _, shard := range shards { // a payee asks whether its coin exists
		leaders := shard.candidates(lost)
		validators = slices.DeleteFunc(validators, func(r *Report) bool { return !shard.reachedBy(r, leaders, lost) })
	}
	for _, g := range s.groupsOf(protocol.Coordinator) {
		leaders := g.candidates(lost)
		for _, shard := range shards {
			theirs := shard.candidates(lost)
			leaders = slices.DeleteFunc(leaders, func(site protocol.Site) bool { return !shard.reachedBy(g.members[site], theirs, lost) })
		}
		validators = slices.DeleteFunc(validators, func(r *Report) bool { return !g.reachedBy(r, leaders, lost) })
		for _, site := range leaders {
			checkers = slices.DeleteFunc(checkers, func(r *Report) bool { return g.members[site].lacksKeyOf(r.Node) })
		}
	}
	var working protocol.SiteSet
	for _, v := range validators {
		if !s.needsStamps() || slices.ContainsFunc(checkers, func(r *Report) bool { return v.Validator.Reaches(r.Node) }) {
			working |= protocol.SetOf(v.Node.Site)
		}
	}
	return working.Len() >= believedSites
}

// listingSites returns those at which a validator can be called. A client that starts must get the list of validators from three.
func (s *Status) listingSites() (sites protocol.SiteSet) {
	for _, g := range s.groupsOf(protocol.Validator) {
		for site, r := range g.members {
			if r != nil && (r.Ready || r.Validator != nil) && !r.Validator.isShut() {
				sites |= protocol.SetOf(protocol.Site(site))
			}
		}
	}
	return sites
}

// findTooFewValidators leaves out sites that may be hidden from us alone, as they are if test payments settle without three sites that answer us.
// It comes after every other reason for which payments stop, since most of those make validators fail too.
func (s *Status) findTooFewValidators(reports []Report) {
	if SitesOf(reports).Len() < protocol.Majority {
		return
	}
	if s.Settling && s.answeringSites().Len() < believedSites {
		s.stop([]string{"two sites"}, "Validators serve at fewer than %s, and a client believes no one site.",
			"Start or mend the validators of three sites. If they run, open their ports to this machine.")
	}
	if listing := s.listingSites(); listing.Len() < protocol.Majority {
		var names []string
		for _, site := range sitesWhere(listing.Has) {
			names = append(names, "site "+site.String())
		}
		s.note(Degraded, names, "Validators answer only at %s, so no client can start.", "A client needs three sites to start, and two once it runs. Start validators at more sites.")
	}
}

// answeringSites returns those at which a validator can give a provider a final answer.
func (s *Status) answeringSites() (sites protocol.SiteSet) {
	for _, g := range s.groupsOf(protocol.Validator) {
		for _, site := range sitesWhere(g.sound) {
			if !g.members[site].failsProviders() {
				sites |= protocol.SetOf(site)
			}
		}
	}
	return sites
}

func (r *Report) failsProviders() bool {
	return r.Validator.refuses() || r.Validator.isShut() || !r.hasMap()
}

func (s *Status) groupsOf(role protocol.Role) []Group {
	return slices.DeleteFunc(slices.Clone(s.Groups), func(g Group) bool { return g.first.Role != role })
}

// sitesToSpare returns how many sites can be lost, whichever they are.
func (s *Status) sitesToSpare() int {
	spare := protocol.Sites - protocol.Majority
	for lost := range protocol.SiteSet(1 << protocol.Sites) {
		if lost.Len() <= spare && !s.Spares(lost) {
			spare = lost.Len() - 1
		}
	}
	return max(spare, 0)
}

// NeededRoles lists those to which a node sends payments or questions. One of release 1bac1a95 can ping only the first.
func (r Report) NeededRoles() []protocol.Role {
	switch {
	case r.Validator != nil && r.Validator.Checkers != nil:
		return []protocol.Role{protocol.Coordinator, protocol.Shard}
	case r.Node.Role == protocol.Validator:
		return []protocol.Role{protocol.Coordinator}
	case r.Node.Role == protocol.Coordinator && r.Levels.Has(release.Guards):
		return []protocol.Role{protocol.Shard, protocol.Checker}
	case r.Node.Role == protocol.Coordinator:
		return []protocol.Role{protocol.Shard}
	}
	return nil
}

func arePeers(a, b protocol.Node) bool { return protocol.KindRaftLog.Allowed(a, b) }

// AlwaysPings reports whether a node keeps a connection to another, so that a ping opens none.
func (r Report) AlwaysPings(other protocol.Node) bool {
	return arePeers(r.Node, other) || other.Role == protocol.Checker && r.Validator != nil && r.Validator.Checkers != nil
}

// NotePings adds to a report which of some nodes have answered no ping. That outweighs a validator's own word, which is older, and comes from small frames.
func (r *Report) NotePings(pinged, unreached []protocol.Node) {
	r.Unreached = unreached
	if v := r.Validator; v != nil && v.Checkers != nil {
		v.Checkers = slices.DeleteFunc(append(v.Checkers, pinged...), func(n protocol.Node) bool { return n.Role != protocol.Checker || slices.Contains(unreached, n) })
	}
}

// MayNeed lists the ready replicas to which a ready node would send payments, were the leaders to change.
// Those include its own group's, whose heartbeats fill no jumbo packet, and a validator's checkers.
func (r Report) MayNeed(reports []Report) (nodes []protocol.Node) {
	roles := r.NeededRoles()
	for _, other := range reports {
		if r.Ready && other.Ready && (slices.Contains(roles, other.Node.Role) || r.AlwaysPings(other.Node)) {
			nodes = append(nodes, other.Node)
		}
	}
	return nodes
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
	return slices.ContainsFunc(g.members[:], func(r *Report) bool { return r != nil && r.hearsALeader() })
}

// findBrokenLinks names the pairs of sites between which some group's sound members cannot talk.
func (s *Status) findBrokenLinks() {
	var pairs []string
	for a := range protocol.Site(protocol.Sites) {
		for b := a + 1; b < protocol.Sites; b++ {
			broken := func(g Group) bool {
				return g.replicated() && g.sound(a) && g.sound(b) && (g.members[a].Links.Down.Has(b) || g.members[b].Links.Down.Has(a))
			}
			if slices.ContainsFunc(s.Groups, broken) {
				pairs = append(pairs, fmt.Sprintf("%s-%s", a, b))
			}
		}
	}
	s.note(Degraded, pairs, "Replicas cannot talk between the sites %s.", "Check the network and the firewalls there. The metric kestrel_link_up says which groups.")
}

// findBlockedWays names the sound nodes that answer no ping from one another.
func (s *Status) findBlockedWays(reports []Report) {
	sound := map[protocol.Node]bool{}
	for _, g := range s.Groups {
		for _, site := range sitesWhere(g.sound) {
			sound[g.first.At(site)] = true
		}
	}
	ways := map[bool][]string{} // by whether they are the map's
	for _, r := range reports {
		for _, other := range r.Unreached {
			if named := arePeers(r.Node, other) && r.Links.Down.Has(other.Site); sound[r.Node] && sound[other] && !named {
				ways[other.Role == protocol.Map] = append(ways[other.Role == protocol.Map], fmt.Sprintf("%s to %s", r.Node, other))
			}
		}
	}
	s.note(Degraded, slices.Sorted(slices.Values(ways[true])), "No call to the admin port is answered from %s.",
		"The map's replicas sign its versions there, so nothing can be changed or revoked unless one reaches two others. Open the admin ports to all nodes.")
	s.note(Degraded, slices.Sorted(slices.Values(ways[false])), "No ping is answered from %s.", "Payments may need that way after a change of leader. Let each of those hosts reach the other's peer port, with packets of every size.")
}
