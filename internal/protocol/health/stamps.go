package health

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// canStamp reports whether any checker would be left with some sites lost. Test payments that settle show that one is hidden from us.
func (s *Status) canStamp(lost protocol.SiteSet) bool {
	checkers := s.groupsOf(protocol.Checker)
	return len(checkers) == 0 || slices.ContainsFunc(checkers, func(g Group) bool {
		return lost == 0 && g.passed || len(sitesWhere(func(site protocol.Site) bool { return g.left(site, lost) })) > 0
	})
}

func (s *Status) findStampTrouble(c Cluster, reports []Report) {
	if c.Unstamped {
		s.note(Degraded, []string{"one validator"}, "Coordinators require no stamps, so whoever takes %s can steal or make money.",
			"Run `kestrel change add-checker`, after `kestrel upgrade finalise` if that is still to do.")
	} else if !s.canStamp(0) {
		s.stop([]string{"checker"}, "No %s answers.", "Every payment needs one. Start the checkers, of any site.")
	}
	var disagreeing, lacking []string
	disagree := func(validator, checker protocol.Node) {
		disagreeing = append(disagreeing, fmt.Sprintf("%s with %s", validator, checker))
	}
	for _, r := range reports {
		if r.Validator != nil {
			for _, checker := range r.Validator.RefusedBy {
				disagree(r.Node, checker)
			}
		}
		if r.Coordinator == nil {
			continue
		}
		for _, bad := range r.Coordinator.BadStamps {
			disagree(bad.Validator, bad.Checker)
		}
		if slices.ContainsFunc(r.Coordinator.LacksKeys, func(n protocol.Node) bool { return slices.Contains(s.SoundSites(n), n.Site) }) {
			lacking = append(lacking, r.Node.String())
		}
	}
	s.note(Degraded, slices.Compact(slices.Sorted(slices.Values(disagreeing))), "A validator and a checker have disagreed about a payment: %s.",
		"No coin was changed. One of the two is stolen or faulty: follow docs/security.md.")
	s.note(Degraded, lacking, "The key of a checker that runs has yet to reach %s.", "That takes a second. If it lasts, let coordinators and checkers reach each other's peer ports.")
}
