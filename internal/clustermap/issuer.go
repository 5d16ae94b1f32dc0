package clustermap

import (
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/release"
	"kestrel.example/kestrel/money"
)

// dateIssuer has the coordinators log the expected issuer, if there is one and their level allows it.
func (m *Map) dateIssuer(date protocol.IssuerDate) {
	if t := &m.Topology; t.Level >= release.Guards && t.Issuer != (money.Owner{}) {
		date.Version = m.Version
		t.IssuerDate = date
	}
}

// takeIssuerOf takes over the issuer that another copy expects, if it names one.
func (m *Map) takeIssuerOf(other *Map) {
	if t := other.Topology; t.Issuer != (money.Owner{}) {
		m.Topology.Issuer, m.Topology.IssuerDate = t.Issuer, t.IssuerDate
	}
}
