package health

import (
	"fmt"
	"slices"
	"strings"

	"kestrel.example/kestrel/internal/protocol"
)

// anchorsInMemory is the place for anchors that a reboot empties.
const anchorsInMemory = "memory"

// Reboots says what restarting machines would do to payments.
type Reboots struct {
	Sites []SiteReboot `json:"sites"`
	// WouldWait lists the smallest sets of sites after whose reboot together some group would wait, even once they were back.
	WouldWait [][]string `json:"would_wait"`
	// Advice says the same for a person.
	Advice []string `json:"advice"`
}

// A SiteReboot is one site's choice of anchors, and whether it can be rebooted now.
type SiteReboot struct {
	Site      string   `json:"site"`
	Anchors   []string `json:"anchors"` // none if the site is silent, and several if its replicas differ
	MayReboot bool     `json:"may_reboot"`
}

// AnchorPlaces lists, for each site, the places in which the replicas among some reports keep their anchors.
func AnchorPlaces(reports []Report) (places [protocol.Sites][]string) {
	for _, r := range reports {
		if at := &places[r.Node.Site]; r.Disk != nil && r.Disk.Anchors != "" && !slices.Contains(*at, r.Disk.Anchors) {
			*at = append(*at, r.Disk.Anchors)
		}
	}
	return places
}

// DurableAnchors reports whether the replica's anchor outlives a reboot.
func (d *Disk) DurableAnchors() bool {
	return d != nil && d.Anchors != "" && d.Anchors != anchorsInMemory && !d.AnchorsUnusable
}

// findLostAnchorChoices names the replicas whose anchors went to memory with a new disk, in a group whose others have durable ones.
func (s *Status) findLostAnchorChoices() {
	var names []string
	for _, g := range s.Groups {
		for _, r := range g.members {
			if r != nil && r.LostAnchorChoice && g.voting.durable != 0 {
				names = append(names, r.Node.String())
			}
		}
	}
	s.note(Degraded, names, "The choice of anchors was lost with the disk of %s, so they are in memory.",
		"Payments may then wait after a power cut. Stop the host's nodes, and choose again with `kestrel anchors`.")
}

// MayReboot reports whether payments would go on while some sites were down together, and no group would wait once they were back.
func (s *Status) MayReboot(sites protocol.SiteSet) bool {
	return s.Settling && s.Spares(sites) && !s.wouldWait(sites)
}

// wouldWait reports whether a group that can decide now could not after some sites had rebooted together.
func (s *Status) wouldWait(sites protocol.SiteSet) bool {
	return slices.ContainsFunc(s.Groups, func(g Group) bool { return g.voting.canDecide() && !g.voting.afterReboot(sites).canDecide() })
}

func (s *Status) judgeReboots(reports []Report) {
	s.Reboots = Reboots{WouldWait: [][]string{}, Advice: []string{}}
	places := AnchorPlaces(reports)
	var needed, inMemory protocol.SiteSet
	for site := range protocol.Site(protocol.Sites) {
		one := protocol.SetOf(site)
		may := s.MayReboot(one)
		s.Reboots.Sites = append(s.Reboots.Sites, SiteReboot{site.String(), append([]string{}, places[site]...), may})
		if !may && s.Settling {
			needed |= one
		}
		if slices.Contains(places[site], anchorsInMemory) {
			inMemory |= one
		}
	}
	var waiting []string
	for _, sites := range s.smallestThatWait() {
		s.Reboots.WouldWait = append(s.Reboots.WouldWait, siteNames(sites))
		waiting = append(waiting, strings.Join(siteNames(sites), "+"))
	}
	s.advise("Anchors: %s.", describePlaces(places))
	s.advise("Do not reboot %s now: payments would stop meanwhile.", sitesPhrase(needed, "or"))
	if len(waiting) > 0 {
		s.advise("After any of these reboots, payments would wait for the absent sites or for your word: %s.", strings.Join(waiting, ", "))
	} else if s.Settling {
		s.advise("While a site is away, a power cut at %s can make payments wait for that site or for your word.", sitesPhrase(inMemory, "or"))
	}
}

// advise adds a sentence about something, unless that is empty.
func (s *Status) advise(sentence, about string) {
	if about != "" {
		s.Reboots.Advice = append(s.Reboots.Advice, fmt.Sprintf(sentence, about))
	}
}

func (s *Status) smallestThatWait() (sets []protocol.SiteSet) {
	for sites := range allSites + 1 { // in which each set comes after its subsets
		if s.wouldWait(sites) && !slices.ContainsFunc(sets, func(smaller protocol.SiteSet) bool { return smaller&^sites == 0 }) {
			sets = append(sets, sites)
		}
	}
	return sets
}

func describePlaces(places [protocol.Sites][]string) string {
	var parts []string
	for _, place := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(places[:]...)))) {
		sites := protocol.SetOf(sitesWhere(func(site protocol.Site) bool { return slices.Contains(places[site], place) })...)
		parts = append(parts, fmt.Sprintf("%q at %s", place, sitesPhrase(sites, "and")))
	}
	return strings.Join(parts, "; ")
}

func siteNames(sites protocol.SiteSet) []string {
	names := []string{}
	for _, site := range sitesWhere(sites.Has) {
		names = append(names, site.String())
	}
	return names
}

// sitesPhrase returns words like "site a" or "sites a, b or c", and none for no site.
func sitesPhrase(sites protocol.SiteSet, conjunction string) string {
	switch names := siteNames(sites); len(names) {
	case 0:
		return ""
	case 1:
		return "site " + names[0]
	default:
		return fmt.Sprintf("sites %s %s %s", strings.Join(names[:len(names)-1], ", "), conjunction, names[len(names)-1])
	}
}
