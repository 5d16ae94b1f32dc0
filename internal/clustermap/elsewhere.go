package clustermap

import "slices"

// While the map is forked, a node takes no version from the other side. It still refuses whom that side has revoked.

// Honouring returns the same version, as one that also refuses some serials. It returns m itself if that refuses them all.
func (m *Map) Honouring(serials []string) *Map {
	serials = slices.DeleteFunc(slices.Clone(serials), m.refuses)
	if len(serials) == 0 {
		return m
	}
	with := *m
	with.revokedElsewhere = slices.Concat(m.revokedElsewhere, serials)
	return &with
}

// RevokedElsewhere returns the serials that [Map.Honouring] has added.
func (m *Map) RevokedElsewhere() []string { return m.revokedElsewhere }

func (m *Map) refuses(serial string) bool {
	return slices.Contains(m.Revoked, serial) || slices.Contains(m.revokedElsewhere, serial)
}
