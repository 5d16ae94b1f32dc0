package main

import (
	"fmt"
	"slices"
	"strings"
)

// certainOutage names an outage that follows from the absences, whether or not a step of the plan declared it.
const certainOutage = "the absence of every majority of one role"

// standsAlone reports whether a member is the only node of its name, in a group that the cluster was founded with.
// Of any other the record cannot say whether the cluster counts on it. The cluster's lock must be held.
func (m *member) standsAlone(l *local) bool {
	return !m.leaving && !m.retired && slices.ContainsFunc(l.nodes, func(n node) bool { return n.name == m.name }) &&
		!slices.ContainsFunc(l.members, func(other *member) bool { return other != m && other.name == m.name && !other.retired })
}

// noteAbsences begins an absence for each member that has ended, or has been paused.
func noteAbsences(members []*member, l *local) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, m := range members {
		if m.endAbsence == nil && m.standsAlone(l) && (m.downs > 0 && m.running() == nil || m.downs == 0 && m.pauses > 0) {
			m.endAbsence = l.record.absent(string(m.site), m.group)
		}
	}
}

// noteReturn ends a member's absence, just before it runs again. The cluster's lock must be held.
func (m *member) noteReturn(l *local) {
	if m.endAbsence != nil && m.standsAlone(l) {
		m.endAbsence()
	}
	m.endAbsence = nil
}

// absences are a record's, or those of them that were in force at once.
type absences []Absence

// through returns what was absent for a whole span. A link must also have been cut for some time before it.
func (absent absences) through(s span, cutFor Moment) (some absences) {
	for _, a := range absent {
		if a.From <= s.from && s.to <= a.To && (a.Group != "" || a.From <= s.from-cutFor) {
			some = append(some, a)
		}
	}
	return some
}

func (absent absences) String() string {
	var names []string
	for _, a := range absent {
		names = append(names, strings.TrimPrefix(a.Group+"-"+a.Sites, "-"))
	}
	slices.Sort(names)
	return fmt.Sprintf("these nodes and links were out: %v", slices.Compact(names))
}

// running returns the sites, less the lost ones, at which a group's node is not absent.
func (absent absences) running(group, lost string) string {
	for _, a := range absent {
		if a.Group == group && group != "" {
			lost += a.Sites
		}
	}
	return except(sites, lost)
}

// hasMajority reports whether some replica of a group can talk with two others, once some more sites are lost.
func (absent absences) hasMajority(group, lost string) bool {
	up := absent.running(group, lost)
	return strings.ContainsFunc(up, func(leader rune) bool {
		reached := up
		for _, a := range absent {
			if a.Group == "" && strings.ContainsRune(a.Sites, leader) {
				reached = except(reached, except(a.Sites, string(leader)))
			}
		}
		return len(reached) >= 3
	})
}

// survives reports whether payments could go on among some groups, once some more sites are lost. They do not need the map,
// but a client needs validators at three sites to start. Any one checker will do.
func (absent absences) survives(groups []string, lost string) bool {
	validators, checkers, stamped := "", "", false
	for _, group := range groups {
		if strings.HasPrefix(group, "validator") {
			validators += absent.running(group, lost)
		} else if strings.HasPrefix(group, "checker") {
			checkers, stamped = checkers+absent.running(group, lost), true
		} else if group != "map-0" && !absent.hasMajority(group, lost) {
			return false
		}
	}
	return len(except(sites, validators)) <= 2 && (checkers != "" || !stamped)
}

// sitesToSpare is the most that a true status can have.
func (absent absences) sitesToSpare(groups []string) int {
	spare := 2
	for _, first := range sites {
		if !absent.survives(groups, string(first)) {
			return 0
		}
		if strings.ContainsFunc(sites, func(next rune) bool { return !absent.survives(groups, string(first)+string(next)) }) {
			spare = 1
		}
	}
	return spare
}

// certainOutages finds when the same absences left no shard, or no coordinator, with a majority.
func (absent absences) certainOutages(all []string) (outages []Fault) {
	var changes []Moment
	for _, a := range absent {
		changes = append(changes, a.From, a.To)
	}
	slices.Sort(changes)
	for i := 1; i < len(changes); i++ {
		s := span{changes[i-1], changes[i]}
		if s.to-s.from < 2*clockSlack {
			continue
		}
		meanwhile := absent.through(s, 0)
		lost := func(role string) bool {
			groups := slices.DeleteFunc(slices.Clone(all), func(group string) bool { return !strings.HasPrefix(group, role) })
			return len(groups) > 0 && !slices.ContainsFunc(groups, func(group string) bool { return meanwhile.hasMajority(group, "") })
		}
		if lost("shard") {
			outages = append(outages, Fault{certainOutage, shardsLost, s.from, s.to})
		}
		if lost("coordinator") {
			outages = append(outages, Fault{certainOutage, coordinatorsLost, s.from, s.to})
		}
	}
	return outages
}
