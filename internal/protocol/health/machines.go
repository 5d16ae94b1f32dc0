package health

import (
	"maps"
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// sharedMachines lists the sets of sites that have nodes on one machine, whatever its names and addresses.
// A cluster that is wholly on one machine is a trial, whose sites are meant to be make-believe.
func sharedMachines(reports []Report) []protocol.SiteSet {
	served := map[string]protocol.SiteSet{}
	for _, r := range reports {
		if r.Machine != "" {
			served[r.Machine] |= protocol.SetOf(r.Node.Site)
		}
	}
	if len(served) == 1 {
		return nil
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(served))), func(sites protocol.SiteSet) bool { return sites.Len() == 1 })
}

// withSharers adds to some sites those that would lose a machine with them.
func (s *Status) withSharers(lost protocol.SiteSet) protocol.SiteSet {
	all := lost
	for _, sites := range s.shared {
		if sites&lost != 0 {
			all |= sites
		}
	}
	return all
}

func (s *Status) findSharedMachines() {
	for _, sites := range s.shared {
		s.note(Degraded, []string{sitesPhrase(sites, "and")}, "Nodes of %s run on one machine.", "Move them to their own sites' hosts with `kestrel change move-replica`.")
	}
}

// SitesOf returns those from which there is any report.
func SitesOf(reports []Report) (sites protocol.SiteSet) {
	for _, r := range reports {
		sites |= protocol.SetOf(r.Node.Site)
	}
	return sites
}
