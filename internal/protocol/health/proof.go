package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
)

const allSites protocol.SiteSet = 1<<protocol.Sites - 1

// VouchForSite begins the command that gives the operator's word for a site.
const VouchForSite = "kestrel vouch --site"

const riskOfTheWord = "Kestrel cannot check your word, and a false one can lose confirmed payments or let a coin be spent twice."

// A ProofWait is some groups that can decide nothing, since they have neither three proven voters nor all five sites, and what would end that.
type ProofWait struct {
	Groups []string `json:"groups"`
	// Away names the sites that are silent or cut off, or have started without their disks.
	Away []string `json:"away"`
	// VouchFor names the sites that would take the operator's word, and WordsNeeded says for how many it is needed.
	VouchFor    []string `json:"vouch_for"`
	WordsNeeded int      `json:"words_needed"`
	// Barred names the sites whose directories are known to be copies, or old.
	Barred []string `json:"barred"`
}

// voting is how a group's members count under the restart rule of package rejoin.
type voting struct {
	inTouch protocol.SiteSet
	present protocol.SiteSet // those that have a vote
	proven  protocol.SiteSet // those that are proven, or may be in a moment without anybody's help
	barred  protocol.SiteSet
	durable protocol.SiteSet // those whose anchors outlive a reboot
}

func (g *Group) replicasWhere(test func(*Report) bool) protocol.SiteSet {
	return protocol.SetOf(sitesWhere(func(site protocol.Site) bool {
		r := g.holders[site]
		return r != nil && r.Replica != nil && test(r)
	})...)
}

// inTouch returns the replicas that answer, but for any that are cut off from a majority. Those are away, although we can ask them.
func (g *Group) inTouch() protocol.SiteSet {
	var sites protocol.SiteSet
	answering := g.replicasWhere(func(*Report) bool { return true })
	for _, site := range sitesWhere(answering.Has) {
		around := g.replicasWhere(func(r *Report) bool { return r.Node.Site == site || g.holdersLinked(site, r.Node.Site) })
		if around.Len() >= protocol.Majority {
			sites |= around | g.replicasWhere(func(r *Report) bool { return r.Replica.State == Loading })
		}
	}
	return cmp.Or(sites, answering)
}

// holdersLinked goes by a new host's own word, since what its peers say of that site concerns the old host.
func (g *Group) holdersLinked(a, b protocol.Site) bool {
	switch {
	case g.holders[a] != g.members[a]:
		return !g.holders[a].Links.Down.Has(b)
	case g.holders[b] != g.members[b]:
		return !g.holders[b].Links.Down.Has(a)
	}
	return g.linked(a, b)
}

func (r *Report) hasVote() bool { return r != nil && r.Replica != nil && !r.Replica.Empty }

func (g *Group) countVotes(reports, arrivals []Report) {
	g.holders = g.members
	for _, r := range arrivals {
		if site := r.Node.Site; r.Node == g.first.At(site) && r.hasVote() && !r.Replica.opening() && !g.members[site].hasVote() {
			g.holders[site] = &r
		}
	}
	for site, r := range g.holders {
		if r.hasVote() {
			g.refutations[site] = Refutation(*r, reports)
		}
	}
	inTouch := g.inTouch()
	where := func(test func(*Report) bool) protocol.SiteSet { return inTouch & g.replicasWhere(test) }
	g.voting = voting{
		inTouch: inTouch,
		present: where((*Report).hasVote),
		proven:  where(func(r *Report) bool { return !r.Replica.Empty && (!r.Replica.Unproven || r.Replica.Rebooted) }),
		barred:  where(func(r *Report) bool { return g.refutations[r.Node.Site] != "" }),
		durable: where(func(r *Report) bool { return r.Disk.DurableAnchors() }),
	}
}

func (v voting) canDecide() bool {
	return v.proven.Len() >= protocol.Majority || v.present == allSites && v.fiveWouldDo()
}

func (v voting) fiveWouldDo() bool { return (allSites &^ v.barred).Len() >= protocol.Majority }

func (v voting) afterReboot(sites protocol.SiteSet) voting {
	v.proven &^= sites &^ v.durable
	return v
}

func (v voting) away() protocol.SiteSet      { return allSites &^ v.present }
func (v voting) vouchable() protocol.SiteSet { return v.present &^ v.proven &^ v.barred }
func (v voting) wordsNeeded() int            { return protocol.Majority - v.proven.Len() }

// ProvenSites returns the sites at which a node's group has a proven voter, by some reports.
func ProvenSites(reports []Report, node protocol.Node) (sites protocol.SiteSet) {
	for _, r := range reports {
		if r.Node.At(node.Site) == node && r.Replica != nil && r.Replica.Proven() {
			sites |= protocol.SetOf(r.Node.Site)
		}
	}
	return sites
}

// awaitsProof reports whether a majority of the group runs, and yet cannot recover by itself.
// Members that are hidden from us alone may be at work, which test payments or a leader would show.
func (g *Group) awaitsProof() bool {
	return g.voting.inTouch.Len() >= protocol.Majority && !g.voting.canDecide() && !(g.passed && g.settles()) && !g.hearsALeader()
}

// findWaitsForProof makes one problem of all the groups that wait for the same sites.
func (s *Status) findWaitsForProof() {
	var seen []voting
	for _, g := range s.Groups {
		v := g.voting
		if !g.awaitsProof() || slices.Contains(seen, v) {
			continue
		}
		seen = append(seen, v)
		level := Degraded // payments do without the map
		groups := s.groupsWhere(func(other *Group) bool {
			alike := other.voting == v && other.awaitsProof()
			if alike && other.settles() {
				level = Critical
			}
			return alike
		})
		s.Waits = append(s.Waits, ProofWait{groups, siteNames(v.away()), siteNames(v.vouchable()), v.wordsNeeded(), siteNames(v.barred)})
		s.note(level, groups, "Fewer than three replicas of %s can show that their disks have not gone back, as after reboots. This wait does not end by itself.", v.remedy())
	}
}

func (v voting) remedy() string {
	var ways []string
	if v.fiveWouldDo() {
		ways = append(ways, fmt.Sprintf("It is safest to bring back %s with the original disks. An empty disk does not count, so check the mounts, and also the links.", sitesPhrase(v.away(), "and")))
	}
	enough := v.vouchable().Len() >= v.wordsNeeded()
	if v.vouchable() != 0 && (enough || v.barred != 0) {
		var commands []string
		for _, site := range siteNames(v.vouchable()) {
			commands = append(commands, fmt.Sprintf("`%s %s --current-and-only-copy`", VouchForSite, site))
		}
		which := list(commands)
		if len(commands) > v.wordsNeeded() {
			which = fmt.Sprint("any ", v.wordsNeeded(), " of ", which)
		}
		ways = append(ways, "If you know that a site's disks were not reverted or restored, and that no clone or standby has run in their place, you can give your word for it: run "+which+".", riskOfTheWord)
	}
	if !enough && v.barred != 0 {
		ways = append(ways, "See below for the barred directories at "+sitesPhrase(v.barred, "and")+".")
	}
	return strings.Join(ways, " ")
}

// findBarred lists the barred replicas by their evidence, and apart by whether their peers can put them right.
func (s *Status) findBarred() {
	type kind struct {
		evidence string
		waits    bool
	}
	var kinds []kind
	names := map[kind][]string{}
	for _, g := range s.Groups {
		for _, site := range sitesWhere(g.voting.barred.Has) {
			k := kind{g.refutations[site], !g.voting.canDecide()}
			if names[k] = append(names[k], g.first.At(site).String()); len(names[k]) == 1 {
				kinds = append(kinds, k)
			}
		}
	}
	for _, k := range kinds {
		remedy := "The others bring it up to date, and it then counts again. Find out what happened to its disk, and see that no other copy of it runs."
		if k.waits {
			remedy = "If the wrong disk is mounted, mount the right one, and restart the node. If the directory is a whole copy, made after the node last stopped, " +
				"stop the node and run `kestrel vouch --name NODE --current-and-only-copy` on its host. " + riskOfTheWord
		}
		s.Problems = append(s.Problems, Problem{Degraded, fmt.Sprintf("Barred, because %s: %s.", k.evidence, list(names[k])), remedy})
	}
}
