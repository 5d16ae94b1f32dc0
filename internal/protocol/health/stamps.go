package health

import (
	"fmt"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// Reaches reports whether a validator says that a checker answers it.
func (v *Validator) Reaches(checker protocol.Node) bool {
	return v != nil && (slices.Contains(v.Checkers, checker) || v.Checkers == nil && v.Checker == checker.String())
}

// judges returns the validators or the checkers that could judge any payment, with some sites lost.
func (s *Status) judges(role protocol.Role, lost protocol.SiteSet) (left []*Report) {
	for _, g := range s.groupsOf(role) {
		for site, r := range g.members {
			if g.left(protocol.Site(site), lost) && !slices.Contains(s.cluster.LacksCoinKey, r.Node.String()) {
				left = append(left, r)
			}
		}
	}
	return left
}

func (s *Status) needsStamps() bool {
	return !s.cluster.Unstamped && len(s.groupsOf(protocol.Checker)) > 0
}

// lacksKeyOf reports whether a coordinator's replica could not check a checker's stamps.
// lacksKeyOf counts a checker that the coordinator cannot reach, since a renewal changes the key.
func (r *Report) lacksKeyOf(checker protocol.Node) bool {
	return r.Coordinator != nil && (slices.Contains(r.Coordinator.LacksKeys, checker) || slices.Contains(r.Unreached, checker))
}

// Idle returns the validators and checkers among some reports that could do no other's work, though they run. Each needs the coin keys in use.
// Where stamps are needed, it also needs a partner of the other role, and a checker needs a majority of each coordinator to have its key.
// No one site's word can make another's node idle, so a thief cannot use this to put off its revocation.
func Idle(reports []Report, t *protocol.Topology) (idle []protocol.Node) {
	able := func(r *Report) bool { return r.Ready && r.CoinKeys.Covers(t.CoinKeys) }
	paired := map[protocol.Node]bool{}
	for _, checker := range reports {
		if checker.Node.Role != protocol.Checker || !able(&checker) || keyIsLacking(checker.Node, reports) {
			continue
		}
		for _, r := range reports {
			if able(&r) && r.Validator.Reaches(checker.Node) {
				paired[r.Node], paired[checker.Node] = true, true
			}
		}
	}
	for _, r := range reports {
		if r.Node.Role.HasCoinKey() && (!able(&r) || t.Stamped && !paired[r.Node]) {
			idle = append(idle, r.Node)
		}
	}
	return idle
}

func keyIsLacking(checker protocol.Node, reports []Report) bool {
	lacking := map[protocol.Node]int{}
	for _, r := range reports {
		if group := r.Node.At(0); r.lacksKeyOf(checker) {
			if lacking[group]++; lacking[group] >= protocol.Majority {
				return true
			}
		}
	}
	return false
}

func (s *Status) findStampTrouble(c Cluster, reports []Report) {
	if c.Unstamped {
		s.note(Degraded, []string{"one validator"}, "Coordinators require no stamps, so whoever takes %s can steal or make money.",
			"Run `kestrel change add-checker`, after `kestrel upgrade finalise` if that is still to do.")
	}
	// Test payments that settle show that some checker has the coin key, though it may be hidden from us.
	if s.needsStamps() && len(s.judges(protocol.Checker, 0)) == 0 && !c.testsPassed(reports) {
		s.stop([]string{"checker"}, "No %s answers that has the coin key.", "Every payment needs one. Start the checkers, of any site.")
	}
	if len(s.servingSites()) > 0 && len(s.judges(protocol.Validator, 0)) == 0 {
		s.stop([]string{"validator"}, "No %s answers that has the coin key.", "Copy offline/coin.key to the validators, and restart them.")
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
