package health

import (
	"slices"

	"kestrel.example/kestrel/internal/protocol"
)

// AnchorPlaces lists, for each site, the places in which the replicas among some reports keep their anchors.
func AnchorPlaces(reports []Report) (places [protocol.Sites][]string) {
	for _, r := range reports {
		if at := &places[r.Node.Site]; r.Disk != nil && r.Disk.Anchors != "" && !slices.Contains(*at, r.Disk.Anchors) {
			*at = append(*at, r.Disk.Anchors)
		}
	}
	return places
}

// ProvenSites returns the sites at which a node's group has a proven voter, by some reports.
func ProvenSites(reports []Report, node protocol.Node) (sites protocol.SiteSet) {
	for _, r := range reports {
		if r.Node.At(node.Site) == node && r.Replica != nil && r.Replica.Proven() {
			sites |= protocol.SetOf(r.Node.Site)
		}
	}
	return sites
}
